#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <memory>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "leases/machine/tasks.h"

namespace tidelock::leases {

// One side lane's tasks in a run. Each line of the cache that they take must cross to another core
// and back, which costs as much as a miss in a table. So they lie end to end, each in its own size.
class TaskQueue {
 public:
  TaskQueue() = default;
  TaskQueue(const TaskQueue&) = delete;
  TaskQueue& operator=(const TaskQueue&) = delete;
  ~TaskQueue() {
    take_each([](const auto&) {});
  }

  template <class Task>
  void add(Task task) {
    const std::size_t size = 1 + words_of(task);
    if (used_ + size > words_.size()) words_.resize(std::max(used_ + size, 2 * words_.size()));
    Word* const start = &words_[std::exchange(used_, used_ + size)];
    for (std::size_t at = 0; at < size * sizeof(Word); at += kCacheLine)
      prefetch_line_to_write(start, kAhead + at);
    start->bytes[0] = tag_of<Task>();
    if constexpr (std::is_same_v<Task, SeatTask>) {
      std::uninitialized_copy(task.visits.begin(), task.visits.end(), visits_after(start + 1));
    }
    new (start + 1) Task(std::move(task));
  }

  void prefetch_start() const {  // For the next add().
    for (std::size_t at = 0; at < kAhead; at += kCacheLine)
      prefetch_line_to_write(words_.data(), at);
  }
  void prefetch() const {
    for (std::size_t at = 0; at < used_ * sizeof(Word); at += kCacheLine)
      prefetch_line_to_write(words_.data(), at);
  }

  // These two call `use` with each task, in order. The second empties the queue.
  void each(const auto& use) {
    for (Word *next = words_.data(), *end = next + used_; next < end;) {
      const std::byte tag = next++->bytes[0];
      const auto use_if = [&]<class Task>(Task* task) {
        if (tag != tag_of<Task>()) return false;
        if constexpr (std::is_same_v<Task, SeatTask>)
          task->visits = {visits_after(next), task->visits.size()};
        next += words_of(*task);
        use(*task);
        return true;
      };
      use_if(at<WriteTask>(next)) || use_if(at<SeatTask>(next)) || use_if(at<OpenTask>(next)) ||
          use_if(at<CloseTask>(next)) || use_if(at<ReadTask>(next));
    }
  }
  void take_each(const auto& use) {
    each([&](auto& task) {
      use(std::as_const(task));
      std::destroy_at(&task);
    });
    used_ = 0;
  }

 private:
  struct alignas(8) Word {
    std::array<std::byte, 8> bytes;
  };
  static constexpr std::size_t kAhead = 6 * kCacheLine;

  template <class Task>
  static constexpr std::byte tag_of() {
    return std::byte{std::is_same_v<Task, WriteTask>  ? 0
                     : std::is_same_v<Task, SeatTask> ? 1
                     : std::is_same_v<Task, OpenTask> ? 2
                     : std::is_same_v<Task, ReadTask> ? 3
                                                      : 4};
  }
  template <class Task>
  static std::size_t words_of(const Task& task) {
    static_assert(alignof(Task) <= alignof(Word));
    std::size_t bytes = sizeof task;
    if constexpr (std::is_same_v<Task, SeatTask>) bytes += task.visits.size_bytes();
    return (bytes + sizeof(Word) - 1) / sizeof(Word);
  }
  template <class Task>
  static Task* at(Word* place) {
    return reinterpret_cast<Task*>(place);
  }
  static SeatVisit* visits_after(Word* task) {
    return at<SeatVisit>(task + sizeof(SeatTask) / sizeof(Word));
  }

  // Room, of which `used_` is used. It grows as plain bytes, since no task points into itself.
  std::vector<Word> words_;
  std::size_t used_ = 0;
};

}  // namespace tidelock::leases
