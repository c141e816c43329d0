#include "leases/machine/lanes.h"

namespace tidelock::leases {
namespace {

// Two thirds of the date's rate. The rest is for the tokens that are issued without these.
constexpr Duration kSpareTokenBeat = 150ns;

}  // namespace

void Lanes::spread(Token after, Revision revision) {
  tables_.spread(after);
  home().changes.count_from(revision);
  for (LaneNumber side = 1; side < kLanes; ++side) {
    lanes_[side] = std::make_unique<Lane>(side, tables_, commons_);
    lanes_[side]->now = home().now;
  }
}

Token Lanes::reserve_token(LaneNumber side) {
  const Token newest = home().registrar.revision();
  const Token token = ClaimTables::next_token(side, newest);
  spare_tokens_ -= static_cast<std::int64_t>(lead(token, newest));
  home().count_tokens_from(token);
  return token;
}

void Lanes::give_back_unused(LaneNumber side, Token before) {
  const Token reserved = home().registrar.revision();
  if (lanes_[side]->registrar.revision() == reserved) return;
  spare_tokens_ += static_cast<std::int64_t>(lead(reserved, before));
  home().count_tokens_from(before);
}

void Lanes::earn_tokens(const Stride& stride) {
  spare_tokens_ += static_cast<std::int64_t>(stride.beats(kSpareTokenBeat));
}

bool Lanes::surely_admit(LaneNumber lane, PrincipalId owner, const Quota& quota, bool may_wait,
                         std::size_t claims) {
  if (owner >= by_owner_.size() || !by_owner_[owner]) return false;
  Ceiling& own = *by_owner_[owner];
  Holdings most = home().claims.holdings_of(owner);
  most += {of_all_.leases, of_all_.waiters, own.leases, own.waiters, of_all_.leases};
  const Limits& limits = commons_.limits;
  if (most.rows + claims > limits.max_leases || most.leases + claims > quota.leases) return false;
  if (may_wait && (most.all_waiters >= limits.max_waiters || most.waiters >= quota.waiters))
    return false;
  if (lane == kHomeLane) return true;
  for (Ceiling* ceiling : {&of_all_, &own}) {
    ceiling->leases += claims;
    ceiling->waiters += may_wait ? 1 : 0;
  }
  return true;
}

Holdings Lanes::holdings_beside(LaneNumber lane, PrincipalId owner) const {
  Holdings sum;
  for (LaneNumber other = 0; other < tables_.count(); ++other) {
    if (other != lane) sum += lanes_[other]->claims.holdings_of(owner);
  }
  return sum;
}

void Lanes::recount(PrincipalId owner) {
  const Holdings sides = holdings_beside(kHomeLane, owner);
  if (owner >= by_owner_.size()) by_owner_.resize(owner + 1);
  of_all_ = {sides.all_leases, sides.all_waiters};
  by_owner_[owner] = {sides.leases, sides.waiters};
}

}  // namespace tidelock::leases
