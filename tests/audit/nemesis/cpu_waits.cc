#include "audit/nemesis/cpu_waits.h"

#include <algorithm>

namespace tidelock::audit {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::nanoseconds kSampleInterval = std::chrono::milliseconds(40);
constexpr std::chrono::nanoseconds kShortestRecorded = std::chrono::milliseconds(20);

std::int64_t waited_by(const fs::path& thread) {
  std::int64_t ran = 0;
  std::int64_t waited = 0;
  std::ifstream(thread / "schedstat") >> ran >> waited;
  return waited;
}

}  // namespace

// If this thread wakes late without having waited for a CPU, the whole machine was paused.
CpuWaits::CpuWaits(History& history) : history_(history) {
  thread_ = std::jthread([this](const std::stop_token& stop) {
    const auto own_time = [] { return now() - waited_by("/proc/thread-self"); };
    while (!stop.stop_requested()) {
      const std::int64_t due = own_time() + kSampleInterval.count();
      std::this_thread::sleep_for(kSampleInterval);
      sample(own_time() - due);
    }
  });
}

void CpuWaits::watch(const std::string& name, pid_t pid) {
  const std::scoped_lock lock(mutex_);
  if (watched_[name].pid != pid) watched_[name] = {.pid = pid};
}

void CpuWaits::sample(std::int64_t machine_paused) {
  const std::scoped_lock lock(mutex_);
  for (auto& [name, process] : watched_) {
    std::int64_t longest = machine_paused;
    std::error_code gone;
    fs::directory_iterator thread(fs::path("/proc") / std::to_string(process.pid) / "task", gone);
    for (; thread != fs::directory_iterator(); thread.increment(gone)) {
      const std::int64_t waited = waited_by(*thread);
      const auto before = process.waited.try_emplace(thread->path(), waited).first;
      longest = std::max(longest, waited - std::exchange(before->second, waited));
    }
    if (const std::int64_t at = now(); longest > kShortestRecorded.count()) {
      history_.add({{"op", "starved"}, {"client", name}, {"sent", at - longest}, {"ended", at}});
    }
  }
}

}  // namespace tidelock::audit
