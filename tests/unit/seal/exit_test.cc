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
TEST(Crypto, WorksWhileTheProgramExits) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // A new process, which has not used OpenSSL.
  const auto program = [] {
    if (std::atexit(seal_on_a_new_thread) != 0) std::abort();
    seal_on_a_new_thread();
    std::exit(0);
  };
  EXPECT_EXIT(program(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tidelock::seal
