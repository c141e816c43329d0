#pragma once

#include <atomic>
#include <cstddef>
#include <span>
#include <thread>

#include "bench/load/memory.h"

namespace tidelock::bench {

// Carries records from a forked worker to its parent, with no system call.
template <class Record>
class Ring {
 public:
  static constexpr std::uint64_t kCapacity = 1 << 17;  // Seconds' worth, at the usual rates.

  void prepare() const { memory_.touch(); }  // Takes the page faults now, rather than under load.

  // These arrive together. If there is no room it waits, which shows as the worker's lateness.
  void push(std::span<const Record> records) {
    while (pushed_ + records.size() > room_until_) {
      room_until_ = counts_->taken.load(std::memory_order_acquire) + kCapacity;
      std::this_thread::yield();
    }
    for (const Record& record : records) slot(pushed_++) = record;
    counts_->pushed.store(pushed_, std::memory_order_release);
  }

  void drain(std::invocable<const Record&> auto use) {
    const std::uint64_t end = counts_->pushed.load(std::memory_order_acquire);
    for (std::uint64_t next = counts_->taken; next < end; ++next) use(slot(next));
    counts_->taken.store(end, std::memory_order_release);
  }

 private:
  struct Counts {
    std::atomic<std::uint64_t> pushed;
    std::atomic<std::uint64_t> taken;
  };

  [[nodiscard]] Record& slot(std::uint64_t count) const {
    return reinterpret_cast<Record*>(memory_.data())[count % kCapacity];
  }

  SharedMemory memory_{kCapacity * sizeof(Record)};
  std::shared_ptr<Counts> counts_ = make_shared_across_fork<Counts>();
  std::uint64_t pushed_ = 0;  // These two are the worker's own.
  std::uint64_t room_until_ = kCapacity;
};

}  // namespace tidelock::bench
