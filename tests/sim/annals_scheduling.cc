// The part of Annals for adoption, values, cordons, conditions and preemption.
#include "base/overloaded.h"
#include "leases/operations/relay.h"
#include "sim/annals.h"
#include "sim/violation.h"

namespace tidelock::sim {

using namespace leases;

void Annals::on_schedulers_write(const Operation& operation, const Result& result) {
  const Overloaded note{
      [&](const HandOff& ask, const HandedOff&) {
        renew(ask.lease, live(ask.lease.token).terms.ttl);
        live(ask.lease.token).handed_off = true;
      },
      [&](const Adopt& ask, const AdoptionPending& got) { on_pending(ask, got); },
      [&](const Adopt& ask, const Adopted& got) { on_adopted(ask, got); },
      [&](const SetValue& ask, const ValueSet&) {
        const Token token = ask.lease.token;
        renew(ask.lease, {});
        live(token).terms.value = ask.value;
        changes_.push_back({{}, Change::Kind::kGranted, live(token).name, token, token, ask.value});
      },
      [&](const Cordon& ask, const CordonState& got) {
        const bool is_new = !cordons_.contains(ask.name) || cordons_[ask.name] != ask.reason;
        require(got.changed == is_new, "a cordon lasts until it is lifted", ask);
        cordons_[ask.name] = ask.reason;
        if (is_new)
          changes_.push_back({{}, Change::Kind::kTransferred, ask.name, {}, {}, ask.reason});
      },
      [&](const Uncordon& ask, const CordonState& got) {
        require(got.changed == (cordons_.erase(ask.name) > 0), "a cordon lasts until it is lifted",
                ask);
        if (got.changed) changes_.push_back({{}, Change::Kind::kReleased, ask.name});
        if (got.changed) probes_.hit("cordon lifted");
      },
      [&](const Preempt& ask, const Queued& got) {
        revoke({ask.acquire.name, ask.victim});
        waiters_[got.waiter] = ask.acquire;
        reserved_[got.waiter] = now_ + std::min(ask.acquire.wait, kWaiterSilence);
      },
      [&](const Preempt& ask, const Granted& got) {
        revoke({ask.acquire.name, ask.victim});
        admit(got.token, ask.acquire);
      },
      [&](const Release& ask, const Released&) { reserved_.erase(ask.handle.token); },
      [&](const ClearWaitQueue& ask, const WaitQueueCleared&) {
        for (auto& [waiter, until] : reserved_) {
          if (waiters_.at(waiter).name == ask.name) until = now_;
        }
      },
      [](const auto&, const auto&) {}};
  if (const auto* conditional = std::get_if<Conditional>(&operation)) {
    return on_conditional(*conditional, result);
  }
  std::visit(note, operation, result);
}

void Annals::on_conditional(const Conditional& conditional, const Result& result) {
  const auto found = stakes_.find(conditional.condition.token);
  const auto* failed = std::get_if<Failed>(&result);
  const bool is_met = found != stakes_.end() && found->second.name == conditional.condition.name &&
                      !found->second.is_ticket && !found->second.passed_on &&
                      found->second.deadline > horizon_ &&
                      (failed == nullptr || !may_have_ended(found->second));
  if (failed != nullptr && failed->reason != Failed::Reason::kConditionFailed)
    return note_rivals(widen(conditional.operation));
  require(is_met == (failed == nullptr), "a write runs just when its condition is met",
          conditional);
  if (is_met) return on_operation(widen(conditional.operation), result);
  probes_.hit("condition failed");
  if (const auto* confirm = std::get_if<Confirm>(&conditional.operation)) {
    reserved_.erase(confirm->waiter.token);
  }
}

void Annals::on_pending(const Adopt& adopt, const AdoptionPending& pending) {
  if (pending.ticket != adopt.handle.token) {
    renew(adopt.handle, {});
    Stake ticket = hand_on(adopt.handle.token, /*is_ticket=*/false);
    ticket.valid_until = ticket.deadline;
    begin(pending.ticket, ticket, adopt.handle.token);
  }
  Stake& ticket = live(pending.ticket);
  ticket.deadline = std::max<Duration>(ticket.valid_until.value(), now_ + ticket.terms.ttl);
  ticket.asked_since.reset();
}

void Annals::on_adopted(const Adopt& adopt, const Adopted& adopted) {
  const Token old = adopt.handle.token;
  if (adopted.token != old) {
    require(live(old).valid_until.has_value(), "only an adoption's ticket is adopted", old);
    begin(adopted.token, hand_on(old, /*is_ticket=*/true), old);
    return probes_.hit("adopted with a new token");
  }
  Stake& lease = live(old);
  require(std::exchange(lease.handed_off, false), "only a hand-off keeps the token", old);
  renew(adopt.handle, lease.terms.ttl);
  lease.secret = adopt.secret;
  changes_.push_back({{}, Change::Kind::kGranted, lease.name, old, old, lease.terms.value});
  probes_.hit("adopted with its token");
}

// For a grant that adds a holder.
void Annals::admit(Token token, const Acquire& asked, bool preempts) {
  require(!cordons_.contains(asked.name), "a cordoned name gets no new holder", token);
  if (preempts) probes_.hit("granted to a preemptor");
  for (const auto& [waiter, until] : reserved_) {
    if (preempts || until <= now_) continue;
    const Acquire& preemptor = waiters_.at(waiter);
    require(preemptor.name != asked.name ||
                std::min(preemptor.terms.limit, asked.terms.limit) > kExclusive,
            "nobody takes a name that is reserved", token, waiter);
  }
  begin(token, {asked.name, asked.terms});
}

}  // namespace tidelock::sim
