// The functions of a tidelock_lease.
#include <atomic>

#include "api/calls.h"
#include "api/lease_state.h"
#include "capi/doubters.h"

using namespace tidelock;

static_assert(static_cast<int>(Standing::kGivenUp) == TIDELOCK_GIVEN_UP);

struct tidelock_lease {  // NOLINT(readability-identifier-naming)
  [[nodiscard]] const std::shared_ptr<api::Engine>& engine() const { return lease.state().engine; }
  // Runs `change` on the lease's part of the core. A forked child must leave that alone.
  // It aborts if memory runs out, since a change that was cut short could lose the doubt's timer.
  void change(auto change) const noexcept {
    if (!engine()->inherited()) engine()->inspect([&](Instant now) { change(lease.state(), now); });
  }
  // The lease's `on_change` hears nothing of what the program itself does.
  void tell_doubters() const {
    change([this](detail::LeaseState&, Instant) { doubters->tell(); });
  }

  Lease lease;
  std::shared_ptr<capi::Doubters> doubters = std::make_shared<capi::Doubters>();
  std::shared_ptr<std::int64_t*> published;  // Null until it is asked for. Part of the core.
};

tidelock_lease* tidelock_take_lease(tidelock_call* call, size_t index) {
  std::optional<Lease> lease = call->take_lease(index);
  if (!lease) return nullptr;
  lease->state().released_when_destroyed = false;
  return new tidelock_lease{std::move(*lease)};
}

uint64_t tidelock_lease_token(const tidelock_lease* lease) { return lease->lease.token(); }

const char* tidelock_lease_name(const tidelock_lease* lease) { return lease->lease.name().c_str(); }

int64_t tidelock_lease_ttl_ms(const tidelock_lease* lease) {
  return lease->lease.state().ttl.count();
}

tidelock_handle tidelock_lease_handle(const tidelock_lease* lease) {
  const Handle handle = lease->lease.handle();
  return {handle.token, handle.secret, handle.saved};
}

int64_t tidelock_lease_safe_until(const tidelock_lease* lease) {
  return lease->lease.safe_until().time_since_epoch().count();
}

bool tidelock_lease_safe(const tidelock_lease* lease) { return lease->lease.safe(); }

tidelock_standing tidelock_lease_standing(const tidelock_lease* lease) {
  return static_cast<tidelock_standing>(lease->lease.standing());
}

tidelock_trouble tidelock_lease_trouble(const tidelock_lease* lease) {
  static_assert(static_cast<int>(Trouble::kTakenOver) == TIDELOCK_TROUBLE_TAKEN_OVER);
  return static_cast<tidelock_trouble>(lease->lease.trouble());
}

int64_t tidelock_lease_held_since(const tidelock_lease* lease) {
  Instant since = kNever;
  lease->change(
      [&](detail::LeaseState& state, Instant now) { since = state.holding->held_since(now); });
  return since == kNever ? INT64_MAX : api::to_public(since).time_since_epoch().count();
}

tidelock_call* tidelock_lease_await_doubt(tidelock_lease* lease) {
  const tidelock_call::Pointer call = tidelock_call::make(lease->engine());
  call->when_abandoned([doubters = lease->doubters, weak = std::weak_ptr(call)](Instant) {
    doubters->dismiss(weak.lock());
  });
  lease->change([&](detail::LeaseState& state, Instant now) {
    if (state.holding->standing(now) != Standing::kHeld) {
      return call->finish<capi::Done>(capi::Done{});
    }
    lease->doubters->add(call);
    // Calls are added only while the lease is held, so the next change is their doubt.
    state.holding->follow_standing([doubters = lease->doubters](auto&&...) { doubters->tell(); },
                                   now);
  });
  lease->engine()->post([](Instant) {});  // The engine's thread must see the holding's new timer.
  return call.get();
}

tidelock_call* tidelock_lease_renew(tidelock_lease* lease, int64_t ttl_ms) {
  return capi::follow(lease->engine(), lease->lease.renew(Millis(ttl_ms)));
}

void tidelock_lease_stop_renewing(tidelock_lease* lease) {
  lease->change([](detail::LeaseState& state, Instant now) { state.holding->stop_renewing(now); });
  lease->tell_doubters();
}

tidelock_call* tidelock_lease_release(tidelock_lease* lease) {
  tidelock_call* call = capi::follow(lease->engine(), lease->lease.release());
  lease->tell_doubters();
  return call;
}

tidelock_call* tidelock_lease_transfer(tidelock_lease* lease) {
  const tidelock_call::Pointer call = tidelock_call::make(lease->engine());
  capi::follow(call, api::transfer(lease->lease.state(), call->stopper()));
  lease->tell_doubters();
  return call.get();
}

tidelock_call* tidelock_lease_hand_off(tidelock_lease* lease) {
  tidelock_call* call = capi::follow(lease->engine(), lease->lease.hand_off());
  lease->tell_doubters();
  return call;
}

tidelock_handle tidelock_lease_detach(tidelock_lease* lease) {
  const Handle handle = lease->lease.detach();
  lease->tell_doubters();
  return {handle.token, handle.secret};
}

tidelock_call* tidelock_lease_fence(tidelock_lease* lease) {
  const tidelock_call::Pointer call = tidelock_call::make(lease->engine());
  call->finish(lease->lease.fence());
  return call.get();
}

void tidelock_lease_lower_fence(tidelock_lease* lease) {
  lease->change([](detail::LeaseState& state, Instant) {
    if (state.fence) state.fence->lower();
  });
}

void tidelock_lease_publish(tidelock_lease* lease, int64_t* word) {
  lease->change([&](detail::LeaseState& state, Instant) {
    const bool is_first = !lease->published;
    if (is_first) lease->published = std::make_shared<std::int64_t*>();
    *lease->published = word;
    const auto store = [published = lease->published](Instant until) {
      if (*published == nullptr) return;
      std::atomic_ref(**published).store(api::to_public(until).time_since_epoch().count());
    };
    store(state.holding->validity().until);
    if (is_first) state.holding->follow_validity(store);
  });
}

void tidelock_lease_free(tidelock_lease* lease) {
  if (lease == nullptr || lease->engine()->inherited()) return;
  if (lease->published) tidelock_lease_publish(lease, nullptr);
  lease->engine()->post([doubters = lease->doubters](Instant) { doubters->tell(); });
  delete lease;
}
