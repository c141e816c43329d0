// How the bytes of one Ethernet frame are shared out.
#pragma once

#include <cstddef>

namespace tidelock::wire {

inline constexpr std::size_t kMaxDatagram = 1452;  // A 1500-byte MTU less IPv6 and UDP headers.
inline constexpr std::size_t kMaxSealOverhead = 64;
inline constexpr std::size_t kMaxMessage = kMaxDatagram - kMaxSealOverhead;

}  // namespace tidelock::wire
