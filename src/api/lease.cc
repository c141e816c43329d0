#include "tidelock/lease.h"

#include "api/calls.h"
#include "api/lease_state.h"

namespace tidelock {
namespace {

// In a time namespace the clock can be below zero. A difference from min() would overflow.
constexpr Clock::time_point kLongAgo{Clock::duration::min() / 2};

void end_belief(detail::LeaseState& state) {
  if (state.engine->inherited()) return;
  state.engine->inspect([&](Instant now) { state.holding->detach(now); });
}

template <class T>
Pending<T> give_up(detail::LeaseState& state, Pending<T> (*call)(api::Engine&, leases::Handle)) {
  if (state.detached) {  // Whoever has the handle may be believing.
    return api::invalid<T>(*state.engine,
                           "nothing was done: the lease was detached; use its handle");
  }
  end_belief(state);
  return call(*state.engine, state.handle);
}

}  // namespace

detail::LeaseState::~LeaseState() {
  if (engine->inherited()) {
    api::leak(std::move(holding));
    return;
  }
  engine->post([&holdings = engine->holdings(), last_owner = std::move(holding)](Instant now) {
    holdings.erase(last_owner.get());
    if (last_owner->standing(now) < Standing::kLost) last_owner->release(now, {});
  });
}

Lease::Lease(std::unique_ptr<detail::LeaseState> state) : state_(std::move(state)) {}
Lease::Lease(Lease&&) noexcept = default;
Lease& Lease::operator=(Lease&&) noexcept = default;
Lease::~Lease() = default;

Token Lease::token() const { return state_->handle.token.value; }

Clock::time_point Lease::safe_until() const {
  if (state_->engine->inherited()) return kLongAgo;  // The parent may release it at any moment.
  return state_->engine->inspect(
      [this](Instant) { return api::to_public(state_->holding->belief().until); });
}

Standing Lease::standing() const {
  if (state_->engine->inherited()) return Standing::kLost;
  return state_->engine->inspect([this](Instant now) { return state_->holding->standing(now); });
}

Pending<Clock::time_point> Lease::renew(Millis ttl) {
  api::Engine& engine = *state_->engine;
  // The job is ahead of the one that destroys the holding, but the reply may come after that.
  const auto start = [&engine, ttl, weak = std::weak_ptr(state_->holding)](const auto& meeting,
                                                                           Instant now) {
    const auto safe_until = [weak](const leases::Renewed&, const client::Reply& reply) {
      const std::shared_ptr holding = weak.lock();
      return api::to_public(holding ? holding->belief().until : reply.first_sent);
    };
    weak.lock()->renew(now, api::expect<leases::Renewed>(engine, meeting, safe_until), ttl);
  };
  return api::begin_if_valid<Clock::time_point>(
      engine, leases::Operation(leases::Renew{state_->handle, ttl}), start);
}

Pending<Released> Lease::release() { return give_up(*state_, api::release); }

Pending<Handle> Lease::transfer() { return give_up(*state_, api::transfer); }

Handle Lease::detach() {
  if (state_->engine->inherited()) return {};
  state_->detached = true;
  end_belief(*state_);
  return api::to_public(state_->handle);
}

}  // namespace tidelock
