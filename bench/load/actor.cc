#include "bench/load/actor.h"

#include <algorithm>

namespace tidelock::bench {
namespace {

void complete(Offer& offer, const client::Reply& reply) {
  if (reply.outcome != client::Outcome::kDone) return;
  offer.completed = std::min(offer.completed, reply.ended);
}

client::ReplyHandler completes(Offer& offer) {
  return [&offer](const client::Reply& reply) { complete(offer, reply); };
}

}  // namespace

Actor::Actor(Endpoint& endpoint, const Script& script)
    : endpoint_(endpoint), script_(script), client_(endpoint.connection()), acquirer_(client_) {}

void Actor::perform(Verb verb, Instant due, Instant now) {
  Surroundings& around = script_.around;
  Offer& offer = around.ledger.offers.append({due, now});
  switch (verb) {
    case Verb::kRenew:
    case Verb::kRelease:
      if (Held* held = pick_held(now)) {
        return verb == Verb::kRenew ? renew(offer, *held) : release(offer, *held);
      }
      [[fallthrough]];
    case Verb::kAcquire:
      return acquire(offer, 0ms);
    case Verb::kAcquireWait:
      return acquire(offer, script_.population.wait);
    case Verb::kAcquireAll:
      return acquire_all(offer);
    case Verb::kGet:
      return client_.read(leases::Get{around.plan.names.text(script_.draws.name(around.choices))},
                          now, completes(offer));
  }
}

void Actor::acquire(Offer& offer, Duration wait) {
  Surroundings& around = script_.around;
  const NameId name = script_.draws.name(around.choices);
  acquirer_.acquire(around.plan.names.text(name), script_.draws.terms(around.choices),
                    std::chrono::round<leases::Millis>(wait), offer.began, claim_for(offer));
}

void Actor::acquire_all(Offer& offer) {
  Surroundings& around = script_.around;
  std::vector<Bytes> names;
  for (const NameId name : script_.draws.gang(around.choices)) {
    names.push_back(around.plan.names.text(name));
  }
  acquirer_.acquire_all(std::move(names), script_.draws.terms(around.choices), offer.began,
                        claim_for(offer));
}

void Actor::renew(Offer& offer, Held& held) {
  held.last_renewal = &offer;
  endpoint_.recorder().expect_renewal(held.holding->belief().token, offer.began);
  held.holding->renew(offer.began, completes(offer));
}

void Actor::release(Offer& offer, Held& held) {
  held.holding->release(offer.began, completes(offer));
  drop(held);
}

client::Claim Actor::claim_for(Offer& offer) {
  const auto on_end = [this, &offer](client::Acquired&& acquired) {
    complete(offer, acquired.reply);
    for (auto& holding : acquired.holdings) keep(std::move(holding), acquired.reply.ended);
  };
  return {.upkeep = {.auto_renew = script_.population.auto_renew},
          .on_end = on_end,
          .on_queued = completes(offer)};
}

void Actor::keep(std::shared_ptr<client::Holding> holding, Instant now) {
  pick_held(now);  // So that expired leases do not pile up at a client that never picks one.
  Held& held = *held_.emplace_back(std::make_unique<Held>());
  held.holding = std::move(holding);
  held.position = held_.size() - 1;
  if (!script_.population.hold) return;

  const Instant planned = now + draw(*script_.population.hold, script_.around.choices);
  held.release_timer.emplace(endpoint_.connection().schedule(), [this, &held, planned](Instant at) {
    release(script_.around.ledger.offers.append({std::max(planned, script_.awake_since), at}),
            held);
  });
  held.release_timer->set(planned);
}

// Draws until it finds a lease that is still held, and drops those that are not.
Actor::Held* Actor::pick_held(Instant now) {
  while (!held_.empty()) {
    Held& held = *held_[draw_below(held_.size(), script_.around.choices)];
    const bool renewing = script_.population.auto_renew ||
                          (held.last_renewal && held.last_renewal->completed == kNever);
    const client::Standing worst =
        renewing ? client::Standing::kLapsed : client::Standing::kInDoubt;
    if (held.holding->standing(now) <= worst) return &held;
    endpoint_.recorder().forget(held.holding->belief().token);
    drop(held);
  }
  return nullptr;
}

void Actor::drop(Held& held) {
  held_.back()->position = held.position;
  std::swap(held_[held.position], held_.back());
  held_.pop_back();
}

}  // namespace tidelock::bench
