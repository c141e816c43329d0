// The primitives of the wire format: varints, fixed words and runs of bytes.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/bytes.h"

namespace tidelock::wire {

void put_varint(Bytes& out, std::uint64_t value);  // LEB128.
void put_fixed(Bytes& out, std::uint64_t value);   // Eight bytes, little-endian.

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
  std::uint64_t fixed();
  ByteView take(std::uint64_t size);
  void fail();

  [[nodiscard]] bool ok() const { return ok_; }
  [[nodiscard]] ByteView rest() const { return rest_; }

 private:
  std::uint64_t long_varint();

  ByteView rest_;
  bool ok_ = true;
};

}  // namespace tidelock::wire
