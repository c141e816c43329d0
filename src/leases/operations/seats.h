// How a KeepAlive names leases and waiters: by their seats in a group, one bit for each.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

#include "base/bytes.h"

namespace tidelock::leases {

using Seat = std::uint8_t;
inline constexpr std::size_t kSeats = 256;  // In one group.

// Seat s is bit s % 8 of byte s / 8. Bytes that are missing at the end are zero.
using SeatMask = Bytes;

[[nodiscard]] inline bool has_seat(ByteView mask, Seat seat) {
  return seat / 8U < mask.size() && (static_cast<unsigned char>(mask[seat / 8U]) >> seat % 8U & 1U);
}

inline void add_seat(SeatMask& mask, Seat seat) {
  while (seat / 8U >= mask.size()) mask.push_back(0);
  char& byte = mask[seat / 8U];
  byte = static_cast<char>(static_cast<unsigned char>(byte) | 1U << seat % 8U);
}

[[nodiscard]] inline std::size_t count_seats(ByteView mask) {
  std::size_t count = 0;
  for (const unsigned char byte : mask) count += std::popcount(byte);
  return count;
}

// In rising order. The mask must have no more than kSeats bits.
void for_each_seat(ByteView mask, auto use) {
  for (std::size_t at = 0; at < mask.size(); ++at) {
    for (unsigned bits = static_cast<unsigned char>(mask[at]); bits != 0; bits &= bits - 1) {
      use(static_cast<Seat>(8 * at + std::countr_zero(bits)));
    }
  }
}

}  // namespace tidelock::leases
