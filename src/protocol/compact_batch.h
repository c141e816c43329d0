// The encoding of a batch from cluster version 4 on. See journal/cluster-version-4.md.
//
//   batch    kMark, BatchHeader, the date or zero, and any number of items
//   item     a head byte, the caller and the call, and then the body in the head's Form
//
// A batch refers only to its own earlier items, since any other slot may become a no-op.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

#include "base/bytes.h"
#include "protocol/batch.h"

namespace tidelock::nopaxos::compact {

// A plain batch begins with a varint, and no varint has a zero after its first byte. The seven low
// bits of the first byte are for flags, and six are free.
inline constexpr ByteView kMark{"\x80\x00", 2};
inline constexpr ByteView kMarkInDoubt{"\x81\x00", 2};  // See sequencer/lease_time/doubt.h.

// A plain batch has room for about as many of the shortest, so no slot takes longer to execute.
inline constexpr std::size_t kMaxRequests = 64;

// The low bits of a head. Zero introduces a caller: its connection, its credential as a step from
// the last one introduced, and the call. N stands for the Nth caller that was introduced, and the
// call is a step from that caller's last one.
inline constexpr unsigned kCallerBits = 0x1f;

// A renewal or a release is its client and its token as steps from the last ones, its number and
// its secret. Any other body is left whole, so that it is executed from where it lies.
enum Form : std::uint8_t { kWhole = 0, kRenewal = 0x20, kRelease = 0x40 };
inline constexpr unsigned kFormBits = 0x60;
// The write does not acknowledge exactly those before it, so what it acknowledges comes too.
inline constexpr unsigned kOverlaps = 0x80;

// The lease machine's tags for those two writes. A body that merely looks like one comes back whole
// too, so only the size of a batch depends on them.
inline constexpr std::uint64_t kWriteTag = 0;
inline constexpr std::uint64_t kRenewTag = 0;
inline constexpr std::uint64_t kReleaseTag = 4;

// The last of each number that the items have had.
struct Last {
  std::uint64_t credential = 0;
  std::uint64_t client = 0;
  std::uint64_t token = 0;
};

// A step is small if the numbers are close, whichever is the higher.
constexpr std::uint64_t step_between(std::uint64_t from, std::uint64_t to) {
  return std::rotl(to - from, 1) ^ (-((to - from) >> 63) << 1);
}
constexpr std::uint64_t after_step(std::uint64_t from, std::uint64_t step) {
  return from + (step >> 1 ^ -(step & 1));
}

// A call's low byte is its frontend, which seldom changes. So steps are taken with that byte on
// top.
constexpr std::uint64_t turned(CallId call) { return std::rotr(call.value, 8); }
constexpr CallId turned_back(std::uint64_t call) { return {std::rotl(call, 8)}; }

}  // namespace tidelock::nopaxos::compact
