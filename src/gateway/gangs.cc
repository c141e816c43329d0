#include "api/translate.h"
#include "gateway/calls.h"
#include "gateway/responses.h"
#include "net/clock.h"

namespace tidelock::gateway {
namespace {

// Whether the cluster will leave this stage by itself, whatever other clients do.
bool is_passing(leases::GangStage stage) {
  using enum leases::GangStage;
  return stage == kJoining || stage == kGranting || stage == kEnding;
}

// Connects a GangCall to its caller. If the caller leaves, or the gateway drains, while the gang
// waits, the call is dropped and the connection closes. A Cancel could come before the caller's
// retry, which would then have lost its places.
class GangCarrier : public std::enable_shared_from_this<GangCarrier> {
 public:
  enum class Job : std::uint8_t { kList, kTry, kWait };

  GangCarrier(Upstream& upstream, Caller caller, Job job)
      : upstream_(upstream),
        caller_(std::move(caller)),
        client_(upstream.client_for(*caller_.pool, net::now())),
        job_(job) {}

  [[nodiscard]] std::shared_ptr<client::GangCall> make_call() {
    const auto bound = [this](auto method) {
      return http::contained(caller_.exchange, std::bind_front(method, shared_from_this()));
    };
    return std::make_shared<client::GangCall>(
        client_.client(), client::GangCall::Port{.write = bound(&GangCarrier::write),
                                                 .read = bound(&GangCarrier::read),
                                                 .at = bound(&GangCarrier::at),
                                                 .is_unwanted = [] { return false; },
                                                 .on_list = bound(&GangCarrier::answer),
                                                 .on_failure = bound(&GangCarrier::refuse)});
  }

 private:
  void write(leases::Operation step, Instant now, client::ReplyHandler on_reply) {
    const auto note = [self = shared_from_this(),
                       on_reply = std::move(on_reply)](const client::Reply& reply) {
      const auto* state = reply.as<leases::GangState>();
      self->is_waiting_ = state != nullptr ? !is_passing(state->stage) : self->job_ == Job::kWait;
      on_reply(reply);
    };
    client_.write(std::move(step), now, http::contained(caller_.exchange, note));
  }

  void read(leases::Request page, Instant now, client::ReplyHandler on_reply) {
    client_.read(std::move(page), now, http::contained(caller_.exchange, std::move(on_reply)));
  }

  void at(Instant when, std::function<void(Instant)> step) {
    const auto go_on = [self = shared_from_this(), step = std::move(step)](Instant now) {
      if (!self->is_waiting_ || !self->caller_.must_stop_waiting()) step(now);
    };
    upstream_.at(when, http::contained(caller_.exchange, go_on));
  }

  void answer(client::GangList list) {
    if (job_ != Job::kList && caller_.pool->floor->has_loss()) {
      return caller_.exchange->respond(response_for(stale_grant()));
    }
    caller_.exchange->respond(response_for(api::to_public(std::move(list))));
  }

  void refuse(const client::Reply& reply) const {
    http::Exchange& exchange = *caller_.exchange;
    if (const auto* busy = reply.as<leases::Busy>(); busy != nullptr && busy->lease.name.empty()) {
      return exchange.respond(response_for(Refusal{kBusy, std::string(client::kGangsWaitIsOver)}));
    }
    if (reply.outcome == client::Outcome::kDone)
      return exchange.respond(response_for(*reply.result));
    Refusal refusal = client_.explain(reply);
    if (job_ == Job::kList) refusal.outcome = Outcome::kNotExecuted;
    exchange.respond(response_for(refusal));
  }

  Upstream& upstream_;
  Caller caller_;
  PooledClient& client_;
  Job job_;
  bool is_waiting_ = true;  // A listing that pauses is waiting for the gang to stop changing.
};

}  // namespace

void serve_gang(Upstream& upstream, const Caller& caller, client::GangRequest request) {
  const auto job = request.wait > 0s ? GangCarrier::Job::kWait : GangCarrier::Job::kTry;
  const auto carrier = std::make_shared<GangCarrier>(upstream, caller, job);
  carrier->make_call()->acquire(std::move(request), net::now());
}

void serve_gang(Upstream& upstream, const Caller& caller, const leases::ReadGang& read) {
  const auto carrier = std::make_shared<GangCarrier>(upstream, caller, GangCarrier::Job::kList);
  carrier->make_call()->list(read.name, net::now());
}

}  // namespace tidelock::gateway
