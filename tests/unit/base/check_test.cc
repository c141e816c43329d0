#include "base/check.h"

#include <gtest/gtest.h>

#include <array>
#include <optional>

#include "base/strong.h"
#include "base/time.h"

namespace tidelock {
namespace {

using Slot = Ordinal<struct SlotTag>;
enum class Role : std::uint8_t { kFollower, kLeader };

struct Position {
  Slot slot;
  Role role;
  std::optional<Duration> age;
  std::array<int, 2> votes;

  friend bool operator==(const Position&, const Position&) = default;
};

TEST(Check, PassesAtTheEdgeOfEachComparison) {
  check_eq(Slot{7}, {7}, "");
  check_ne(Slot{7}, {8}, "");
  check_lt(Slot{7}, {8}, "");
  check_le(Slot{7}, {7}, "");
  check_gt(std::size_t{1}, 0, "");
  check_ge(Duration(1s), 1000ms, "");
}

TEST(CheckDeathTest, PrintsThePlaceTheInvariantAndBothValues) {
  EXPECT_DEATH(check_le(Slot{8}, {7}, "in the log"),
               R"(check_test.cc:[0-9]+: broken invariant: in the log \(8 <= 7 is false\))");
  EXPECT_DEATH(check_lt(7, 7, ""), "7 < 7");
  EXPECT_DEATH(check_gt(Instant(2ns), Instant(2ns), ""), "2ns > 2ns");
  EXPECT_DEATH(check_ge(6, 7, ""), "6 >= 7");
  EXPECT_DEATH(check_ne(std::string("ada"), "ada", ""), "ada != ada");
  EXPECT_DEATH(check_eq(Position{{3}, Role::kLeader, 5ns, {1, 2}}, {}, ""),
               R"(\{3 1 5ns \{1 2\}\} == \{0 0 none \{0 0\}\})");
}

}  // namespace
}  // namespace tidelock
