#include "nopaxos/shares.h"

#include <xxhash.h>

namespace tidelock::nopaxos {
namespace {

constexpr int kDeputyShift = 53;  // No client makes that many calls.

}  // namespace

// The highest bid wins. The one that stamps bids less, since it also has the replicas to talk to.
std::uint8_t Shares::home_of(ConnectionId connection) const {
  static_assert(kMaxSequencers * 16 <= 64);
  const std::uint64_t bids = XXH3_64bits(&connection, sizeof connection);
  const auto bid_of = [&](std::uint8_t index) { return (bids >> (16 * index)) & 0xffff; };
  std::uint8_t home = stamping;
  std::uint64_t highest = bid_of(stamping) * 5 / 6;
  for (std::uint8_t index = 0; index < kMaxSequencers; ++index) {
    if (!deputies[index] || bid_of(index) <= highest) continue;
    home = index;
    highest = bid_of(index);
  }
  return home;
}

CallId through(std::uint8_t deputy, CallId call) {
  return {as_sent(call).value | (std::uint64_t{deputy} + 1) << kDeputyShift};
}

std::optional<std::uint8_t> deputy_of(CallId call) {
  const std::uint64_t mark = call.value >> kDeputyShift;
  if (mark == 0 || mark > kMaxSequencers) return std::nullopt;
  return mark - 1;
}

CallId as_sent(CallId call) { return {call.value % (std::uint64_t{1} << kDeputyShift)}; }

}  // namespace tidelock::nopaxos
