// Reads the primitives of the wire format: varints, fixed words and runs of bytes.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>

#include "base/bytes.h"

namespace tidelock::wire {

// Reads untrusted bytes. After the first failure every read returns zero or nothing, so a caller
// checks once, at the end.
class Cursor {
 public:
  explicit Cursor(ByteView bytes) : rest_(bytes) {}

  std::uint64_t varint() {
    if (rest_.empty() || static_cast<unsigned char>(rest_.front()) >= 0x80) return long_varint();
    const auto value = static_cast<unsigned char>(rest_.front());
    rest_.remove_prefix(1);
    return value;
  }

  std::uint64_t fixed() {
    std::uint64_t value = 0;
    const ByteView bytes = take(sizeof value);
    if (!bytes.empty()) std::memcpy(&value, bytes.data(), sizeof value);
    return value;
  }

  ByteView take(std::uint64_t size) {
    if (size > rest_.size()) {
      fail();
      return {};
    }
    const ByteView taken(rest_.data(), size);
    rest_.remove_prefix(size);
    return taken;
  }

  void fail() {
    ok_ = false;
    rest_ = {};
  }

  [[nodiscard]] bool ok() const { return ok_; }
  [[nodiscard]] ByteView rest() const { return rest_; }

 private:
  struct Varint {
    std::uint64_t value = 0;
    std::size_t size = 0;  // Zero if it is malformed.
  };
  // It is static so that a cursor can stay in registers.
  static Varint varint_in(ByteView bytes);

  // Joins the low seven bits of each byte.
  static std::uint64_t without_top_bits(std::uint64_t word) {
    word = (word & 0x007f'007f'007f'007f) | (word & 0x7f00'7f00'7f00'7f00) >> 1;
    word = (word & 0x0000'3fff'0000'3fff) | (word & 0x3fff'0000'3fff'0000) >> 2;
    return (word & 0x0fff'ffff) | (word >> 32) << 28;
  }

  std::uint64_t long_varint() {
    // Up to eight bytes are read with no branch on their number, which is hard to predict.
    if (std::uint64_t word = 0; rest_.size() >= sizeof word) {
      std::memcpy(&word, rest_.data(), sizeof word);
      const std::uint64_t ends = ~word & 0x8080'8080'8080'8080;
      const std::size_t last = std::countr_zero(ends) / 8U;
      if (ends != 0 && rest_[last] != 0) {
        rest_.remove_prefix(last + 1);
        return without_top_bits(word & (ends ^ (ends - 1)));
      }
    }
    const auto [value, size] = varint_in(rest_);
    size == 0 ? fail() : rest_.remove_prefix(size);
    return value;
  }

  ByteView rest_;
  bool ok_ = true;
};

}  // namespace tidelock::wire
