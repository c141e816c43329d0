#pragma once

#include <functional>

#include "client/waiter.h"
#include "gateway/calls.h"

namespace tidelock::gateway {

// A caller's place in the wait queue. Keep-alives hold it, many with one request, as in the
// libraries. Destroying it sends nothing, so the waiter falls silent.
class QueuedWaiter final : private client::Waiter {
 public:
  // The cluster sends notices of an offer only to the client that joined the wait queue. `joiner`
  // is null if that was another attempt's.
  QueuedWaiter(Upstream& upstream, Caller caller, leases::Handle handle, PooledClient* joiner);

  using Waiter::handle;
  // Whether the cluster has been out of touch for long enough to have dropped the waiter.
  [[nodiscard]] bool may_have_lapsed(Instant now) const;

  // For when a request sent at `asked_at` has found `ahead` waiters before this one.
  // Calls `wake` once: by `until`, when the caller must stop waiting, or when a Confirm would tell
  // more than the keep-alives do. `wake` must keep this object alive.
  void sleep(std::uint16_t ahead, Instant asked_at, Instant until,
             std::function<void(Instant now)> wake);

 private:
  void on_confirm_due(Due due, Instant now) override;
  void on_heard(const client::Reply& keep_alive) override;

  Upstream& upstream_;
  Caller caller_;
  PooledClient& keeper_;
  bool gets_notices_;
  Instant until_;
  Instant confirmed_at_;            // When the last request that found it queued was sent.
  client::Timer* alarm_ = nullptr;  // While it rests.
};

}  // namespace tidelock::gateway
