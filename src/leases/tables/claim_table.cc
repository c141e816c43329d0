#include "leases/tables/claim_table.h"

#include <algorithm>
#include <utility>

#include "leases/containers/snapshot_format.h"
#include "leases/validation.h"
#include "wire/codec.h"

namespace tidelock::leases {
namespace {

auto position_of(Token token, Name& name) {
  return std::ranges::lower_bound(name.occupants, token, {}, &Claim::token);
}

}  // namespace

void save(Bytes& out, Position position, const Claim& claim) {
  wire::Pen pen(out);
  wire::put(pen, RecordKind::kClaim);
  wire::put(pen, position);
  wire::put(pen, claim.name->text);
  wire::put<ClaimState>(pen, claim);
}

void prefetch_to_save(const Claim& claim) {
  prefetch_line(claim.name);
  prefetch_line(claim.value.data());
}

const Claim& ClaimTable::add(Name& name, ClaimState state) {
  return index(rows_.add({std::move(state), &name}));
}

const Claim& ClaimTable::index(const Claim& claim) {
  Name& name = *claim.name;
  by_token_.insert(claim);
  if (claim.granted()) expiries_.note(Table<Claim>::position_of(claim), claim.deadline);
  if (!claim.granted()) alarms_.emplace(std::pair(claim.alarm, claim.token), &claim);
  by_owner_.add(claim.caller.credential);
  if (!claim.granted()) waiters_by_owner_.add(claim.caller.credential);
  if (claim.stage == Stage::kWaiting) {
    if (!name.line) name.line = std::make_unique<Name::Line>();
    name.line->emplace(claim.token, &claim);
    waiting_.insert(claim);
  } else {
    name.occupants.insert(position_of(claim.token, name), &claim);
  }
  return claim;
}

void ClaimTable::remove(const Claim& claim) {
  Name& name = *claim.name;
  if (claim.stage == Stage::kWaiting) {
    waiting_.erase(claim);
    name.line->erase(claim.token);
    if (name.line->empty()) name.line.reset();
  } else {
    name.occupants.erase(position_of(claim.token, name));
  }
  by_owner_.remove(claim.caller.credential);
  if (!claim.granted()) waiters_by_owner_.remove(claim.caller.credential);
  if (!claim.granted()) alarms_.erase({claim.alarm, claim.token});
  by_token_.erase(claim);
  rows_.remove(claim);
}

void ClaimTable::forget_if_unused(Name& name) {
  if (name.occupants.empty() && !name.line) names_.erase(name);
}

void ClaimTable::extend(const Claim& claim, LeaseTime deadline) {
  if (deadline > claim.deadline) rows_.edit(claim).deadline = deadline;
}

void ClaimTable::set_alarm(const Claim& place, LeaseTime alarm) {
  if (alarm == place.alarm) return;
  alarms_.erase({place.alarm, place.token});
  rows_.edit(place).alarm = alarm;
  alarms_.emplace(std::pair(place.alarm, place.token), &place);
}

const Claim* ClaimTable::ringing(LeaseTime now) const {
  const Claim* first = alarms_.empty() ? nullptr : alarms_.begin()->second;
  return first != nullptr && first->alarm <= now ? first : nullptr;
}

const Claim* ClaimTable::first_expired(LeaseTime now) {
  const std::optional position = expiries_.first_due(now, [this](Position at) {
    const Claim* claim = rows_.at(at);
    return claim != nullptr && claim->granted() ? claim->deadline : LeaseTime::max();
  });
  return position ? rows_.at(*position) : nullptr;
}

bool ClaimTable::restore(Position position, ByteView name, ClaimState state) {
  const bool fits = name.size() <= kMaxName && state.value.size() <= kMaxValue &&
                    state.limit >= kExclusive && state.limit <= kShared &&
                    state.ttl <= kWidestLimits.max_ttl && state.alarm <= state.deadline;
  if (!fits || find(state.token) != nullptr) return false;
  Name& named = names_.find_or_add(name);
  if (state.stage == Stage::kWaiting && find_waiter(named, state.client) != nullptr) return false;
  const Claim* claim = rows_.restore(position, {std::move(state), &named});
  return claim != nullptr && index(*claim).name->occupants.size() <= kShared;
}

}  // namespace tidelock::leases
