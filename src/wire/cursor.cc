#include "wire/cursor.h"

#include <array>
#include <bit>
#include <cstring>

namespace tidelock::wire {

static_assert(std::endian::native == std::endian::little);

void put_varint(Bytes& out, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) out.push_back(static_cast<char>(value | 0x80));
  out.push_back(static_cast<char>(value));
}

void put_fixed(Bytes& out, std::uint64_t value) {
  const auto bytes = std::bit_cast<std::array<char, sizeof value>>(value);
  out.append(bytes.data(), bytes.size());
}

std::uint64_t Cursor::long_varint() {
  constexpr std::size_t kLongest = 10;
  std::uint64_t value = 0;
  const ByteView bytes = rest_.substr(0, kLongest);
  for (std::size_t i = 0; i < bytes.size(); ++i) {
    const std::uint64_t byte = static_cast<unsigned char>(bytes[i]);
    value |= (byte & 0x7f) << (7 * i);
    if (byte >= 0x80) continue;
    const bool padded = i > 0 && byte == 0;
    const bool overflows = i == kLongest - 1 && byte > 1;
    if (padded || overflows) break;
    rest_.remove_prefix(i + 1);
    return value;
  }
  fail();
  return 0;
}

std::uint64_t Cursor::fixed() {
  std::uint64_t value = 0;
  const ByteView bytes = take(sizeof value);
  if (ok_) std::memcpy(&value, bytes.data(), sizeof value);
  return value;
}

ByteView Cursor::take(std::uint64_t size) {
  if (size > rest_.size()) {
    fail();
    return {};
  }
  const ByteView taken = rest_.substr(0, size);
  rest_.remove_prefix(size);
  return taken;
}

void Cursor::fail() {
  ok_ = false;
  rest_ = {};
}

}  // namespace tidelock::wire
