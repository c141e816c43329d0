// Going through a run's shelves on all cores, with no more than one in memory for each.
#pragma once

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <future>
#include <mutex>
#include <span>
#include <vector>

#include "base/cores.h"
#include "bench/history/shelves.h"

namespace tidelock::bench {

enum class Folding : std::uint8_t { kInOrder, kInAnyOrder };

// Calls `digest` with each shelf, on many threads, and `fold` with each result, one at a time.
// Throws what they throw.
void digest_shelves(std::span<const Shelf> shelves, Folding folding, auto digest, auto fold) {
  std::atomic<std::size_t> next = 0;
  std::mutex mutex;
  std::condition_variable folded;
  std::size_t turn = 0;
  std::exception_ptr failure;
  const auto work = [&] {
    try {
      for (std::size_t i = 0; (i = next++) < shelves.size(); folded.notify_all()) {
        auto result = digest(shelves[i]);
        std::unique_lock lock(mutex);
        folded.wait(lock, [&] { return failure || folding == Folding::kInAnyOrder || turn == i; });
        if (failure) return;
        fold(result);
        ++turn;
      }
    } catch (...) {
      const std::scoped_lock lock(mutex);
      failure = std::current_exception();
      folded.notify_all();
    }
  };
  std::vector<std::future<void>> threads(std::min(usable_cores(), shelves.size()));
  for (auto& thread : threads) thread = std::async(std::launch::async, work);
  threads.clear();
  if (failure) std::rethrow_exception(failure);
}

}  // namespace tidelock::bench
