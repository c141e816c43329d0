#include "bench/load/actor.h"

#include <algorithm>

namespace tidelock::bench {
namespace {

// make_shared() puts the counts of its owners just before it.
Footprint footprint_with_counts(const client::Holding& holding) {
  constexpr std::size_t kCounts = 16;
  return {footprint_of(holding).data() - kCounts, kCounts + sizeof holding};
}

}  // namespace

Actor::Actor(Endpoint& endpoint, const Script& script)
    : endpoint_(endpoint), script_(script), client_(endpoint.connection()), acquirer_(client_) {}

OpenOffers::Stub Actor::begin(Instant due, Instant now) {
  present_trail.keep_first(0);
  present_trail.add(footprint(*this));
  return script_.around.offers.open(due, now, script_.carrier);
}

void Actor::perform(Verb verb, Instant due, Instant now) {
  Recorder& recorder = endpoint_.recorder();
  const nopaxos::CallId before = recorder.last_call();
  ask(verb, begin(due, now), now);
  if (recorder.last_call() != before) {
    last_call_ = recorder.last_call();
  } else if (!recorder.prefetch_trail_with(last_call_)) {
    client_.keep_present_trail();
  }
}

void Actor::ask(Verb verb, Stub offer, Instant now) {
  Surroundings& around = script_.around;
  switch (verb) {
    case Verb::kRenew:
    case Verb::kRelease:
      if (Held* held = pick_held(now)) {
        const bool releases = verb == Verb::kRelease && !held->lapsed(now);
        return releases ? release(offer, *held, now) : renew(offer, *held, now);
      }
      [[fallthrough]];
    case Verb::kAcquire:
      return acquire(offer, 0ms, now);
    case Verb::kAcquireWait:
      return acquire(offer, script_.population.wait, now);
    case Verb::kAcquireAll:
      return acquire_all(offer, now);
    case Verb::kGet:
      return client_.read(leases::Get{around.plan.names.text(script_.draws.name(around.choices))},
                          now, completes(offer));
  }
}

void Actor::file_leases() {
  for (const Held& held : held_) endpoint_.recorder().forget(held.token);
}

void Actor::prefetch_next_pick() const {
  held_.empty() ? prefetch_object(acquirer_) : prefetch_object(held_[next_pick()]);
}

void Actor::prefetch_next_lease() const {
  if (held_.empty()) return;
  const Held& held = held_[next_pick()];
  prefetch(footprint_with_counts(*held.holding));
  endpoint_.recorder().prefetch(held.token);
}

void Actor::acquire(Stub offer, Duration wait, Instant now) {
  Surroundings& around = script_.around;
  const NameId name = script_.draws.name(around.choices);
  present_trail.add(footprint_of(acquirer_));
  if (!held_.empty()) present_trail.add(footprint_of(*held_[next_pick()].holding));  // For keep().
  acquirer_.acquire(around.plan.names.text(name), script_.draws.terms(around.choices),
                    std::chrono::round<leases::Millis>(wait), now, claim_for(offer));
}

void Actor::acquire_all(Stub offer, Instant now) {
  Surroundings& around = script_.around;
  std::vector<Bytes> names;
  for (const NameId name : script_.draws.gang(around.choices)) {
    names.push_back(around.plan.names.text(name));
  }
  acquirer_.acquire_all(std::move(names), script_.draws.terms(around.choices), now,
                        claim_for(offer));
}

void Actor::renew(Stub offer, Held& held, Instant now) {
  OpenOffers& offers = script_.around.offers;
  // The client sends this renewal as urgent, by rule 1 of docs/internals/frontends.md.
  const bool due = now >= held.holding->validity().until - held.holding->ttl() * 5 / 6;
  if (due && !offers.is_open(held.last_renewal)) offers.mark_urgent(offer);
  held.last_renewal = offer;
  endpoint_.recorder().expect_renewal(held.token, now);
  present_trail.add(footprint_with_counts(*held.holding));
  if (held_.capacity() > kHeldInline) present_trail.add(std::as_bytes(std::span(held_)));
  held.holding->renew(now, [this, offer](const client::Reply& reply) {
    script_.around.offers.end(offer, reply);
    if (reply.abandoned) return;
    const auto renewed = std::ranges::find(held_, offer, &Held::last_renewal);
    if (renewed == held_.end()) return;
    if (reply.outcome != client::Outcome::kDone) return retry(*renewed, reply.ended);
    endpoint_.recorder().renewals_answered(renewed->token);
  });
}

// A holder that gave up after one failure would let its lease expire, with the service well again.
void Actor::retry(Held& held, Instant now) {
  const Stub failed = held.last_renewal;
  held.retry_timer = std::make_unique<client::Timer>(
      endpoint_.connection().schedule(), [this, failed](Instant at) {
        const auto still = std::ranges::find(held_, failed, &Held::last_renewal);
        if (still == held_.end() || still->holding->standing(at) >= client::Standing::kLost) return;
        still->last_renewal = {};
        renew(begin(at, at), *still, at);
      });
  held.retry_timer->set(now + kRetryPause);
}

void Actor::release(Stub offer, Held& held, Instant now) {
  endpoint_.recorder().lapses().unwatch(held.token, now);
  endpoint_.recorder().expect_release(held.token, now);
  held.holding->release(now, completes(offer));
  drop(held);
}

client::ReplyHandler Actor::offer_auto_renewal(const client::Holding& holding, Instant due,
                                               Instant now) {
  if (!endpoint_.recorder().expect_automatic_renewal(holding.validity().token, due, now)) return {};
  const Stub offer = script_.around.offers.open(std::max(std::min(due, now), script_.awake_since),
                                                now, script_.carrier);
  script_.around.offers.mark_urgent(offer);
  return completes(offer);
}

client::ReplyHandler Actor::completes(Stub offer) const {
  return [&offers = script_.around.offers, offer](const client::Reply& reply) {
    offers.end(offer, reply);
  };
}

client::Claim Actor::claim_for(Stub offer) {
  const auto on_end = [this, offer](client::Acquired&& acquired) {
    completes(offer)(acquired.reply);
    for (auto& holding : acquired.holdings) keep(std::move(holding), acquired.reply.ended);
  };
  const auto on_renewal = [this](const client::Holding& holding, Instant due, Instant now) {
    return offer_auto_renewal(holding, due, now);
  };
  return {.upkeep = {.auto_renew = script_.population.auto_renew, .on_renewal = on_renewal},
          .on_end = on_end,
          .on_queued = completes(offer)};
}

void Actor::keep(std::shared_ptr<client::Holding> holding, Instant now) {
  pick_held(now);  // So that expired leases do not pile up at a client that never picks one.
  const Token token = holding->validity().token;
  if (script_.population.auto_renew) {
    endpoint_.recorder().lapses().watch(token, holding->validity().until, holding->ttl());
  }
  Held& held = held_.emplace_back(Held{std::move(holding), token});
  if (!script_.population.hold) return;

  const Instant planned = now + draw(*script_.population.hold, script_.around.choices);
  held.release_timer = std::make_unique<client::Timer>(
      endpoint_.connection().schedule(), [this, token, planned](Instant at) {
        Held& ending = *std::ranges::find(held_, token, &Held::token);
        if (script_.population.auto_renew && ending.lapsed(at)) {
          return ending.release_timer->set(at + kRetryPause);
        }
        release(begin(std::max(planned, script_.awake_since), at), ending, at);
      });
  held.release_timer->set(planned);
}

// Draws until it finds a lease that is still held, and drops those that are not.
Actor::Held* Actor::pick_held(Instant now) {
  while (!held_.empty()) {
    Held& held = held_[next_pick()];
    next_pick_ = script_.around.choices();
    const client::Standing standing = held.holding->standing(now);
    if (standing <= client::Standing::kInDoubt) return &held;
    const bool renewing =
        script_.population.auto_renew || script_.around.offers.is_open(held.last_renewal);
    if (standing == client::Standing::kLapsed && renewing) return &held;
    endpoint_.recorder().lapses().unwatch(held.token, now);
    endpoint_.recorder().forget(held.token);
    drop(held);
  }
  return nullptr;
}

void Actor::drop(Held& held) {
  std::swap(held, held_.back());
  held_.pop_back();
}

}  // namespace tidelock::bench
