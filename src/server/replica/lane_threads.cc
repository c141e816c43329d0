#include "server/replica/lane_threads.h"

#include <pthread.h>

#include <bit>
#include <chrono>

#include "base/background_thread.h"
#include "base/time.h"

namespace tidelock::server {
namespace {

// A busy router starts a run about every 25 us, and waking a thread takes longer than that.
constexpr Duration kLongestSpin = 30us;

void relax() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("yield");
#endif
}

void await_change(const std::atomic<std::uint32_t>& word, std::uint32_t from) {
  constexpr int kLooksPerReading = 16;
  const auto until = std::chrono::steady_clock::now() + kLongestSpin;
  do {
    for (int look = 0; look < kLooksPerReading; ++look, relax()) {
      if (word.load(std::memory_order_relaxed) != from) return;
    }
  } while (std::chrono::steady_clock::now() < until);
  word.wait(from);
}

}  // namespace

LaneThreads::~LaneThreads() {
  untaken_ |= kStop;
  untaken_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void LaneThreads::start(std::size_t parts, const Work& work) {
  while (threads_.size() < count_) {
    Parts own = 0;
    for (std::size_t part = threads_.size(); part < parts; part += count_) own |= 1U << part;
    threads_.push_back(start_background_thread([this, own] { serve(own); }));
    ::pthread_setname_np(threads_.back().native_handle(), "lanes");
  }
  work_ = &work;
  const Parts all = (1U << parts) - 1;
  unfinished_.store(all, std::memory_order_relaxed);
  untaken_ = all;
  untaken_.notify_all();
}

void LaneThreads::finish() {
  while (const Parts parts = untaken_) try_to_do(std::bit_floor(parts));
  while (const Parts parts = unfinished_) await_change(unfinished_, parts);
}

// It takes its own parts first, since their tables' roots are in its cache.
void LaneThreads::serve(Parts own) {
  const CrashReporter::Scope scope(reporter_);
  for (Parts parts = 0; (parts & kStop) == 0; parts = untaken_) {
    const Parts best = (parts & own) != 0 ? parts & own : parts;
    best != 0 ? try_to_do(best & -best) : await_change(untaken_, 0);
  }
}

// A lane that throws ends the process, as a failed check does.
void LaneThreads::try_to_do(Parts part) noexcept {
  if ((untaken_.fetch_and(~part) & part) == 0) return;
  (*work_)(std::countr_zero(part));
  if (unfinished_.fetch_and(~part) == part) unfinished_.notify_one();
}

}  // namespace tidelock::server
