#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>

#include "base/bytes.h"
#include "base/prefetch.h"
#include "base/short_bytes.h"

namespace tidelock::leases {

// What a lane's tasks gave, until it is merged in the log's order: for each task any number of
// changes, and then one reply.
class Outbox {
 public:
  // `write` is given room for `most` bytes, and returns the end of those that it wrote.
  void add_change(std::size_t most, const auto& write) { add(kChange, most, write); }
  void add_reply(ByteView reply) {
    add(0, reply.size(), [&](char* next) { return copy_short(reply, next); });
  }

  // Calls `use` with each of the next task's changes, and returns its reply.
  ByteView take(const auto& use) {
    while (true) {
      Label label = 0;
      std::memcpy(&label, &bytes_[taken_], sizeof label);
      const ByteView item(&bytes_[taken_ + sizeof label], label & ~kChange);
      taken_ += sizeof label + item.size();
      if ((label & kChange) == 0) return item;
      use(item);
    }
  }

  void prefetch() const { prefetch_bytes(bytes_.data(), size_); }
  void clear() { size_ = taken_ = 0; }

 private:
  using Label = std::uint32_t;  // An item's size, and whether it is a change.
  static constexpr Label kChange = 1U << 31;

  void add(Label kind, std::size_t most, const auto& write) {
    const std::size_t needed = size_ + sizeof(Label) + most;
    if (needed > bytes_.size()) bytes_.resize(std::max(needed, 2 * bytes_.size()));
    char* const start = bytes_.data() + size_ + sizeof(Label);
    for (std::size_t at = 0; at <= most / 2; at += kCacheLine)  // The router has read this room.
      prefetch_line_to_write(start, 4 * kCacheLine + at);
    const auto size = static_cast<Label>(write(start) - start);
    const Label label = kind | size;
    std::memcpy(start - sizeof label, &label, sizeof label);
    size_ += sizeof label + size;
  }

  Bytes bytes_;  // Room, of which `size_` is used.
  std::size_t size_ = 0;
  std::size_t taken_ = 0;
};

}  // namespace tidelock::leases
