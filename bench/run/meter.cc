#include "bench/run/meter.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <ctime>
#include <filesystem>
#include <fstream>

namespace tidelock::bench {
namespace {

using nopaxos::Event;
using server::Member;

std::optional<Duration> cpu_of(pid_t pid) {
  clockid_t clock{};
  timespec time{};
  if (::clock_getcpuclockid(pid, &clock) != 0 || ::clock_gettime(clock, &time) != 0) return {};
  return 1s * time.tv_sec + 1ns * time.tv_nsec;
}

std::uint64_t peak_rss_of(pid_t pid) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  std::uint64_t kib = 0;
  for (std::string word; status >> word;) {
    if (word == "VmHWM:") status >> kib;
  }
  return kib * 1024;
}

// Files come and go while this looks.
std::uint64_t space_under(const std::filesystem::path& folder) {
  std::uint64_t bytes = 0;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator file(folder, error), end;
       !error && file != end; file.increment(error)) {
    struct stat facts {};
    if (::stat(file->path().c_str(), &facts) == 0) bytes += facts.st_blocks * 512;
  }
  return bytes;
}

}  // namespace

void Meter::read(const server::ClusterStatus& status, bool measured) {
  for (const auto& report : status.replicas) {
    if (!report) continue;
    const nopaxos::Events& now = report->status.events;
    const nopaxos::Events before = std::exchange(events_[report->status.incarnation], now);
    if (!measured) continue;
    figures_.gaps += now[Event::kLeaderGap] - before[Event::kLeaderGap];
    figures_.noops += now[Event::kNoOpDecided] - before[Event::kNoOpDecided];
    figures_.views += now[Event::kViewStarted] - before[Event::kViewStarted];
  }
  for (const Member member : server::members_of(cluster_.config())) {
    if (const server::ProcessReport* process = status.process(member)) {
      const std::uint64_t before = std::exchange(dropped_[process->pid], process->drops.total());
      if (measured) figures_.dropped += process->drops.total() - before;
    }
    const pid_t pid = cluster_.pid(member);
    if (pid == 0 || member.role == Member::Role::kController) continue;
    if (const auto cpu = cpu_of(pid)) {
      const Duration before = std::exchange(cpu_[pid], *cpu);
      if (measured) figures_.cpu += std::max(*cpu - before, 0ns);
    }
    if (member.role == Member::Role::kReplica) {
      figures_.peak_rss = std::max(figures_.peak_rss, peak_rss_of(pid));
    }
  }
}

void Meter::weigh_disks() {
  for (const config::Replica& replica : cluster_.config().replicas) {
    figures_.peak_disk = std::max(figures_.peak_disk, space_under(replica.data));
  }
}

}  // namespace tidelock::bench
