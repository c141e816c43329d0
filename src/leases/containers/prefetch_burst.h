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
    make_room(1);
    lines_[count_] = address;
    count_ += static_cast<std::size_t>(address != nullptr);  // That would cost a page walk.
  }
  void add_known_line(const void* address) {  // It is not null.
    make_room(1);
    lines_[count_++] = address;
  }
  // For a row that ends where a cache line does, or null.
  template <class Row>
  void add_row(const Row* row) {
    constexpr std::size_t kLines = (sizeof(Row) + kCacheLine - 1) / kCacheLine;
    if (row == nullptr) return;
    make_room(kLines);
    for (std::size_t line = 0; line < kLines; ++line)
      lines_[count_ + line] = reinterpret_cast<const char*>(row) + line * kCacheLine;
    count_ += kLines;
  }

  void issue() {
    for (std::size_t i = 0, end = std::exchange(count_, 0); i < end; ++i) prefetch_line(lines_[i]);
  }

 private:
  void make_room(std::size_t lines) {
    if (count_ + lines > lines_.size()) [[unlikely]]
      issue();
  }

  std::array<const void*, 256> lines_;
  std::size_t count_ = 0;
};

}  // namespace tidelock::leases
