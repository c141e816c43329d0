// A machine whose clocks are slewed by NTP. The slew is faked, for one program at a time.
#include <absl/cleanup/cleanup.h>

#include "processes/running.h"
#include "support/admin_right.h"

namespace tidelock::server {
namespace {

// NOLINTBEGIN(concurrency-mt-unsafe): no other thread reads the environment.
class Slew : public Running {
 protected:
  // For the programs that are started while the result lives.
  static auto slew_to(const char* percent) {
    ::setenv("LD_PRELOAD", SLEWED_CLOCK, 1);
    ::setenv("CLOCK_PERCENT", percent, 1);
    ::setenv("ASAN_OPTIONS", "verify_asan_link_order=0", 1);
    return absl::Cleanup([] { ::unsetenv("LD_PRELOAD"); });
  }
};
// NOLINTEND(concurrency-mt-unsafe)

TEST_F(Slew, OfTheServersClocksEndsNoLeaseEarly) {
  const auto fast = slew_to("110");
  start();
  const Lease first = client->acquire("job", {.ttl = 5s, .auto_renew = false}).wait().value();
  Client other({.config_file = file});
  const Lease second = other.acquire("job", {.wait = 1min}).wait().value();
  EXPECT_FALSE(first.safe());
}

// At half speed, since `run` stops its command with more to spare than a real slew takes.
TEST_F(Slew, OfAHoldersClocksKeepsNoCommandRunningLate) {
  start();
  support::give_admin_right(config);
  const auto slow = slew_to("50");
  Shell wrapper(fmt::format("exec '{}' run job -c '{}' --no-namespace --ttl 4s -- sh -c '{}'",
                            TIDELOCK_PROGRAM, file.string(),
                            R"(trap "" TERM; echo $$; exec sleep 600)"));
  const pid_t command = std::stoi(wrapper.line());
  client->revoke("job").wait().value();
  const Lease next = client->acquire("job", {.wait = 1min}).wait().value();
  EXPECT_NE(::kill(command, 0), 0);
}

}  // namespace
}  // namespace tidelock::server
