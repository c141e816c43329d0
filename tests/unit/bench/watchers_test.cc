#include "bench/check/watchers.h"

#include <gmock/gmock.h>

#include "unit/bench/notebook.h"

namespace tidelock::bench {
namespace {

// Names 0 and 1 are a topic each.
struct WatchersOfTwoTopics : testing::Test, Notebook {
  void tell(std::uint64_t token, NameId name, bool to_all = true) {
    hearing.leases[Token{token}] = {.name = name, .granted = {at(900), to_all}};
  }
  // The skips, and the changes that are merely untold.
  std::pair<std::uint64_t, std::uint64_t> skipped_and_untold() {
    Findings findings;
    std::ignore = check_watchers(archive_of(grants), {&hearing, 1}, at(0), findings);
    EXPECT_EQ(findings.violations(),
              findings.counts[static_cast<std::size_t>(Breach::kMissedChange)]);
    return {findings.violations(), findings.changes_untold};
  }

  std::vector<Operation> grants{granted({10, 20}, 1), granted({30, 40}, 2)};
  Hearing hearing{.since = at(0), .end = 2, .names_each = 1, .caught_up = {false, false}};
};

TEST_F(WatchersOfTwoTopics, HaveSkippedAChangeIfTheyHeardALaterOne) {
  tell(2, 0);
  EXPECT_THAT(skipped_and_untold(), testing::Pair(1, 0));
  tell(1, 0);
  EXPECT_THAT(skipped_and_untold(), testing::Pair(0, 0));
}

TEST_F(WatchersOfTwoTopics, HaveSkippedAChangeIfTheyHeardThatNoneWasLeft) {
  tell(1, 0);
  EXPECT_THAT(skipped_and_untold(), testing::Pair(0, 1));
  hearing.caught_up[0] = true;
  EXPECT_THAT(skipped_and_untold(), testing::Pair(1, 0));
}

TEST_F(WatchersOfTwoTopics, AreOnlyBehindIfTheLaterChangeOverlapsOrIsOfAnotherTopic) {
  grants[1].sent = grants[1].began = at(15);
  tell(2, 0);
  EXPECT_THAT(skipped_and_untold(), testing::Pair(0, 1));
  grants[1].sent = grants[1].began = at(30);
  grants[1].name = 1;
  tell(2, 1);
  EXPECT_THAT(skipped_and_untold(), testing::Pair(0, 1));
}

TEST_F(WatchersOfTwoTopics, AreBehindIfOnlySomeOfThemWereTold) {
  tell(1, 0);
  tell(2, 0, false);
  hearing.caught_up[0] = true;
  EXPECT_THAT(skipped_and_untold(), testing::Pair(0, 1));
}

}  // namespace
}  // namespace tidelock::bench
