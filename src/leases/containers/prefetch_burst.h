#pragma once

#include <array>
#include <cstddef>
#include <utility>

#include "base/prefetch.h"

namespace tidelock::leases {

// Collects addresses, and prefetches them back to back. A prefetch that misses the TLB holds up the
// instructions after it, so it overlaps only with prefetches that follow closely. In a virtual
// machine that makes each about three times as cheap. See journal/execution-cost.md.
class PrefetchBurst {
 public:
  void add_line(const void* address) {
    if (count_ == lines_.size()) issue();
    lines_[count_] = address;
    count_ += static_cast<std::size_t>(address != nullptr);  // That would cost a page walk.
  }
  // For a row that ends where a cache line does, or null.
  template <class Row>
  void add_row(const Row* row) {
    for (std::size_t at = 0; row != nullptr && at < sizeof(Row); at += kCacheLine) {
      add_line(reinterpret_cast<const char*>(row) + at);
    }
  }

  void issue() {
    for (std::size_t i = 0, end = std::exchange(count_, 0); i < end; ++i) prefetch_line(lines_[i]);
  }

 private:
  std::array<const void*, 256> lines_;
  std::size_t count_ = 0;
};

}  // namespace tidelock::leases
