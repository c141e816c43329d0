#include "client/handles.h"
#include "gateway/calls.h"
#include "gateway/responses.h"
#include "leases/operations/failures.h"
#include "leases/operations/relay.h"
#include "net/clock.h"
#include "wire/codec.h"

namespace tidelock::gateway {
namespace {

// The cluster records one result for a key, whichever write comes first with it. So a release of
// nothing under that key either bars the request for good, or brings back what it has won. A waiter
// is then released under the key too, which no attempt's Confirm can follow.
class CancelCall : public std::enable_shared_from_this<CancelCall> {
 public:
  CancelCall(Upstream& upstream, Caller caller, leases::Relay write, Idempotency idempotency)
      : upstream_(upstream),
        caller_(std::move(caller)),
        write_(std::move(write)),
        idempotency_(idempotency) {}

  void start() {
    idempotency_.derive_salt(caller_.pool->key.secret);
    leave({}, net::now());
  }

 private:
  void send(const leases::Operation& operation, Instant now, auto on_result) {
    PooledClient* client = &upstream_.client_for(*caller_.pool, now);
    const auto on_reply = [self = shared_from_this(), client, on_result](const auto& reply) {
      if (reply.outcome != client::Outcome::kDone) return self->refuse(client->explain(reply));
      on_result(*reply.result, reply.ended);
    };
    client->write(operation, now, http::contained(caller_.exchange, on_reply));
  }

  void leave(leases::Handle waiter, Instant now) {
    send(leases::Relay{leases::Release{waiter}, idempotency_.key(), {}, write_.host}, now,
         [this, waiter](const leases::Result& result, Instant at) {
           on_record(result, waiter, at);
         });
  }

  void on_record(const leases::Result& answer, leases::Handle left, Instant now) {
    if (const auto* refused = std::get_if<leases::KeyRefused>(&answer)) {
      return refuse(refusal_for(*refused));
    }
    if (const auto* failed = std::get_if<leases::Failed>(&answer)) {
      return refuse(refusal_for(*failed));
    }
    const auto* recorded = std::get_if<leases::Recorded>(&answer);
    const auto result = recorded ? wire::decode<leases::Result>(recorded->result) : std::nullopt;
    if (!result) return refuse(unexpected_answer());
    if (const auto* pause = std::get_if<leases::Failed>(&*result);
        pause != nullptr && is_quarantined(*pause) && leases::wait_of(write_.operation) > 0ms) {
      return refuse({kUnavailable,
                     "the request may still be granted: below cluster version 5 it cannot be "
                     "cancelled until the cluster grants; try again then"});
    }
    idempotency_.derive_secrets(write_.operation, recorded->salt);
    const client::Handles won = client::handles_won(leases::widen(write_.operation), *result);
    if (won.empty() || won.front() == left) return finish();
    if (std::holds_alternative<leases::Queued>(*result)) return leave(won.front(), now);
    send(leases::Release{won.front()}, now, [this](const leases::Result& released, Instant) {
      const auto* failed = std::get_if<leases::Failed>(&released);
      if (failed == nullptr || failed->reason == leases::Failed::Reason::kGone) return finish();
      refuse(refusal_for(*failed));
    });
  }

  void finish() const { caller_.exchange->respond(response_for(leases::Released{})); }

  void refuse(Refusal refusal) const {
    refusal.outcome = Outcome::kUnknown;
    caller_.exchange->respond(response_for(refusal));
  }

  Upstream& upstream_;
  Caller caller_;
  leases::Relay write_;
  Idempotency idempotency_;
};

}  // namespace

void serve_cancel(Upstream& upstream, Caller caller, leases::Relay write,
                  const Idempotency& idempotency) {
  std::make_shared<CancelCall>(upstream, std::move(caller), std::move(write), idempotency)->start();
}

}  // namespace tidelock::gateway
