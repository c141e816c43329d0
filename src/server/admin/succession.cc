#include "server/admin/succession.h"

#include <algorithm>

#include "base/error.h"
#include "server/date.h"

namespace tidelock::server {

leases::Limits successor_limits(leases::Limits next, const leases::Limits& old,
                                std::uint64_t highest_known, std::uint64_t tokens_above) {
  next.counts_from = std::max(date_now().value, tokens_above);
  highest_known = std::max(highest_known, old.counts_from);
  if (next.counts_from <= highest_known) {
    throw Error(
        "this machine's clock is behind the cluster's, and tokens depend on it; set it. If it is "
        "right, a server's was once ahead: give --tokens-above, with a number above all that "
        "the cluster issued, which is at least {}",
        highest_known);
  }
  // The old cluster may itself have been waiting out an older one. And a cluster may have run with
  // `next` since the backup, and have been lost in its turn.
  next.grants_from = leases::outlasting(std::max({old.max_ttl, old.grants_from, next.max_ttl}));
  return next;
}

Duration age_of(const leases::Limits& successor) {
  return DateTick(lead(date_now(), nopaxos::Date{successor.counts_from}));
}

}  // namespace tidelock::server
