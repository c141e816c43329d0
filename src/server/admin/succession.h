// What keeps fencing tokens and beliefs safe when a cluster continues without some of its saved
// writes: after `restore`, and after `vouch --saved-writes-may-be-lost`. See journal/restore.md.
#pragma once

#include <cstdint>

#include "base/time.h"
#include "leases/limits.h"

namespace tidelock::server {

// Returns `next` with a `counts_from` above all that any earlier cluster has counted, and a
// `grants_from` that outlasts every belief in a lease granted under `old` or under `next` itself.
// `longest_ttl` is zero, or the operator's word that no lease was longer. Throws an Error if this
// machine's clock is behind `highest_known`, a token or a slot that is known to have been used.
[[nodiscard]] leases::Limits successor_limits(leases::Limits next, const leases::Limits& old,
                                              std::uint64_t highest_known,
                                              leases::Millis longest_ttl);

// How long ago successor_limits() chose these limits.
[[nodiscard]] Duration age_of(const leases::Limits& successor);

}  // namespace tidelock::server
