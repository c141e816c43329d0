// The bounds on requests and on the lease machine's tables.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace tidelock::leases {

using Millis = std::chrono::milliseconds;

// These make every request and result fit one datagram.
inline constexpr std::size_t kMaxName = 255;
inline constexpr std::size_t kMaxValue = 256;
inline constexpr std::size_t kMaxReason = 128;       // Of a cordon.
inline constexpr std::size_t kMaxMembers = 16;       // Names in one AcquireAll,
inline constexpr std::size_t kMaxMemberBytes = 700;  // and their total length.
inline constexpr std::size_t kMaxCandidates = 64;    // In one AcquireSome, within the same length.

inline constexpr std::size_t kMaxGang = 16'384;    // Members of one gang.
inline constexpr std::size_t kMaxPartNames = 64;   // Of those in one request or answer,
inline constexpr std::size_t kMaxPartBytes = 800;  // and their packed size in a request.

inline constexpr Millis kMinTtl = 100ms;
inline constexpr Millis kMaxGrace = 30 * 24h;       // For a key that has been rotated out.
inline constexpr std::uint64_t kMaxInFlight = 256;  // One client's unacknowledged writes.

inline constexpr std::size_t kMaxJoins = 48;    // In one KeepAlive, so that it fits a datagram.
inline constexpr std::uint32_t kOwnGroups = 2;  // Of seats. Every client has room for these.
// The service and each principal have room for one more group for so many of the leases that they
// may have. That is half of a group, since seats fall empty.
inline constexpr std::uint32_t kLeasesPerExtraGroup = 128;

// A waiter shows that it is alive by a KeepAlive or a Confirm, at least once a second. After
// kWaiterSilence without one (and up to a second more) the wait queue skips it, but keeps its
// place.
inline constexpr Millis kWaiterSilence = 2s;
inline constexpr Millis kShortestWaitersPause = 200ms;
inline constexpr Millis kLongestWaitersPause = kWaiterSilence / 2;
// About the quickest that a wait queue moves. Those far back ask less, or a long wait queue would
// be a flood.
inline constexpr Millis kTimePerWaiter = 2ms;
// P8's 30 s, and a second for the next Confirm. A missed offer can skip a waiter almost at once.
inline constexpr Millis kSkippedWaiterLasts = 31s;
// A reserved waiter is skipped only after a silence as long as its TTL, or as this.
inline constexpr Millis kLongestReservedSilence = 30s;

// A gang that is not granted yet ends after this long without a request. Skipping it, as a lone
// waiter is skipped, could put two gangs in a different order in two wait queues.
inline constexpr Millis kGangSilence = kWaiterSilence + 1s;

// For how long rivals must be heard before an overdue lease yields. Its principal may have another.
inline constexpr Millis kDefaultRivalTime = 4s;
inline constexpr Millis kLongestRivalTime = 60s;

// Clients of the cluster key beyond Limits::max_clients, so that others cannot lock an operator
// out.
inline constexpr std::uint32_t kOperatorsReserve = 1000;
// Each principal's guests: clients beyond its quota or Limits::max_clients, that have shown a live
// handle. A script's every renewal is a new client, and must not be refused as a newcomer is.
inline constexpr std::uint32_t kHoldersReserve = 1000;
inline constexpr std::uint32_t kSharedGuests = 16 * kHoldersReserve;  // Of all principals.
// From version 2 on, each principal has room for so many, whatever the others have taken.
inline constexpr std::uint32_t kOwnGuests = 16;
inline constexpr std::uint32_t kMaxGuests = kSharedGuests + 1000 * kOwnGuests;
// From version 2 on, a client that takes one of the last places must write this soon to keep it.
inline constexpr Millis kCrowdedIdle = 10s;
// A client whose key is no longer in force has this long to come back with a current one.
inline constexpr Millis kRetiredKeyIdle = 10s;

inline constexpr Millis kReceiptLasts = 5min;  // For the result under an idempotency key.
inline constexpr Millis kMaxKeyLead = 30s;  // How far ahead of a gateway's clock its date may be.

// The extremes of Terms::limit.
inline constexpr std::uint16_t kExclusive = 1;
inline constexpr std::uint16_t kShared = 1000;

// How long to wait until no holder believes in a lease with this TTL. The hundredth is for drift.
constexpr Millis outlasting(Millis ttl) { return ttl + ttl / 100; }
constexpr Millis outlasted_by(Millis wait) { return wait - wait / 101; }  // Its inverse.

inline constexpr std::uint32_t kHighestCountLimit = 100'000'000;  // For each count below.

// These affect results, so every replica must have the same. See logged_limits.h. The values here
// are those of a version 1 cluster whose file names none. Its disks' identity depends on them.
struct Limits {
  Millis max_ttl = 10min;  // And so the wait after an accepted loss.
  Millis max_wait = 24h;
  Millis confirm_within = 500ms;         // How long a waiter's offer lasts.
  Millis client_idle = 5min;             // A client that makes no write for this long is evicted.
  std::uint32_t max_leases = 3'000'000;  // Waiters and tickets count too.
  std::uint32_t max_waiters = 200'000;
  std::uint32_t max_clients = 1'000'000;
  std::uint32_t max_results = 1'000'000;  // Beyond it, each client has only its own reserve.
  // The size of that ResultReserve. Renewals and releases that succeed can add 2 KiB to it.
  std::uint32_t result_reserve_bytes = 2048;
  std::uint32_t max_changes = 250'000;  // Kept for watchers; older ones are forgotten.

  // For a cluster that follows another. Its predecessor's tokens, client ids and
  // revisions are all below the first; its holders may believe until the second, in lease time.
  std::uint64_t counts_from = 0;
  Millis grants_from{};

  friend bool operator==(const Limits&, const Limits&) = default;
};

// A new cluster's defaults: room for a million clients with ten million leases and 250,000 waiters,
// and for their successors too if all restart at once. Only what is in use takes memory.
inline constexpr Limits kNewClusterLimits{.max_leases = 25'000'000,
                                          .max_waiters = 1'000'000,
                                          .max_clients = 3'000'000,
                                          .max_results = 6'000'000,
                                          .max_changes = 2'000'000};

// What the lease machine remembers of limits that have been replaced. Lowering one ends nothing.
struct PastLimits {
  std::uint32_t max_leases = 0;  // The highest of each, since the tables may still be that large.
  std::uint32_t max_clients = 0;
  std::uint32_t max_results = 0;
  Millis client_idle{};           // The longest that a client may have been promised,
  std::uint64_t last_client = 0;  // if its id is at most this.
  bool history_was_full = false;  // So changes may have been forgotten, though there is room now.

  // The limits of cluster version 1, and the highest id of a client that registered under them.
  Millis version_1_max_ttl{};
  Millis version_1_max_wait{};
  std::uint64_t last_version_1_client = 0;
};

}  // namespace tidelock::leases
