#include "wire/cursor.h"

namespace tidelock::wire {

Cursor::Varint Cursor::varint_in(ByteView bytes) {
  constexpr std::size_t kLongest = 10;
  std::uint64_t value = 0;
#pragma GCC unroll 10
  for (std::size_t i = 0; i < kLongest; ++i) {
    if (i == bytes.size()) break;
    const std::uint64_t byte = static_cast<unsigned char>(bytes[i]);
    value |= (byte & 0x7f) << (7 * i);
    if (byte >= 0x80) continue;
    const bool padded = i > 0 && byte == 0;
    const bool overflows = i == kLongest - 1 && byte > 1;
    if (padded || overflows) break;
    return {value, i + 1};
  }
  return {};
}

}  // namespace tidelock::wire
