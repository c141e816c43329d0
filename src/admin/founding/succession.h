// What keeps fencing tokens and local validity safe when a cluster continues without some of its
// committed writes: after `restore`, and after `accept-loss`. See journal/restore.md.
#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"
#include "leases/limits.h"
#include "server/date.h"

namespace tidelock::server {

// Throws an Error if `tokens_above` would put the tokens ahead of the date, unless `highest_known`
// is there already. It is the rule for `init`, `restore` and `accept-loss`.
void require_behind_date(std::uint64_t tokens_above, std::uint64_t highest_known = 0,
                         nopaxos::Date date = date_now());

// Returns `next` with a `counts_from` above all that any earlier cluster has counted, and a
// `grants_from` that in practice only `shorten-wait` ends (journal/the-longest-ttl.md). The first
// is `date`, or a higher `tokens_above` that require_behind_date() allows. Throws an Error if it
// would not be above `highest_known`, a token, a slot or a date that is known to have been used.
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
