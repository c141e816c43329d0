#include <gtest/gtest.h>

#include <fstream>

#include "durability/durable_image.h"
#include "support/temp_folder.h"
#include "trail/query.h"
#include "trail/recorder.h"

namespace tidelock::trail {
namespace {

struct OneGrant final : Source {
  Result<leases::Actions> actions(std::uint64_t) override {
    return leases::Actions{.revision = {newest}, .date = now};
  }
  Result<leases::Actions> older_actions(std::uint64_t) override { return leases::Actions{}; }
  Result<Changes> changes(Revision after, bool) override {
    Changes news{.through = newest};
    if (after < newest)
      news.changes.push_back({1, Change::Kind::kGranted, "printer", 7, 0, "", {"ada", "", now}});
    return news;
  }
  Result<std::optional<Revision>> revision_covering(Revision) override {
    return std::optional(newest);
  }
  Result<Page> names(const std::string&) override { return Page{}; }

  WallTime now = std::chrono::sys_days(std::chrono::year(2027) / 1 / 8);
  Revision newest = 0;
};

TEST(TrailInAPowerCut, KeepsAllThatARestartedRecorderWentOnFrom) {
  for (const char* torn_line : {"", R"({"change":"rel)"}) {
    SCOPED_TRACE(torn_line);
    const support::TempFolder folder;
    const Path directory = folder.path() / "trail";
    durability::forget_all_syncs();
    OneGrant cluster;
    {
      Recorder killed(cluster, directory, "", {});
      while (!killed.caught_up()) ASSERT_FALSE(killed.step());
      killed.finish();
      cluster.now += 1s;
      cluster.newest = 1;
      ASSERT_FALSE(killed.step());
    }
    std::ofstream(file_path(directory, 1), std::ios::app) << torn_line;
    cluster.now += 2s;
    Recorder restarted(cluster, directory, "", {});
    ASSERT_FALSE(restarted.step());
    restarted.finish();

    durability::copy_what_is_durable(directory, folder.path() / "after");
    const NameHistory history = history_of(folder.path() / "after", "printer");
    EXPECT_TRUE(history.covers(cluster.now - 1s));
    EXPECT_EQ(history.at(cluster.now - 1s).size(), 1);
  }
}

}  // namespace
}  // namespace tidelock::trail
