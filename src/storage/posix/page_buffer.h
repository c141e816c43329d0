#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "storage/disk.h"

namespace tidelock::storage {

// Memory that a read or a write can bypass the page cache from.
class PageBuffer {
 public:
  // Aligned, and rounded up to whole pages. It lasts until the next call.
  [[nodiscard]] std::span<char> room(std::size_t bytes) {
    const std::size_t size = whole_pages(bytes);
    if (size > pages_.size() * kPage) pages_.resize(size / kPage);
    return {reinterpret_cast<char*>(pages_.data()), size};
  }
  // Likewise, with a copy of `bytes` and then zeros.
  [[nodiscard]] ByteView hold(ByteView bytes) {
    const std::span<char> pages = room(bytes.size());
    std::ranges::fill(pages.subspan(bytes.copy(pages.data(), pages.size())), '\0');
    return {pages.data(), pages.size()};
  }

 private:
  struct alignas(kPage) Page : std::array<char, kPage> {};

  std::vector<Page> pages_;
};

}  // namespace tidelock::storage
