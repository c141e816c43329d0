#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <cstddef>
#include <functional>
#include <mutex>
#include <thread>

#include "base/bytes.h"
#include "base/prefetch.h"

namespace tidelock::leases {

// Runs tasks that encode parts of a snapshot on a thread of its own, ahead of need. The owner runs
// any task that it needs before that thread has begun it. So the bytes and their order are the same
// with a slow thread, or with none. All calls are for the owner. See journal/snapshot-cost.md.
class BackgroundEncoder {
 public:
  using Encode = std::function<void(Bytes&)>;

  explicit BackgroundEncoder(bool uses_thread);
  BackgroundEncoder(const BackgroundEncoder&) = delete;
  BackgroundEncoder& operator=(const BackgroundEncoder&) = delete;
  ~BackgroundEncoder();  // No task runs after it.

  // If there is room for many tasks, adds those that `next` gives, until it gives an empty one.
  // Tasks are numbered from zero. What a task reads must not change until it is finished or taken.
  void refill(const std::function<Encode()>& next);
  void finish(std::size_t number) {
    if (number >= taken_) run(at(number));
  }
  [[nodiscard]] bool empty() const { return taken_ == added_; }
  [[nodiscard]] bool is_ready();  // Whether the oldest task has run.
  [[nodiscard]] Bytes take();     // The oldest task's.

 private:
  struct alignas(kCacheLine) Task {
    std::mutex mutex;
    Encode encode;  // Empty once it has run.
    Bytes bytes;
  };

  Task& at(std::size_t number) { return tasks_[number % tasks_.size()]; }
  static void run(Task& task);
  void work();

  std::array<Task, 256> tasks_;
  std::size_t taken_ = 0;

  std::mutex mutex_;  // For changes of the next two.
  std::size_t added_ = 0;
  std::atomic<bool> stopping_ = false;
  std::condition_variable changed_;
  std::thread thread_;
};

}  // namespace tidelock::leases
