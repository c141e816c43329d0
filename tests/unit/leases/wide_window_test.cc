// From cluster version 2 on, a client may have kWideWindow writes unacknowledged.
#include "leases/logged_limits.h"
#include "leases/write_window.h"
#include "unit/leases/harness.h"

namespace tidelock::leases {
namespace {

struct WideWindow {
  explicit WideWindow(const Limits& limits = {}) : service(limits) {}

  Result take(std::uint64_t number, std::uint64_t acknowledged = 0) {
    return ada.send({ada.id, {number}, {acknowledged}, Acquire{std::to_string(number), {7}, {1h}}});
  }
  Result resolve(std::uint64_t number, std::uint64_t acknowledged = 0) {
    return ada.send({ada.id, {number}, {acknowledged}, Resolve{}});
  }

  Service service;
  User ada{service};
};

TEST(WideWindow, EndsAtItsLimit) {
  WideWindow window;
  EXPECT_TRUE(is<Granted>(window.take(kWideWindow)));
  EXPECT_EQ(reason(window.take(kWideWindow + 1)), Reason::kTooManyInFlight);
  EXPECT_TRUE(is<Granted>(window.take(kWideWindow + 1, 1)));
}

TEST(WideWindow, KeepsEachResultUntilItIsAcknowledgedThroughSnapshots) {
  WideWindow window;
  LeaseMachine& machine = window.service.machine;
  std::vector<Token> tokens(1);
  for (std::uint64_t number = 1; number <= 4 * kWideWindow; ++number) {
    const std::uint64_t done = number - std::min(number, kWideWindow);
    tokens.push_back(as<Granted>(window.take(number, done)).token);
    if (number % 3000 == 0) {
      const std::uint64_t before = machine.fingerprint();
      ASSERT_TRUE(restore_into(machine, snapshot_of(machine)));
      ASSERT_EQ(machine.fingerprint(), before);
    }
    ASSERT_EQ(machine.census().results, number - done);
    ASSERT_EQ(as<Granted>(window.resolve(done + 1)).token, tokens[done + 1]);
    ASSERT_TRUE(done == 0 || reason(window.resolve(done)) == Reason::kAcknowledged);
  }
}

// The reserve files a result under its number modulo kMaxInFlight.
TEST(WideWindow, IsAsNarrowAsTheReserveWhileThereIsNoRoom) {
  WideWindow window({.max_results = 1});
  const Token far = as<Granted>(window.take(1000)).token;
  const Token near = as<Granted>(window.take(3)).token;
  EXPECT_EQ(reason(window.resolve(3 + kMaxInFlight)), Reason::kTooManyInFlight);
  EXPECT_EQ(as<Granted>(window.resolve(3)).token, near);
  EXPECT_EQ(as<Granted>(window.resolve(1000)).token, far);
  EXPECT_TRUE(is<NotExecuted>(window.resolve(3 + kMaxInFlight, 3)));
}

TEST(WideWindow, KeepsFarRenewalsApartFromNearResultsWhileThereIsNoRoom) {
  WideWindow window({.max_results = 1});
  LeaseMachine& machine = window.service.machine;
  const Handle lease{as<Granted>(window.take(kWideWindow)).token, {7}};
  const Token near = as<Granted>(window.take(3)).token;
  const auto renew = [&](std::uint64_t number) {
    return window.ada.send({window.ada.id, {number}, {}, Renew{lease, Millis(1000 + number)}});
  };
  for (std::uint64_t far = 3 + kMaxInFlight; far < kWideWindow; far += kMaxInFlight) {
    ASSERT_TRUE(is<Renewed>(renew(far)));
  }
  ASSERT_TRUE(restore_into(machine, snapshot_of(machine)));
  EXPECT_EQ(as<Granted>(window.resolve(3)).token, near);
  EXPECT_EQ(machine.census().results, 1);

  for (std::uint64_t done = 3; done < kWideWindow; done += kMaxInFlight) {
    for (std::uint64_t later = done + kMaxInFlight; later < kWideWindow; later += kMaxInFlight) {
      ASSERT_EQ(as<Renewed>(window.resolve(later, done)).ttl, Millis(1000 + later));
    }
    ASSERT_EQ(reason(window.resolve(done + kWideWindow, done)), Reason::kTooManyInFlight);
  }

  std::size_t kept = 0;
  for (std::uint64_t far = 2500; far < 3500; ++far) kept += is<Renewed>(renew(far)) ? 1 : 0;
  EXPECT_THAT(kept, testing::AllOf(testing::Ge(256), testing::Le(300)));
}

}  // namespace
}  // namespace tidelock::leases
