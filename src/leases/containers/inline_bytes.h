#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <utility>

#include "base/bytes.h"
#include "base/prefetch.h"
#include "base/short_bytes.h"
#include "leases/containers/pool.h"
#include "leases/containers/prefetch_burst.h"
#include "wire/nib.h"

namespace tidelock::leases {

// Bytes in a row. They take kSize bytes there, and a block of the pool if they do not fit in fewer.
template <std::size_t kSize>
class InlineBytes {
 public:
  InlineBytes() = default;
  InlineBytes(ByteView bytes) { fill(bytes); }
  InlineBytes(const Bytes& bytes) { fill(bytes); }
  InlineBytes(const InlineBytes& other) { fill(other); }
  InlineBytes(InlineBytes&& other) noexcept
      : here_(other.here_), tag_(std::exchange(other.tag_, 0)) {}
  ~InlineBytes() { release(); }

  InlineBytes& operator=(InlineBytes other) noexcept {
    release();
    here_ = other.here_;
    tag_ = std::exchange(other.tag_, 0);
    return *this;
  }
  // `bytes` must not be a part of this.
  void assign(ByteView bytes) {
    release();
    fill(bytes);
  }
  void clear() { release(); }

  [[nodiscard]] ByteView view() const {
    if (tag_ != kElsewhere) return {here_.data(), tag_};
    const Block block = elsewhere();
    return {block.data, block.size};
  }
  operator ByteView() const { return view(); }
  [[nodiscard]] std::size_t size() const { return view().size(); }
  [[nodiscard]] bool empty() const { return tag_ == 0; }

  void prefetch() const {
    if (tag_ != kElsewhere) return;
    const Block block = elsewhere();
    for (std::size_t at = 0; at < block.size; at += kCacheLine) prefetch_line(block.data + at);
  }
  void prefetch(PrefetchBurst& burst) const {
    if (tag_ != kElsewhere) return;
    const Block block = elsewhere();
    for (std::size_t at = 0; at < block.size; at += kCacheLine) burst.add_line(block.data + at);
  }

  // On the wire they are like Bytes.
  friend void put(wire::Pen& out, const InlineBytes& bytes) { wire::put(out, bytes.view()); }
  friend void put(wire::Nib& out, const InlineBytes& bytes) { wire::put(out, bytes.view()); }
  friend void get(wire::Cursor& in, InlineBytes& bytes) { bytes.assign(in.take(in.varint())); }

 private:
  struct [[gnu::packed]] Block {
    char* data;
    std::uint32_t size;
  };
  static constexpr std::uint8_t kElsewhere = 0xff;
  static_assert(kSize > sizeof(Block) && kSize <= kElsewhere);

  [[nodiscard]] Block elsewhere() const {
    Block block{};
    std::memcpy(&block, here_.data(), sizeof block);
    return block;
  }

  void fill(ByteView bytes) {
    char* data = here_.data();
    if (bytes.size() < kSize) {
      tag_ = static_cast<std::uint8_t>(bytes.size());
    } else {
      data = static_cast<char*>(pool_allocate(bytes.size()));
      const Block block{data, static_cast<std::uint32_t>(bytes.size())};
      std::memcpy(here_.data(), &block, sizeof block);
      tag_ = kElsewhere;
    }
    copy_short(bytes, data);
  }

  void release() {
    if (std::exchange(tag_, 0) == kElsewhere) pool_free(elsewhere().data, elsewhere().size);
  }

  std::array<char, kSize - 1> here_{};
  std::uint8_t tag_ = 0;  // How many bytes are here, or kElsewhere.
};

}  // namespace tidelock::leases
