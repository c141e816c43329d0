#include "leases/claim_table.h"

#include <algorithm>
#include <utility>

#include "leases/snapshot_format.h"
#include "leases/validation.h"
#include "wire/codec.h"

namespace tidelock::leases {
namespace {

auto position_of(Token token, Name& name) {
  return std::ranges::lower_bound(name.occupants, token, {}, &Claim::token);
}

}  // namespace

void save(Bytes& out, const Claim& claim) {
  wire::put(out, RecordKind::kClaim);
  wire::put(out, claim.name->text);
  wire::put<ClaimState>(out, claim);
}

const Claim& ClaimTable::add(Name& name, ClaimState state) {
  const Claim& claim = rows_.add({std::move(state), &name});
  by_token_.insert(claim.token, claim);
  alarms_for(claim).set(claim.alarm, claim.token);
  by_owner_.add(claim.caller.credential);
  if (!claim.granted()) waiters_by_owner_.add(claim.caller.credential);
  if (claim.stage == Stage::kWaiting) {
    if (!name.line) name.line = std::make_unique<Name::Line>();
    name.line->emplace(claim.token, &claim);
  } else {
    name.occupants.insert(position_of(claim.token, name), &claim);
  }
  return claim;
}

void ClaimTable::remove(const Claim& claim) {
  Name& name = *claim.name;
  if (claim.stage == Stage::kWaiting) {
    name.line->erase(claim.token);
    if (name.line->empty()) name.line.reset();
  } else {
    name.occupants.erase(position_of(claim.token, name));
  }
  by_owner_.remove(claim.caller.credential);
  if (!claim.granted()) waiters_by_owner_.remove(claim.caller.credential);
  alarms_for(claim).cancel(claim.alarm, claim.token);
  by_token_.erase(claim.token);
  rows_.remove(claim);
}

void ClaimTable::forget_if_unused(const Name& name) {
  if (name.occupants.empty() && !name.line) names_.erase(name);
}

void ClaimTable::extend(const Claim& claim, LeaseTime deadline) {
  if (deadline > claim.deadline) rows_.edit(claim).deadline = deadline;
}

void ClaimTable::set_alarm(const Claim& claim, LeaseTime alarm) {
  if (alarm == claim.alarm) return;
  alarms_for(claim).cancel(claim.alarm, claim.token);
  rows_.edit(claim).alarm = alarm;
  alarms_for(claim).set(claim.alarm, claim.token);
}

const Claim* ClaimTable::ringing_place(LeaseTime now) const {
  const auto token = place_alarms_.ringing(now);
  return token ? find(*token) : nullptr;
}

const Claim* ClaimTable::ringing_lease(LeaseTime now) const {
  const auto token = lease_alarms_.ringing(now);
  return token ? find(*token) : nullptr;
}

bool ClaimTable::restore(ByteView name, ClaimState state) {
  const bool fits = name.size() <= kMaxName && state.value.size() <= kMaxValue &&
                    state.limit >= kExclusive && state.limit <= kShared &&
                    state.ttl <= kWidestLimits.max_ttl && state.alarm <= state.deadline;
  if (!fits || find(state.token) != nullptr) return false;
  return add(names_.find_or_add(name), std::move(state)).name->occupants.size() <= kShared;
}

Alarms<Token>& ClaimTable::alarms_for(const Claim& claim) {
  return claim.granted() ? lease_alarms_ : place_alarms_;
}

}  // namespace tidelock::leases
