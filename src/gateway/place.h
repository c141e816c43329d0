#pragma once

#include <functional>

#include "client/keep_alives.h"
#include "gateway/calls.h"

namespace tidelock::gateway {

// A caller's place in line. Keep-alives hold it, many places with one request, as in the libraries.
// Destroying it sends nothing, so the place falls silent.
class Place final : private client::Occupant {
 public:
  // The cluster sends notices of a turn only to the client that joined the line. `joiner` is null
  // if that was another attempt's.
  Place(Upstream& upstream, Caller caller, leases::Handle handle, PooledClient* joiner);

  [[nodiscard]] leases::Handle handle() const override { return handle_; }
  // Whether the cluster has been out of touch for long enough to have dropped the place.
  [[nodiscard]] bool may_have_lapsed(Instant now) const;

  // For when a request sent at `asked_at` has found `ahead` waiters before this place.
  // Calls `wake` once: by `until`, when the caller must stop waiting, or when a Confirm would tell
  // more than the keep-alives do. `wake` must keep this place alive.
  void sleep(std::uint16_t ahead, Instant asked_at, Instant until,
             std::function<void(Instant now)> wake);

 private:
  [[nodiscard]] PooledClient& keeper() const;
  void on_kept(const client::Reply& reply, const leases::KeptAlive& answer,
               leases::Seat seat) override;
  void keep_alone(Instant now, client::ReplyHandler tell) override;

  Upstream& upstream_;
  Caller caller_;
  leases::Handle handle_;
  PooledClient* joiner_;
  Instant until_;
  Instant confirmed_at_;            // When the last request that found the place in line was sent.
  client::Timer* alarm_ = nullptr;  // While it sleeps.
};

}  // namespace tidelock::gateway
