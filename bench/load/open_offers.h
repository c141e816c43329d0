#pragma once

#include <cstdint>
#include <deque>
#include <utility>

#include "bench/history/operation.h"
#include "bench/load/ring.h"

namespace tidelock::bench {

// The offers that have no saved result yet. Each is filed when it gets one, or when the run ends.
class OpenOffers {
 public:
  // It is small enough for a handler to hold without allocating, and safe to outlive its offer.
  struct Stub {
    std::uint32_t index = 0;
    std::uint32_t generation = 0;
  };

  explicit OpenOffers(Ring<Offer>& filed) : filed_(filed) {}

  [[nodiscard]] Stub open(Instant due, Instant began) {
    if (free_ == entries_.size()) entries_.push_back({.next_free = free_ + 1});
    Entry& entry = entries_[free_];
    entry.offer = {due, began};
    return {std::exchange(free_, entry.next_free), ++entry.generation};
  }

  [[nodiscard]] bool is_open(Stub stub) const {
    return stub.generation != 0 && entries_[stub.index].generation == stub.generation;
  }

  // Only the first time counts.
  void complete(Stub stub, Instant when) {
    if (!is_open(stub)) return;
    Entry& entry = entries_[stub.index];
    entry.offer.completed = when;
    filed_.push({&entry.offer, 1});
    ++entry.generation;
    entry.next_free = std::exchange(free_, stub.index);
  }

  void give_up() {
    for (std::uint32_t index = 0; index < entries_.size(); ++index) {
      if (entries_[index].generation % 2 == 1)
        complete({index, entries_[index].generation}, kNever);
    }
  }

 private:
  struct Entry {
    Offer offer;
    std::uint32_t generation = 0;  // Odd while it is open.
    std::uint32_t next_free = 0;
  };

  Ring<Offer>& filed_;
  std::deque<Entry> entries_;
  std::uint32_t free_ = 0;
};

}  // namespace tidelock::bench
