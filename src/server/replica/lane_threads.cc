#include "server/replica/lane_threads.h"

#include <pthread.h>

#include <algorithm>
#include <chrono>

#include "base/background_thread.h"
#include "base/time.h"

namespace tidelock::server {
namespace {

// On a virtual machine, waking a thread costs the router about this much.
constexpr Duration kLongestSpin = 20us;
constexpr std::size_t kRoundsForOneThread = 2;
constexpr std::size_t kRoundsForEachMore = 4;

void relax() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("yield");
#endif
}

// False if it gave up.
bool spin_until(const auto& is_over) {
  constexpr int kPausesPerLook = 8;
  const auto until = std::chrono::steady_clock::now() + kLongestSpin;
  while (!is_over()) {
    if (std::chrono::steady_clock::now() >= until) return false;
    for (int pause = 0; pause < kPausesPerLook; ++pause) relax();
  }
  return true;
}

}  // namespace

LaneThreads::~LaneThreads() {
  stopping_ = true;
  for (Worker& worker : workers_) {
    if (!worker.thread.joinable()) continue;
    wake(worker);
    worker.thread.join();
  }
}

void LaneThreads::add_round(const Work& work) {
  const std::uint64_t added = added_.load(std::memory_order_relaxed);
  rounds_[added / kCallsPerRound % kMostRounds] = &work;
  added_.store(added + kCallsPerRound, std::memory_order_release);
  const std::size_t waiting = unfinished();
  std::size_t enough = kRoundsForOneThread;
  for (Worker& worker : workers_) {
    if (waiting < enough) return;
    if (!worker.is_awake) wake(worker);
    enough = std::min(enough + kRoundsForEachMore, kMostRounds);
  }
}

std::size_t LaneThreads::finish_all_but(std::size_t rounds) {
  while (unfinished() > rounds) {
    if (try_to_work() || spin_until([&] { return unfinished() <= rounds || try_to_work(); }))
      continue;
    std::this_thread::yield();  // The thread that it waits for may need this core.
  }
  return unfinished();
}

std::size_t LaneThreads::unfinished() const {
  return added_.load(std::memory_order_relaxed) / kCallsPerRound - finished_ / kCallsPerRound;
}

void LaneThreads::wake(Worker& worker) {
  {
    const std::lock_guard lock(worker.mutex);
    worker.is_awake = true;
  }
  if (worker.thread.joinable()) return worker.woken.notify_one();
  worker.thread = start_background_thread([this, &worker] { serve(worker); });
  ::pthread_setname_np(worker.thread.native_handle(), "lanes");
}

// All but the first stay only while the rounds are piled up.
void LaneThreads::serve(Worker& worker) {
  const CrashReporter::Scope scope(reporter_);
  const bool is_first = &worker == &workers_.front();
  const auto is_needed = [&] { return is_first || unfinished() > kRoundsForOneThread; };
  while (!stopping_) {
    if (is_needed() && (try_to_work() || spin_until([&] { return try_to_work(); }))) continue;
    std::unique_lock lock(worker.mutex);
    worker.is_awake = false;
    worker.woken.wait(lock, [&] { return worker.is_awake || stopping_; });
  }
}

// A lane that throws ends the process, as a failed check does.
bool LaneThreads::try_to_work() noexcept {
  std::uint64_t call = begun_;
  const std::uint64_t part = call % kCallsPerRound;
  const std::uint64_t must_follow = part == kParts ? call : call - part;
  if (call >= added_ || finished_ < must_follow) return false;
  if (!begun_.compare_exchange_strong(call, call + 1)) return true;
  (*rounds_[call / kCallsPerRound % kMostRounds])(part);
  ++finished_;
  return true;
}

}  // namespace tidelock::server
