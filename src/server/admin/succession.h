// What keeps fencing tokens and beliefs safe when a cluster continues without some of its saved
// writes: after `restore`, and after `accept-loss`. See journal/restore.md.
#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"
#include "leases/limits.h"
#include "server/date.h"

namespace tidelock::server {

// Returns `next` with a `counts_from` above all that any earlier cluster has counted, and a
// `grants_from` that outlasts every belief in a lease granted under `old` or under `next` itself.
// It is `date`, unless the operator gives a higher `tokens_above`. Throws an Error if it would
// not be above `highest_known`, a token, a slot or a date that is known to have been used.
[[nodiscard]] leases::Limits successor_limits(leases::Limits next, const leases::Limits& old,
                                              std::uint64_t highest_known,
                                              std::uint64_t tokens_above = 0,
                                              nopaxos::Date date = date_now());

// The median of the replicas' dates, which their later views use too. Throws an Error unless this
// machine's date is within a minute of more than half of them.
[[nodiscard]] nopaxos::Date agreed_date(std::vector<nopaxos::Date> dates);

// How long ago successor_limits() chose these limits.
[[nodiscard]] Duration age_of(const leases::Limits& successor);

}  // namespace tidelock::server
