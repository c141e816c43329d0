#include "audit/recorder/holders.h"

#include <algorithm>
#include <csignal>
#include <list>
#include <map>
#include <thread>

#include "tidelock/client.h"

namespace tidelock::audit {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr Millis kTtl = 3s;
constexpr Millis kSampleInterval = 20ms;

// The threads of this process, by the files in which the kernel counts their waits for a CPU.
std::map<fs::path, std::int64_t> cpu_waits() {
  std::map<fs::path, std::int64_t> waits;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc/self/task")) {
    const fs::path& thread = entry.path();
    std::int64_t ran = 0;
    std::ifstream(thread / "schedstat") >> ran >> waits[thread];
  }
  return waits;
}

class Runner {
 public:
  Runner(const fs::path& config_file, History& history)
      : history_(history),
        client_({.config_file = config_file, .retry_for = 60s}),
        lease_(client_.acquire(name_, {.ttl = kTtl}).wait().value()) {}
  ~Runner() { record(lease_.safe_until()); }

  void sample() {
    const Clock::time_point until = lease_.safe_until();
    if (until != until_) record(until);
  }

 private:
  void record(Clock::time_point until) {
    until_ = until;
    const std::int64_t at = now();
    history_.add({{"op", "held"},
                  {"name", name_},
                  {"ttl_ms", kTtl.count()},
                  {"safe_until", nanoseconds(until)},
                  {"sent", at},
                  {"ended", at}});
  }

  History& history_;
  const std::string name_ = kHeld + history_.unique_word();
  Client client_;
  Lease lease_;
  Clock::time_point until_;
};

// A delay is the longest that any one thread waited for a CPU since the last sample, or else how
// late the sampler woke, which also shows a pause of the whole machine.
class DelayMeter {
 public:
  void sample(History& history, Clock::time_point due) {
    std::int64_t delay = now() - nanoseconds(due);
    for (const auto& [thread, waited] : cpu_waits()) {
      const auto before = waits_.try_emplace(thread, waited).first;
      delay = std::max(delay, waited - std::exchange(before->second, waited));
    }
    if (const std::int64_t at = now(); std::chrono::nanoseconds(delay) > kSampleInterval) {
      history.add({{"op", "starved"}, {"sent", at - delay}, {"ended", at}});
    }
  }

 private:
  std::map<fs::path, std::int64_t> waits_;
};

}  // namespace

void hold_leases(const fs::path& config_file, History& history) {
  sigset_t stop{};
  ::sigemptyset(&stop);
  ::sigaddset(&stop, SIGTERM);
  ::pthread_sigmask(SIG_BLOCK, &stop, nullptr);

  std::list<Runner> holders;
  for (int i = 0; i < kHolders; ++i) {
    holders.emplace_back(config_file, history);
    std::this_thread::sleep_for(kTtl / 3 / kHolders);  // So that some renewal is always due.
  }
  const timespec no_wait{};
  for (DelayMeter meter; ::sigtimedwait(&stop, nullptr, &no_wait) < 0;) {
    for (Runner& holder : holders) holder.sample();
    const Clock::time_point due = Clock::now() + kSampleInterval;
    std::this_thread::sleep_for(kSampleInterval);
    meter.sample(history, due);
  }
}

}  // namespace tidelock::audit
