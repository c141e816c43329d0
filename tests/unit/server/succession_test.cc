#include "admin/founding/succession.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "server/date.h"

namespace tidelock::server {
namespace {

TEST(Succession, TheWaitCoversTheLongestLeaseOfAnyClusterWhateverIsKnown) {
  const leases::Limits known{.max_ttl = 1s};
  EXPECT_GT(successor_limits(known, known, 0).grants_from, 365 * 24h);
}

TEST(Succession, AClockThatIsBehindAKnownTokenIsRefused) {
  const std::uint64_t next_year = successor_limits({}, {}, 0).counts_from + 320'000'000'000'000;
  EXPECT_THROW(std::ignore = successor_limits({}, {}, next_year), Error);
  EXPECT_THROW(std::ignore = successor_limits({}, {.counts_from = next_year}, 0), Error);
  EXPECT_THROW(std::ignore = successor_limits({}, {}, next_year, next_year), Error);
  EXPECT_GT(successor_limits({}, {}, next_year, next_year + 1).counts_from, next_year);
}

TEST(Succession, TokensArePutAheadOfTheDateOnlyIfAKnownOneIsThere) {
  const nopaxos::Date date{1000};
  EXPECT_THROW(std::ignore = successor_limits({}, {}, 999, 2000, date), Error);
  EXPECT_EQ(successor_limits({}, {}, 1001, 2000, date).counts_from, 2000U);
  EXPECT_EQ(successor_limits({}, {.counts_from = 1001}, 0, 2000, date).counts_from, 2000U);
}

TEST(Succession, MostReplicasMustHaveTheOperatorsDate) {
  const nopaxos::Date right = date_now();
  const nopaxos::Date ahead{right.value + DateTick(1h).count()};
  const nopaxos::Date behind{};
  EXPECT_EQ(agreed_date({right, ahead, right}), right);
  EXPECT_THROW(std::ignore = agreed_date({right, ahead, ahead}), Error);
  EXPECT_THROW(std::ignore = agreed_date({behind, behind, right}), Error);
}

TEST(Succession, TwoDatesMustAgreeWithEachOtherToo) {
  const nopaxos::Date right = date_now();
  const nopaxos::Date ahead{right.value + DateTick(50s).count()};
  EXPECT_EQ(agreed_date({right, right}), right);
  EXPECT_THROW(std::ignore = agreed_date({right, ahead}), Error);
}

TEST(Succession, AnOperatorCanRaiseTheTokensButNotLowerThem) {
  const std::uint64_t date = successor_limits({}, {}, 0).counts_from;
  EXPECT_GE(successor_limits({}, {}, 0, 5).counts_from, date);
}

}  // namespace
}  // namespace tidelock::server
