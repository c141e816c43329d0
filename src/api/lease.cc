#include "tidelock/lease.h"

#include "api/calls.h"
#include "api/lease_state.h"

namespace tidelock {
namespace {

// In a time namespace the clock can be below zero. A difference from min() would overflow.
constexpr Clock::time_point kLongAgo{Clock::duration::min() / 2};

enum class Way : std::uint8_t { kRelease, kTransfer, kHandOff, kDetach };

// Ends the local validity. Returns why the call must send nothing, or null if it may go ahead: it
// must undo no earlier one, since an heir may be believing, or about to adopt or redeem the lease.
const char* give_up(detail::LeaseState& state, Way way) {
  if (state.engine->inherited()) return nullptr;
  return state.engine->inspect([&](Instant now) -> const char* {
    detail::Disposal& disposal = *state.disposal;
    if (state.fence) state.fence->lower();
    state.holding->detach(now);
    if (disposal.detached) return "nothing was done: the lease was detached; use its handle";
    if (disposal.hand_offs > 0 && (way == Way::kRelease || way == Way::kTransfer)) {
      return "nothing was done: the lease was handed off; use its handle";
    }
    if (way == Way::kRelease && disposal.transfers > 0) {
      return "nothing was done: a transfer of the lease is under way";
    }
    disposal.detached = way == Way::kDetach;
    if (way == Way::kHandOff) ++disposal.hand_offs;
    disposal.done = true;
    if (way == Way::kTransfer) ++disposal.transfers;
    return nullptr;
  });
}

void release_if_untransferred(client::Client& client, const detail::Disposal& disposal,
                              leases::Handle handle, Instant now) {
  if (!disposal.destroyed || disposal.done || disposal.transfers > 0) return;
  client.write(leases::Release{handle}, now, {});
}

}  // namespace

detail::LeaseState::~LeaseState() {
  if (engine->inherited()) {
    api::leak(std::move(holding));
    return;
  }
  engine->post([&core = *engine, last_owner = std::move(holding), fate = disposal,
                its_fence = fence, releases = released_when_destroyed](Instant now) {
    core.holdings().erase(last_owner.get());
    // Otherwise nothing says that the work has stopped.
    if (!releases || (its_fence && its_fence->up())) return;
    fate->destroyed = true;
    const Standing standing = last_owner->standing(now);
    if (standing < Standing::kLost) last_owner->release(now, {});
    if (standing == Standing::kGivenUp) {
      release_if_untransferred(core.client(), *fate, last_owner->handle(), now);
    }
  });
}

Lease::Lease(std::unique_ptr<detail::LeaseState> state) : state_(std::move(state)) {}
Lease::Lease(Lease&&) noexcept = default;
Lease& Lease::operator=(Lease&&) noexcept = default;
Lease::~Lease() = default;

Token Lease::token() const { return state_->handle.token.value; }

const std::string& Lease::name() const { return state_->holding->validity().name; }

Handle Lease::handle() const {
  return state_->engine->inherited() ? Handle{} : api::to_saved(state_->handle);
}

Clock::time_point Lease::safe_until() const {
  if (state_->engine->inherited()) return kLongAgo;  // The parent may release it at any moment.
  return state_->engine->inspect(
      [this](Instant) { return api::to_public(state_->holding->validity().until); });
}

Standing Lease::standing() const {
  if (state_->engine->inherited()) return Standing::kLost;
  return state_->engine->inspect([this](Instant now) { return state_->holding->standing(now); });
}

Trouble Lease::trouble() const {
  if (state_->engine->inherited()) return Trouble::kNone;
  return state_->engine->inspect([this](Instant now) { return state_->holding->trouble(now); });
}

Pending<Clock::time_point> Lease::renew(Millis ttl) {
  api::Engine& engine = *state_->engine;
  // The job is ahead of the one that destroys the holding, but the reply may come after that.
  const auto start = [&engine, ttl, weak = std::weak_ptr(state_->holding)](const auto& meeting,
                                                                           Instant now) {
    const auto safe_until = [weak](const leases::Renewed&, const client::Reply& reply) {
      const std::shared_ptr holding = weak.lock();
      return api::to_public(holding ? holding->validity().until : reply.first_sent);
    };
    weak.lock()->renew(now, api::expect<leases::Renewed>(engine, meeting, safe_until), ttl);
  };
  return api::begin_if_valid<Clock::time_point>(
      engine, leases::Operation(leases::Renew{state_->handle, ttl}), start);
}

Pending<ValueSet> Lease::set_value(std::string value, const std::optional<Condition>& if_held) {
  return api::plain_write<leases::ValueSet>(
      *state_->engine, leases::SetValue{state_->handle, std::move(value)}, if_held);
}

Result<Fenced> Lease::fence() {
  if (state_->engine->inherited()) {
    return Failure{Failure::Code::kInvalid, "no fence was set: a lease does not survive a fork"};
  }
  auto fenced = state_->engine->inspect([&state = *state_](Instant now) -> Result<Fenced> {
    if (state.holding->standing(now) != Standing::kHeld) {
      return Failure{Failure::Code::kGone, "no fence was set: the lease is in doubt, or has ended"};
    }
    if (!state.fence) {
      state.fence = std::make_shared<api::Fence>();
      state.holding->follow_validity(std::bind_front(&api::Fence::move_to, state.fence));
    }
    return state.fence->raise(state.holding->validity().until);
  });
  state_->engine->post([holding = state_->holding](Instant now) { holding->repeat_validity(now); });
  return fenced;
}

Pending<Released> Lease::release() {
  if (const char* refusal = give_up(*state_, Way::kRelease)) {
    return api::invalid<Released>(*state_->engine, refusal);
  }
  return api::release(*state_->engine, state_->handle);
}

Pending<Handle> api::transfer(detail::LeaseState& lease, std::shared_ptr<Waiting> waiting) {
  Engine& engine = *lease.engine;
  if (const char* refusal = give_up(lease, Way::kTransfer)) return invalid<Handle>(engine, refusal);
  auto on_end = [&engine, disposal = lease.disposal, handle = lease.handle](bool is_revoked,
                                                                            Instant now) {
    --disposal->transfers;
    // After any other failure a retry can still pass the lease on.
    if (is_revoked) disposal->done = disposal->detached;
    release_if_untransferred(engine.client(), *disposal, handle, now);
  };
  return transfer(engine, to_public(lease.handle), std::move(waiting), std::move(on_end));
}

Pending<Handle> Lease::transfer() { return api::transfer(*state_, {}); }

Pending<HandedOff> Lease::hand_off() {
  if (const char* refusal = give_up(*state_, Way::kHandOff)) {
    return api::invalid<HandedOff>(*state_->engine, refusal);
  }
  api::Engine& engine = *state_->engine;
  const auto start = [&engine, disposal = state_->disposal, handle = state_->handle](
                         const auto& meeting, Instant now) {
    const auto translate = [](const leases::HandedOff& done, const client::Reply&) {
      return api::to_public(done);
    };
    const auto on_reply = [&engine, disposal, handle, meeting,
                           translate](const client::Reply& reply) {
      // After any other failure a successor can still adopt the lease.
      if (reply.failed_as(leases::Failed::Reason::kRevoked)) {
        disposal->hand_offs = 0;
        disposal->done = disposal->detached;
        release_if_untransferred(engine.client(), *disposal, handle, reply.ended);
      } else if (reply.outcome != client::Outcome::kUnknown &&
                 reply.as<leases::HandedOff>() == nullptr) {
        --disposal->hand_offs;
      }
      api::expect<leases::HandedOff>(engine, meeting, translate)(reply);
    };
    engine.client().write(leases::HandOff{handle}, now, on_reply);
  };
  return engine.begin<HandedOff>(start);
}

Handle Lease::detach() {
  if (state_->engine->inherited()) return {};
  give_up(*state_, Way::kDetach);
  return api::to_public(state_->handle);
}

}  // namespace tidelock
