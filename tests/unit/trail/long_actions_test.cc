// H2 for actions that are too long to share a page.
#include <gtest/gtest.h>

#include <fstream>

#include "support/temp_folder.h"
#include "trail/recorder.h"

namespace tidelock::trail {
namespace {

struct OneActionAPage final : Source {
  static constexpr std::uint64_t kNewest = 3;

  Result<leases::Actions> actions(std::uint64_t after) override {
    leases::Actions page{.revision = {1}};
    if (after < kNewest) page.actions.push_back({after + 1, "add-principal"});
    page.more = after + 1 < kNewest;
    return page;
  }
  Result<leases::Actions> older_actions(std::uint64_t) override { return leases::Actions{}; }
  Result<Changes> changes(Revision after, bool) override { return Changes{.through = after}; }
  Result<std::optional<Revision>> revision_covering(Revision through) override {
    return std::optional(through);
  }
  Result<Page> names(const std::string&) override { return Page{}; }
};

TEST(LongActions, AreEachRecordedOnce) {
  const support::TempFolder folder;
  OneActionAPage cluster;
  Recorder recorder(cluster, folder.path() / "trail", "", {});
  for (int i = 0; i < 10; ++i) ASSERT_FALSE(recorder.step());
  recorder.finish();
  EXPECT_TRUE(recorder.caught_up());
  EXPECT_EQ(recorder.gaps(), 0);
  std::uint64_t recorded = 0;
  std::ifstream file(file_path(folder.path() / "trail", 1));
  for (std::string line; std::getline(file, line);) {
    if (line.find("add-principal") != std::string::npos) ++recorded;
  }
  EXPECT_EQ(recorded, OneActionAPage::kNewest);
}

}  // namespace
}  // namespace tidelock::trail
