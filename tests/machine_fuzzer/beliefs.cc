#include "beliefs.h"

#include <algorithm>

namespace tidelock::leases::fuzzer {

using enum Stake::Kind;

void Beliefs::take(const Ask& ask, const Result& result, LeaseTime now) {
  if (now != std::exchange(now_, now))
    std::erase_if(beliefs_, [&](const auto& entry) { return entry.second.until <= now; });
  std::visit([&](const auto& answer) { on(ask, answer); }, result);
}

void Beliefs::on(const Ask& ask, const Granted& granted) {
  note_token(granted.token);
  if (ask.stake == nullptr) {
    return add(ask, {ask.names[0], {granted.token, ask.secrets[0]}, kLease, {}, granted.ttl});
  }
  const Secret secret = ask.stake->kind == kWaiter ? ask.stake->handle.secret : ask.secrets[0];
  succeed(ask, kLease, {granted.token, secret}, granted.ttl);
}

void Beliefs::on(const Ask& ask, const GrantedAll& granted) {
  std::size_t won = 0;
  for (std::size_t i = 0; i < granted.tokens.size(); ++i) {
    if (granted.tokens[i] == Token{}) continue;
    note_token(granted.tokens[i]);
    add(ask, {ask.names[i], {granted.tokens[i], ask.secrets.at(won++)}, kLease, {}, granted.ttl});
  }
  require(won == ask.secrets.size(), "several names are granted all or none");
}

void Beliefs::on(const Ask& ask, const Queued& queued) {
  if (ask.stake != nullptr) return;
  note_token(queued.waiter);
  add(ask, {ask.names[0], {queued.waiter, ask.secrets[0]}, kWaiter, {}, ask.terms.ttl});
}

void Beliefs::on(const Ask& ask, const KeptAlive& alive) {
  for (std::size_t seat = 0; seat < ask.seats.size(); ++seat) {
    const StakePtr& stake = ask.seats[seat];
    if (stake->kind == kLease && has_seat(alive.kept, static_cast<Seat>(seat)))
      believe(stake, stake->ttl);
  }
}

void Beliefs::on(const Ask& ask, const Transferred& transferred) {
  note_token(transferred.ticket);
  end(*ask.stake);
  succeed(ask, kTicket, {transferred.ticket, ask.secrets[0]}, ask.stake->ttl);
}

void Beliefs::on(const Ask& ask, const Adopted& adopted) {
  if (adopted.token != ask.stake->handle.token) note_token(adopted.token);
  succeed(ask, kLease, {adopted.token, ask.secrets[0]}, adopted.ttl);
}

// The old holder goes on believing.
void Beliefs::on(const Ask& ask, const AdoptionPending& pending) {
  if (pending.ticket == ask.stake->handle.token) return;
  note_token(pending.ticket);
  succeed(ask, kAdoption, {pending.ticket, ask.secrets[0]}, pending.ttl);
}

void Beliefs::on(const Ask& ask, const GangState& state) {
  using enum Stake::Gang;
  Stake& lease = *ask.stake;
  if (std::get<GangStep>(ask.operation).digest != lease.plan.digest) return;
  if (state.stage == GangStage::kGranting || state.stage == GangStage::kHeld) {
    lease.gang = kGranted;
    if (is_believed(lease)) require_room(lease);
    return;
  }
  require(lease.gang != kGranted, "a gang lasts as long as its lease, {}", lease.name);
  if (state.stage == GangStage::kEnded) lease.gang = kEnded;
}

void Beliefs::on(const Ask& ask, const Busy& busy) {
  if (ask.stake != nullptr) {  // A gang's refusal comes after its places have gone.
    ask.stake->gang = Stake::Gang::kEnded;
    return;
  }
  require(busy.lease.holder_count + busy.lease.waiter_count > 0,
          "a name that is busy has a holder or a waiter, {}", busy.lease.name);
}

void Beliefs::on(const Ask& ask, const Failed& failed) {
  require(failed.message.find("too large") == Bytes::npos, "every answer fits a datagram");
  if (failed.reason != Failed::Reason::kGone || ask.stake == nullptr) return;
  Stake& stake = *ask.stake;
  if (std::holds_alternative<GangStep>(ask.operation)) {
    if (stake.gang != Stake::Gang::kGranted) stake.gang = Stake::Gang::kEnded;
    return;
  }
  require(stake.has_ended || !is_believed(stake), "no lease ends early, {}", stake.name);
  if (stake.kind != kLease) stake.has_ended = true;
}

void Beliefs::on(const Ask& ask, const Validity& validity) {
  require(validity.current || ask.stake->has_ended || !is_believed(*ask.stake),
          "a token is current while it is believed, {}", ask.stake->name);
}

void Beliefs::note_token(Token token) {
  require(token > std::exchange(last_token_, token), "tokens rise");
}

void Beliefs::add(const Ask& ask, Stake stake) {
  stake.runner = ask.runner;
  if (ask.stake == nullptr) stake.limit = ask.terms.limit;
  const auto added = std::make_shared<Stake>(std::move(stake));
  fleet_.add(added);
  if (added->kind == kLease) believe(added, added->ttl);
}

// The new stake takes the place of the one that was used, and its gang if that is granted.
void Beliefs::succeed(const Ask& ask, Stake::Kind kind, Handle handle, Millis ttl) {
  Stake& old = *ask.stake;
  Stake next = old.gang == Stake::Gang::kGranted ? old : Stake{old.name};
  next.handle = handle;
  next.kind = kind;
  next.ttl = ttl;
  next.limit = old.limit;
  next.has_ended = false;
  old.has_ended = true;
  add(ask, std::move(next));
}

void Beliefs::believe(const StakePtr& lease, Millis ttl) {
  require(!lease->has_ended, "a lease that has ended is not renewed, {}", lease->name);
  Belief& belief = beliefs_[lease->handle.token];
  belief = {lease, std::max(belief.until, now_ + ttl)};
  require_room(*lease);
}

void Beliefs::end(Stake& stake) {
  beliefs_.erase(stake.handle.token);
  stake.has_ended = true;
}

void Beliefs::require_room(const Stake& lease) const {
  const auto has_member = [](const Stake& stake, const Bytes& name) {
    return stake.gang == Stake::Gang::kGranted && std::ranges::binary_search(stake.members, name);
  };
  std::size_t holders = 1;
  std::uint16_t limit = lease.limit;
  for (const auto& [token, belief] : beliefs_) {
    const Stake& other = *belief.lease;
    if (token == lease.handle.token) continue;
    const auto is_shared = [&](const Bytes& name) { return has_member(other, name); };
    require(
        !has_member(other, lease.name) && !has_member(lease, other.name) &&
            (lease.gang != Stake::Gang::kGranted || std::ranges::none_of(lease.members, is_shared)),
        "a gang's member has one holder: {} and {}", lease.name, other.name);
    if (other.name != lease.name) continue;
    ++holders;
    limit = std::min(limit, other.limit);
  }
  require(holders <= limit, "a name has no more believers than their limits, {}", lease.name);
}

bool Beliefs::is_believed(const Stake& stake) const {
  const auto found = beliefs_.find(stake.handle.token);
  return found != beliefs_.end() && found->second.lease.get() == &stake;
}

}  // namespace tidelock::leases::fuzzer
