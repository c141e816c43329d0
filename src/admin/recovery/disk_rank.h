// Which disk is the furthest ahead, for `accept-loss` and `backup`. Every replica that is named
// here must have answered.
#pragma once

#include <cstdint>
#include <tuple>

#include "admin/cluster_status.h"

namespace tidelock::server {

// The committed writes that the replica can put in a snapshot. A first snapshot that awaits its
// first view counts as the log that it was made from, if it names that.
[[nodiscard]] nopaxos::Extent extent_of(const ReplicaReport& replica);

// The greatest is the best: one with data, of the history that served last, and the furthest in it.
using DiskRank = std::tuple<bool, bool, nopaxos::Slot, nopaxos::Slot, nopaxos::Slot>;
[[nodiscard]] DiskRank rank_of_disk(const ClusterStatus& status, std::uint8_t replica);

// Whether that replica has a first snapshot, and another history has served since it was made.
[[nodiscard]] bool was_given_up(const ClusterStatus& status, std::uint8_t replica);

// Whether `source` is known to have all of the other's committed writes, but for any whose loss an
// operator has accepted before.
[[nodiscard]] bool supersedes(const ClusterStatus& status, std::uint8_t source, std::uint8_t other);

}  // namespace tidelock::server
