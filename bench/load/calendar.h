#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/time.h"

namespace tidelock::bench {

// Timers that lie seconds ahead, by the hundred thousand. Those of one millisecond are side by side
// on a page, where a heap or a TimingWheel would miss the cache several times for each. A timer is
// never early, and cannot be cancelled.
template <class Task>
class Calendar {
 public:
  struct Entry {
    Instant when;
    Task task{};
  };

  explicit Calendar(Instant now) : open_(page_of(now)) {}

  void set(Instant when, Task task) {
    std::vector<Entry>& page = pages_[std::max(page_of(when), open_) % kPages];
    if (page.capacity() == 0) page.reserve(kLeastOnAPage);
    page.push_back({when, task});
  }

  // Moves all that are due to the end of `due`, page by page.
  void take_due(Instant now, std::vector<Entry>& due) {
    for (;; ++open_) {
      std::vector<Entry>& page = pages_[open_ % kPages];
      std::erase_if(page, [&](const Entry& entry) {
        if (entry.when <= now) due.push_back(entry);
        return entry.when <= now;
      });
      if (open_ >= page_of(now)) return;
      if (page.empty()) page.shrink_to_fit();
    }
  }

  // When the next timer is due, or `limit`, which should be near.
  [[nodiscard]] Instant quiet_until(Instant limit) const {
    for (std::uint64_t page = open_; page == open_ || page <= page_of(limit); ++page) {
      for (const Entry& entry : pages_[page % kPages]) limit = std::min(limit, entry.when);
    }
    return limit;
  }

 private:
  static constexpr Duration kPage = 1ns * (1 << 20);
  static constexpr std::uint64_t kPages = 1 << 14;  // Later timers stay for another lap of 17 s.
  static constexpr std::size_t kLeastOnAPage = 32;

  static std::uint64_t page_of(Instant time) {
    return std::max(time.time_since_epoch(), 0ns) / kPage;
  }

  std::uint64_t open_;  // No earlier page has a timer of this lap.
  std::vector<std::vector<Entry>> pages_{kPages};
};

}  // namespace tidelock::bench
