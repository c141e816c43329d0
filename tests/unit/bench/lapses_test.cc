#include "bench/load/lapses.h"

#include <gtest/gtest.h>

#include "unit/bench/notebook.h"

namespace tidelock::bench {
namespace {

// One lease with a TTL of 3 s, which is due for renewal at 1 s.
struct Lapsed : testing::Test {
  Lapsed() { lapses.watch(kLease, at(3000), 3s); }

  static constexpr Token kLease{7};
  ValidityCounts counts;
  Lapses lapses{counts};
};

TEST_F(Lapsed, NotIfItIsRenewedAndReleasedInTime) {
  lapses.on_validity(kLease, at(4000), at(2999));
  lapses.unwatch(kLease, at(3999));
  lapses.on_validity(kLease, at(3999), at(3999));
  lapses.unwatch_all(at(9000));
  EXPECT_EQ(counts.lapsed, 0);
  EXPECT_EQ(counts.watched, 1);
  EXPECT_EQ(counts.least_left, 1ms);
}

TEST_F(Lapsed, EachTimeEvenIfARenewalRevivesIt) {
  lapses.on_validity(kLease, at(4000), at(3001));
  lapses.on_validity(kLease, at(7000), at(4500));
  lapses.unwatch_all(at(5000));
  EXPECT_EQ(counts.lapsed, 2);
  EXPECT_EQ(counts.least_left, 0ms);
}

TEST_F(Lapsed, WhenARenewalFindsItGone) {
  lapses.on_validity(kLease, at(1100), at(1100));
  lapses.unwatch(kLease, at(1200));
  EXPECT_EQ(counts.lapsed, 1);
}

TEST_F(Lapsed, NotIfItsHolderWasPausedWhileTheRenewalWasDue) {
  lapses.pause(at(500));
  lapses.resume(at(2990));
  lapses.on_validity(kLease, at(5990), at(3010));
  EXPECT_EQ(counts.lapsed, 0);
  EXPECT_GT(counts.least_left, 0ms);
  lapses.unwatch_all(at(6000));
  EXPECT_EQ(counts.lapsed, 1);
}

TEST_F(Lapsed, OnceIfItsHolderIsPausedOnlyAfterwards) {
  lapses.pause(at(3500));
  lapses.resume(at(3600));
  lapses.unwatch_all(at(6000));
  EXPECT_EQ(counts.lapsed, 1);
}

}  // namespace
}  // namespace tidelock::bench
