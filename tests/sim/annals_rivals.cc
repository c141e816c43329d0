// The part of Annals that knows which overdue leases may have yielded. No result shows that moment,
// so this bounds it: not before the deadline, nor before rivals have been asking for their time.
#include "base/overloaded.h"
#include "leases/admission/gang_names.h"
#include "leases/lease_clock.h"
#include "sim/annals.h"

namespace tidelock::sim {

using namespace leases;

bool Annals::may_have_ended(const Stake& stake) const {
  if (stake.deadline > now_) return false;
  return stake.deadline <= horizon_ || stake.revoked ||
         (stake.asked_since && now_ + 1ms > *stake.asked_since + least_rival_time_);
}

void Annals::note_rivals(const Operation& operation) {
  if (std::holds_alternative<Administer>(operation)) least_rival_time_ = {};  // It may be set.
  if (horizon_ == now_) return;
  const Overloaded note{
      [&](const Acquire& ask) { note_rival(ask.name); },
      [&](const Preempt& ask) { note_rival(ask.acquire.name); },
      [&](const AcquireAll& ask) {
        for (const auto& member : ask.members) note_rival(member.name);
      },
      [&](const AcquireSome& ask) {
        for (const Bytes& name : ask.candidates.names) note_rival(name);
      },
      [&](const Confirm& ask) {
        if (waiters_.contains(ask.waiter.token)) note_rival(waiters_.at(ask.waiter.token).name);
      },
      [&](const GangStep& ask) {
        if (const auto* add = std::get_if<GangStep::Add>(&ask.step)) {
          const std::vector names = unpack_names(add->names).value_or(std::vector<Bytes>{});
          for (const Bytes& name : names) note_rival(name);
        } else if (const auto gang = gangs_.find(ask.lease.token); gang != gangs_.end()) {
          for (const auto& [name, write] : gang->second.joined) note_rival(name);
        }
      },
      [](const auto&) {}};
  std::visit(note, operation);
}

void Annals::note_rival(const Bytes& name) {
  if (horizon_ == now_) return;
  const auto ask_for = [&](Token token) {
    const auto found = stakes_.find(token);
    if (found == stakes_.end() || now_ < found->second.deadline - kRenewalLead) return;
    found->second.asked_since = found->second.asked_since.value_or(now_);
  };
  if (const auto holders = by_name_.find(name); holders != by_name_.end())
    std::ranges::for_each(holders->second, ask_for);
  for (const auto& [lease, gang] : gangs_) {
    if (gang.granted && gang.joined.contains(name)) ask_for(lease);
  }
}

}  // namespace tidelock::sim
