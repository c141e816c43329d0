#include "server/replica/lane_threads.h"

#include <pthread.h>

#include <algorithm>
#include <bit>
#include <chrono>

#include "base/background_thread.h"
#include "base/time.h"

namespace tidelock::server {
namespace {

// The router adds a round in less time. Waking a thread costs it about 10 us on a virtual machine.
constexpr Duration kLongestSpin = 100us;
constexpr std::size_t kRoundsForEachMore = 4;
constexpr std::size_t kRoundsToStay = 3;  // For all but the first thread.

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
  if (is_over()) return true;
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
  for (std::size_t worker = 0; worker < workers_.size(); ++worker) {
    if (!workers_[worker].thread.joinable()) continue;
    wake(worker);
    workers_[worker].thread.join();
  }
}

void LaneThreads::add_round(const Work& work) {
  const std::uint64_t added = added_.load(std::memory_order_relaxed);
  rounds_[added % kMostRounds] = &work;
  added_.store(added + 1, std::memory_order_release);
  const std::size_t waiting = unfinished();
  std::size_t enough = 1;
  for (std::size_t worker = 0; worker < workers_.size() && waiting >= enough; ++worker) {
    if (!workers_[worker].is_awake) wake(worker);
    enough = std::min(enough + kRoundsForEachMore, kMostRounds);
  }
}

std::size_t LaneThreads::finish_all_but(std::size_t rounds) {
  const auto is_over = [&] { return unfinished() <= rounds; };
  while (!is_over()) {
    if (spin_until([&] { return is_over() || try_to_work(kHelpersParts); })) continue;
    std::this_thread::yield();  // The thread that it waits for may need this core.
  }
  return unfinished();
}

std::size_t LaneThreads::unfinished() const {
  return added_.load(std::memory_order_relaxed) - (begun_ >> kParts);
}

void LaneThreads::wake(std::size_t number) {
  Worker& worker = workers_[number];
  {
    const std::lock_guard lock(worker.mutex);
    worker.is_awake = true;
  }
  if (worker.thread.joinable()) return worker.woken.notify_one();
  worker.thread = start_background_thread([this, number] { serve(number); });
  ::pthread_setname_np(worker.thread.native_handle(), "lanes");
}

void LaneThreads::serve(std::size_t number) {
  const CrashReporter::Scope scope(reporter_);
  Worker& worker = workers_[number];
  const auto work = [&] { return try_to_work(number == 0 ? ~kHelpersParts : kHelpersParts); };
  while (!stopping_) {
    if ((number == 0 || unfinished() >= kRoundsToStay) && spin_until(work)) continue;
    std::unique_lock lock(worker.mutex);
    worker.is_awake = false;
    worker.woken.wait(lock, [&] { return worker.is_awake || stopping_; });
  }
}

// A lane that throws ends the process, as a failed check does.
bool LaneThreads::try_to_work(Parts preferred) noexcept {
  std::uint64_t begun = begun_;
  const std::uint64_t round = begun >> kParts;
  const Parts free = kAllParts & ~static_cast<Parts>(begun);
  if (free == 0 || round >= added_) return false;
  const auto part =
      static_cast<std::size_t>(std::countr_zero((free & preferred) != 0 ? free & preferred : free));
  if (!begun_.compare_exchange_strong(begun, begun | 1U << part)) return true;
  const Work& work = *rounds_[round % kMostRounds];
  work(part);
  if (++parts_done_ % kParts != 0) return true;
  work(kParts);
  begun_ = (round + 1) << kParts;
  return true;
}

}  // namespace tidelock::server
