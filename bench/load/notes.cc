#include "bench/load/notes.h"

#include <xxhash.h>

#include <algorithm>

#include "base/overloaded.h"
#include "client/keep_alives.h"

namespace tidelock::bench {
namespace {

std::uint32_t hash_of(ByteView value) { return XXH32(value.data(), value.size(), 0); }

Outcome outcome_of_failure(const leases::Failed& failed) {
  using Reason = leases::Failed::Reason;
  if (failed.reason == Reason::kGone) return Outcome::kGone;
  return failed.reason <= Reason::kFull ? Outcome::kNotExecuted : Outcome::kUnknown;
}

}  // namespace

Operation with_terms(Operation operation, Kind kind, const leases::Terms& terms) {
  operation.kind = kind;
  operation.ttl = ShortMillis(terms.ttl.count());
  operation.limit = terms.limit;
  operation.value = hash_of(terms.value);
  return operation;
}

void note_sighting(Operation& operation, const leases::Lease& lease) {
  operation.seen = {.waiters = lease.waiter_count,
                    .holders = static_cast<std::uint16_t>(lease.holder_count)};
  if (lease.holders.empty()) return;
  operation.token = lease.holders.front().token;
  operation.seen.value = hash_of(lease.holders.front().value);
  operation.seen.limit = lease.holders.front().limit;
}

Outcome outcome_of(const leases::Result& result) {
  using enum Outcome;
  return std::visit(
      Overloaded{[](const leases::Granted&) { return kGranted; },
                 [](const leases::GrantedAll&) { return kGranted; },
                 [](const leases::Queued&) { return kQueued; },
                 [](const leases::Busy&) { return kBusy; },
                 [](const leases::Renewed&) { return kRenewed; },
                 [](const leases::Released&) { return kReleased; },
                 [](const leases::Lease&) { return kRead; },
                 [](const leases::NotExecuted&) { return kNotExecuted; },
                 [](const leases::Failed& failed) { return outcome_of_failure(failed); },
                 [](const auto&) { return kUnknown; }},
      result);
}

Operation unsent_renewal(const Operation& grant, Token lease, Instant began) {
  return {.began = began,
          .sent = began,
          .answered = began,
          .token = lease,
          .client = grant.client,
          .name = grant.name,
          .ttl = grant.ttl,
          .kind = Kind::kRenew,
          .outcome = Outcome::kNotExecuted};
}

bool OwnPace::counts(bool in_keep_alive, Duration ttl, Instant due, Instant now) {
  if (due_ == Instant{}) due_ = due;
  if (in_keep_alive && now < due_) return false;
  const Duration step = client::renewal_step(ttl);
  due_ = std::clamp(due_ + 2 * step, now + step, now + 2 * step);
  return true;
}

}  // namespace tidelock::bench
