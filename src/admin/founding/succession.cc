#include "admin/founding/succession.h"

#include <algorithm>

#include "base/error.h"
#include "leases/admission/validation.h"
#include "nopaxos/lapse.h"

namespace tidelock::server {

void require_behind_date(std::uint64_t tokens_above, std::uint64_t highest_known,
                         nopaxos::Date date) {
  if (tokens_above <= date.value || highest_known >= date.value) return;
  throw Error(
      "--tokens-above must be less than the date in 100 ns since 2025, which is {}: tokens move "
      "up to the date so that none is issued twice, which fails once they are ahead of it",
      date.value);
}

leases::Limits successor_limits(leases::Limits next, const leases::Limits& old,
                                std::uint64_t highest_known, std::uint64_t tokens_above,
                                nopaxos::Date date) {
  next.counts_from = std::max(date.value, tokens_above);
  highest_known = std::max(highest_known, old.counts_from);
  require_behind_date(tokens_above, highest_known, date);
  if (next.counts_from <= highest_known) {
    throw Error(
        "this machine's clock is behind the cluster's, and tokens depend on it; set it. If it is "
        "right, a server's was once ahead: give --tokens-above, with a number above all that "
        "the cluster issued and all that you gave before, which is at least {}",
        highest_known);
  }
  // Whatever a recovery can read may be older than a raise of max_ttl, in this cluster or in one
  // that was restored from its backups. So it waits out the longest that any cluster allows.
  next.grants_from = leases::outlasting(leases::kWidestLimits.max_ttl);
  return next;
}

nopaxos::Date agreed_date(std::vector<nopaxos::Date> dates) {
  std::ranges::sort(dates);
  const nopaxos::Date own = date_now();
  const std::size_t agreeing = std::ranges::count_if(dates, [&](nopaxos::Date date) {
    return DateTick(lead(own, date) + lead(date, own)) < 1min;
  });
  // Two have no median. The higher may be ahead only by what the wait for grants makes up for.
  if (dates.size() == 2 && agreeing == 2 &&
      DateTick(lead(dates[1], dates[0])) >= nopaxos::kSessionLapsesAfter) {
    throw Error(
        "the two replicas that answer have different dates; tokens depend on the date, so set the "
        "clocks");
  }
  if (2 * agreeing > dates.size()) return dates[dates.size() / 2];
  throw Error(
      "only {} of the {} replicas that answer have this machine's date, to within a minute; tokens "
      "depend on it, so set the clocks",
      agreeing, dates.size());
}

Duration age_of(const leases::Limits& successor) {
  return DateTick(lead(date_now(), nopaxos::Date{successor.counts_from}));
}

}  // namespace tidelock::server
