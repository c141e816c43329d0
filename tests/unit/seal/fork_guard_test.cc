#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "seal/crypto.h"

namespace tidelock::seal {
namespace {

// What a new client's thread does with OpenSSL.
bool begin_a_client() {
  const KeyPair pair(random_key());
  const Key key = derive(pair.agree(pair.public_key()).value_or(Key{}), "test");
  Bytes sealed;
  Bytes plain;
  encrypt(key, Nonce{}, "", "body", sealed);
  return decrypt(key, Nonce{}, 0, sealed, plain);
}

TEST(ForkGuard, AChildInheritsNoLockFromClientsThatBeginAndEnd) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a child can inherit the sanitizer's own locks";
#endif
  const auto keep_beginning = [](const std::stop_token& stop) {
    while (!stop.stop_requested()) std::thread(begin_a_client).join();
  };
  const std::jthread one(keep_beginning);
  const std::jthread other(keep_beginning);
  for (int forks = 0; forks < 2000; ++forks) {
    const pid_t child = ::fork();
    ASSERT_GE(child, 0);
    if (child == 0) {
      ::alarm(30);
      ::_exit(begin_a_client() ? 0 : 1);
    }
    int status = -1;
    ASSERT_EQ(::waitpid(child, &status, 0), child);
    ASSERT_EQ(status, 0) << "after " << forks << " forks";
  }
}

}  // namespace
}  // namespace tidelock::seal
