#include "base/cores.h"

#include <gtest/gtest.h>

#include <fstream>
#include <string>

#include "support/temp_folder.h"

namespace tidelock {
namespace {

struct CpuQuota : testing::Test {
  void write(const std::string& file, const char* text) const {
    std::filesystem::create_directories((root.path() / file).parent_path());
    std::ofstream(root.path() / file) << text;
  }
  [[nodiscard]] std::optional<std::size_t> quota() const { return cpu_quota(root.path()); }

  support::TempFolder root;
};

TEST_F(CpuQuota, IsTheTightestOfAnyAncestor) {
  EXPECT_EQ(quota(), std::nullopt);
  write("proc/self/cgroup", "0::/system.slice/tidelock.service\n");
  write("sys/fs/cgroup/system.slice/tidelock.service/cpu.max", "max 100000\n");
  EXPECT_EQ(quota(), std::nullopt);
  write("sys/fs/cgroup/system.slice/tidelock.service/cpu.max", "800000 100000\n");
  EXPECT_EQ(quota(), 8);
  write("sys/fs/cgroup/system.slice/cpu.max", "150000 100000\n");
  EXPECT_EQ(quota(), 1);
}

TEST_F(CpuQuota, IsReadFromVersion1) {
  write("proc/self/cgroup", "4:cpuset:/other\n3:cpu,cpuacct:/pods/a:b\n0::/\n");
  write("sys/fs/cgroup/cpu/other/cpu.cfs_quota_us", "100000\n");
  write("sys/fs/cgroup/cpu/other/cpu.cfs_period_us", "100000\n");
  write("sys/fs/cgroup/cpu/pods/a:b/cpu.cfs_quota_us", "-1\n");
  write("sys/fs/cgroup/cpu/pods/a:b/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(quota(), std::nullopt);
  write("sys/fs/cgroup/cpu/pods/a:b/cpu.cfs_quota_us", "200000\n");
  EXPECT_EQ(quota(), 2);
}

TEST_F(CpuQuota, IsFoundWhereAContainerSeesItsGroupAsTheRoot) {
  write("proc/self/cgroup", "1:cpu:/docker/4f2a\n");
  write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "25000\n");
  write("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(quota(), 1);
}

}  // namespace
}  // namespace tidelock
