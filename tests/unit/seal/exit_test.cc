#include <gtest/gtest.h>

#include <cstdlib>
#include <thread>

#include "seal/crypto.h"

namespace tidelock::seal {
namespace {

void seal_on_a_new_thread() {
  std::thread([] {
    Bytes sealed;
    encrypt(derive(random_key(), "test"), Nonce{}, "", "body", sealed);
  }).join();
}

// As the client in a global pointer does, when it sends its releases.
bool seals_at_exit = false;
[[maybe_unused]] const int kRegistered = std::atexit([] {
  if (seals_at_exit) seal_on_a_new_thread();
});
// The program's globals are made before the library's, and may use OpenSSL too.
[[maybe_unused]] const Key kEarly = derive(Key{}, "early");

TEST(Crypto, WorksWhileTheProgramExits) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // Other tests may have left threads.
  const auto program = [] {
    seals_at_exit = true;
    seal_on_a_new_thread();
    std::exit(0);
  };
  EXPECT_EXIT(program(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tidelock::seal
