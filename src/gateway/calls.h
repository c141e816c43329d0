// Each of these carries one HTTP request to the cluster, and sees that it is answered.
#pragma once

#include <memory>
#include <optional>

#include "client/gang_call.h"
#include "gateway/idempotency.h"
#include "gateway/record_requests.h"
#include "gateway/upstream.h"

namespace tidelock::gateway {

// So that load balancers keep a quiet stream open, and its reader can resume from a recent
// revision.
inline constexpr Duration kProgressInterval = 1s;

struct Caller {
  // Ask this only of a request that is waiting for others. Any other is finished and answered.
  [[nodiscard]] bool must_stop_waiting() const {
    return exchange->is_draining() || exchange->hung_up();
  }

  std::shared_ptr<http::Exchange> exchange;
  std::shared_ptr<Pool> pool;
};

[[nodiscard]] http::Response response_to_read(const PooledClient& client,
                                              const client::Reply& reply);

// Has the server read a large body, once a frontend has accepted the caller's key. If not, the
// request is refused with `outcome`.
void admit_large_body(Upstream& upstream, const Caller& caller, Outcome outcome);

void serve_read(Upstream& upstream, const Caller& caller, const leases::Request& request);
void serve_gang(Upstream& upstream, const Caller& caller, client::GangRequest request);
void serve_gang(Upstream& upstream, const Caller& caller, const leases::ReadGang& read);
void serve_watch(Upstream& upstream, Caller caller, leases::ReadRange range);
void serve_write(Upstream& upstream, Caller caller, leases::Relay write,
                 const std::optional<Idempotency>& idempotency);
// `write` is the acquire or the preemption that was sent with this key.
void serve_cancel(Upstream& upstream, Caller caller, leases::Relay write,
                  const Idempotency& idempotency);
void serve_keep_alive(Upstream& upstream, Caller caller, std::vector<leases::Handle> handles);
void serve_commit(Upstream& upstream, const Caller& caller, client::CommitRequest request,
                  const std::optional<Idempotency>& idempotency);
void serve_record_read(Upstream& upstream, const Caller& caller, RecordReading read);

}  // namespace tidelock::gateway
