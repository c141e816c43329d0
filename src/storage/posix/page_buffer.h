#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "storage/disk.h"

namespace tidelock::storage {

// Memory that a write can bypass the page cache from.
class PageBuffer {
 public:
  // A copy of `bytes`, aligned and padded to whole pages. It lasts until the next call.
  [[nodiscard]] ByteView hold(ByteView bytes) {
    const std::size_t size = whole_pages(bytes.size());
    if (size > pages_.size() * kPage) pages_.resize(size / kPage);
    char* start = reinterpret_cast<char*>(pages_.data());
    std::fill(start + bytes.copy(start, size), start + size, '\0');
    return {start, size};
  }

 private:
  struct alignas(kPage) Page : std::array<char, kPage> {};

  std::vector<Page> pages_;
};

}  // namespace tidelock::storage
