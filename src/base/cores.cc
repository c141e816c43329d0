#include "base/cores.h"

#include <sched.h>

#include <algorithm>
#include <cstdint>
#include <fstream>
#include <string>
#include <thread>

namespace tidelock {
namespace {

// Version 2 of cgroups has both numbers in one file, and version 1 has a file for each. No quota
// is "max" or -1.
std::optional<std::size_t> quota_in(const std::filesystem::path& group) {
  std::int64_t quota = 0;
  std::int64_t period = 0;
  std::ifstream(group / "cpu.max") >> quota >> period;
  std::ifstream(group / "cpu.cfs_quota_us") >> quota;
  std::ifstream(group / "cpu.cfs_period_us") >> period;
  if (quota <= 0 || period <= 0) return std::nullopt;
  return std::max<std::int64_t>(quota / period, 1);
}

std::size_t schedulable_cores() {
  cpu_set_t cores;
  // It fails on a machine with more cores than the set has bits.
  if (::sched_getaffinity(0, sizeof cores, &cores) == 0) return CPU_COUNT(&cores);
  return std::max(std::thread::hardware_concurrency(), 1U);
}

}  // namespace

std::size_t usable_cores() {
  static const std::optional quota = cpu_quota();
  return std::min(schedulable_cores(), quota.value_or(SIZE_MAX));
}

// Each line is "NUMBER:CONTROLLERS:/GROUP". A container may see the host's name for its group,
// which is then mounted as the root.
std::optional<std::size_t> cpu_quota(const std::filesystem::path& root) {
  std::optional<std::size_t> tightest;
  std::ifstream lines(root / "proc/self/cgroup");
  for (std::string number, controllers, name; std::getline(lines, number, ':') &&
                                              std::getline(lines, controllers, ':') &&
                                              std::getline(lines, name);) {
    const bool is_version_1 = ("," + controllers + ",").find(",cpu,") != std::string::npos;
    if (!is_version_1 && !controllers.empty()) continue;
    const std::filesystem::path mount = root / "sys/fs/cgroup" / (is_version_1 ? "cpu" : "");
    for (auto group = std::filesystem::path(name).relative_path();; group = group.parent_path()) {
      if (const std::optional quota = quota_in(mount / group)) {
        tightest = std::min(*quota, tightest.value_or(SIZE_MAX));
      }
      if (group.empty()) break;
    }
  }
  return tightest;
}

}  // namespace tidelock
