// H2 for a recorder that has seen no action yet, as after a restore.
#include <gtest/gtest.h>

#include "support/temp_folder.h"
#include "trail/recorder.h"

namespace tidelock::trail {
namespace {

// A cluster that has no leases, and keeps only its latest actions.
struct OnlyActions final : Source {
  static constexpr std::uint64_t kOrigin = 1'000'000;  // A restored cluster counts on from there.

  Result<leases::Actions> actions(std::uint64_t after) override {
    const std::uint64_t forgotten = std::max(kOrigin, newest - leases::kMaxActions);
    leases::Actions page{.revision = {kOrigin}};
    for (std::uint64_t last = std::max(after, forgotten); last < newest; ++last) {
      page.actions.push_back({last + 1, "set-principal"});
    }
    return page;
  }
  Result<leases::Actions> older_actions(std::uint64_t) override { return leases::Actions{}; }
  Result<Changes> changes(Revision after, bool) override { return Changes{.through = after}; }
  Result<std::optional<Revision>> revision_covering(Revision through) override {
    return std::optional(through);
  }
  Result<Page> names(const std::string&) override { return Page{}; }

  std::uint64_t newest = kOrigin;
};

bool marks_missed_actions(std::uint64_t seen_before) {
  const support::TempFolder folder;
  OnlyActions cluster;
  std::uint64_t gaps = 0;
  for (const std::uint64_t actions : {seen_before, leases::kMaxActions + 100}) {
    cluster.newest += actions;
    Recorder recorder(cluster, folder.path() / "trail", "", {});
    for (int i = 0; i < 10; ++i) EXPECT_FALSE(recorder.step());
    EXPECT_TRUE(recorder.caught_up());
    recorder.finish();
    gaps = recorder.gaps();
  }
  return gaps > 0;
}

TEST(FirstAction, AGapIsMarkedThoughTheRecorderHadSeenNoAction) {
  ASSERT_TRUE(marks_missed_actions(1));
  EXPECT_TRUE(marks_missed_actions(0));
}

}  // namespace
}  // namespace tidelock::trail
