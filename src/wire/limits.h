// How long datagrams and messages may be. See journal/small-mtus.md.
#pragma once

#include <cstddef>

namespace tidelock::wire {

inline constexpr std::size_t kMaxSealOverhead = 64;
inline constexpr std::size_t kIpv6AndUdpHeaders = 48;

// What a sender fills a message to, with its envelope. Its datagram then passes every path whose
// MTU is 1,280 or more.
inline constexpr std::size_t kFullDatagram = 1280 - kIpv6AndUdpHeaders;
inline constexpr std::size_t kFullMessage = kFullDatagram - kMaxSealOverhead;

// What a receiver takes. Only a message with one large item is longer than a full one. It leaves in
// two datagrams (seal/pieces.h), or in one to releases up to 0.4.0.
inline constexpr std::size_t kMaxDatagram = 1452;
inline constexpr std::size_t kMaxMessage = kMaxDatagram - kMaxSealOverhead;

}  // namespace tidelock::wire
