// A client that never acknowledges its results does not hold back the others of its principal.
#include "unit/leases/harness.h"

namespace tidelock::leases {
namespace {

struct FullResultTable : testing::Test {
  FullResultTable() {
    for (std::uint64_t number = 1; number <= kMaxInFlight; ++number)
      send(hoarder, number, Resolve{});
  }

  static Result send(User& user, std::uint64_t number, Operation operation,
                     std::uint64_t acknowledged = 0) {
    return user.send({user.id, {number}, {acknowledged}, std::move(operation)});
  }
  // As ada's first write.
  Handle hold() { return {as<Granted>(send(ada, 1, Acquire{"printer", {7}, {1h}})).token, {7}}; }

  Service service{{.max_results = 100}};
  User hoarder{service, {1}};
  User ada{service, {1}};
};

TEST_F(FullResultTable, AnotherClientStillRenewsAWholeWindowAtOnce) {
  const Handle lease = hold();
  for (std::uint64_t window = 0; window < 3; ++window) {
    const std::uint64_t done = 1 + window * kMaxInFlight;
    for (std::uint64_t number = done + kMaxInFlight; number > done; --number) {
      ASSERT_TRUE(is<Renewed>(send(ada, number, Renew{lease}, done))) << number;
    }
  }
}

TEST_F(FullResultTable, AnotherClientStillAcquiresHalfAWindowAtOnce) {
  for (std::uint64_t number = 1; number <= kMaxInFlight / 2; ++number) {
    ASSERT_TRUE(is<Granted>(send(ada, number, Acquire{std::to_string(number), {7}, {1h}})));
  }
}

TEST_F(FullResultTable, AResultInTheReserveAnswersEveryCopyUntilItIsAcknowledged) {
  const Handle lease = hold();
  for (const std::uint64_t number : {5, 3, 4})
    send(ada, number, Renew{lease, Millis(1000 * number)});
  EXPECT_TRUE(is<NotExecuted>(send(ada, 6, Resolve{})));
  ASSERT_TRUE(restore_into(service.machine, snapshot_of(service.machine)));
  service.send(Goodbye{hoarder.id}, hoarder.caller);  // The table has room again.
  send(ada, 2, Release{lease});

  EXPECT_EQ(as<Renewed>(send(ada, 3, Renew{lease, 3s})).ttl, 3s);
  EXPECT_EQ(as<Renewed>(send(ada, 4, Resolve{}, 3)).ttl, 4s);
  EXPECT_EQ(as<Renewed>(send(ada, 5, Resolve{}, 4)).ttl, 5s);
  EXPECT_TRUE(is<NotExecuted>(send(ada, 6, Acquire{"scanner", {7}, {1h}})));
  EXPECT_EQ(reason(send(ada, 3, Resolve{})), Reason::kAcknowledged);
}

TEST_F(FullResultTable, AWriteNeverGetsTheResultOfOneAWindowEarlier) {
  const Handle lease = hold();
  send(ada, 3, Renew{lease});
  EXPECT_EQ(reason(send(ada, 3 + kMaxInFlight, Resolve{}, 2)), Reason::kTooManyInFlight);
  EXPECT_TRUE(is<NotExecuted>(send(ada, 3 + kMaxInFlight, Resolve{}, 3)));
}

TEST_F(FullResultTable, AClientKeepsNoMoreThanItsReserveAndItsOldestWrite) {
  const Acquire busy{"printer", {7}, {.ttl = 1h, .value = Bytes(kMaxValue, 'v')}};
  const std::size_t before = snapshot_of(service.machine).size();
  for (std::uint64_t number = 2; number < kMaxInFlight; ++number) send(ada, number, busy);

  EXPECT_LT(snapshot_of(service.machine).size() - before, 2 * Limits{}.result_reserve_bytes);
  EXPECT_EQ(reason(send(ada, kMaxInFlight, busy)), Reason::kTooManyInFlight);
  EXPECT_TRUE(is<Busy>(send(ada, 1, busy)));
  EXPECT_TRUE(is<Busy>(send(ada, kMaxInFlight, busy, 3)));
}

TEST_F(FullResultTable, ARenewalOrAReleaseHasRoomThoughTheReserveIsFull) {
  const Handle lease = hold();
  const Acquire busy{"printer", {8}, {1h}};
  std::uint64_t number = 3;
  while (is<Busy>(send(ada, number, busy, 1))) ++number;
  ASSERT_EQ(reason(send(ada, number, busy, 1)), Reason::kTooManyInFlight);

  const std::uint64_t first = number + 1;
  for (number = first; number < kMaxInFlight; ++number) {
    ASSERT_TRUE(is<Renewed>(send(ada, number, Renew{lease}, 1))) << number;
  }
  EXPECT_TRUE(is<Released>(send(ada, number, Release{lease}, 1)));
  ASSERT_TRUE(restore_into(service.machine, snapshot_of(service.machine)));
  EXPECT_TRUE(is<Renewed>(send(ada, first, Resolve{}, 1)));
  EXPECT_TRUE(is<Released>(send(ada, number, Release{lease}, 1)));
}

TEST_F(FullResultTable, RenewalsThatFailKeepNoMoreThanTheReserve) {
  const std::size_t before = snapshot_of(service.machine).size();
  for (std::uint64_t number = 2; number < kMaxInFlight; ++number) send(ada, number, Renew{});

  EXPECT_LT(snapshot_of(service.machine).size() - before, 2 * Limits{}.result_reserve_bytes);
  EXPECT_EQ(reason(send(ada, kMaxInFlight, Renew{})), Reason::kTooManyInFlight);
  EXPECT_EQ(reason(send(ada, kMaxInFlight, Renew{}, kMaxInFlight - 1)), Reason::kGone);
}

}  // namespace
}  // namespace tidelock::leases
