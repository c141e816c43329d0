#include "api/translate.h"
#include "gateway/calls.h"
#include "gateway/responses.h"
#include "net/clock.h"

namespace tidelock::gateway {
namespace {

// Null if it has refused the caller.
std::shared_ptr<client::GangCall> gang_call_for(Upstream& upstream, const Caller& caller,
                                                bool only_reads) {
  PooledClient* client = upstream.client_for(*caller.pool, net::now());
  if (client == nullptr) {
    caller.exchange->respond(response_for(overloaded()));
    return nullptr;
  }
  const auto on_failure = [=](const client::Reply& reply) {
    if (const auto* busy = reply.as<leases::Busy>(); busy != nullptr && busy->lease.name.empty()) {
      return caller.exchange->respond(
          response_for(Refusal{kBusy, std::string(client::kGangsWaitIsOver)}));
    }
    if (reply.outcome == client::Outcome::kDone)
      return caller.exchange->respond(response_for(*reply.result));
    Refusal refusal = client->explain(reply);
    if (only_reads) refusal.outcome = Outcome::kNotExecuted;
    caller.exchange->respond(response_for(refusal));
  };
  return std::make_shared<client::GangCall>(client::GangCall::Port{
      .write = std::bind_front(&PooledClient::write, client),
      .read = std::bind_front(&PooledClient::read, client),
      .at = std::bind_front(&Upstream::at, &upstream),
      .is_unwanted = [caller] { return caller.exchange->hung_up(); },
      .on_list = http::contained(caller.exchange,
                                 [caller](client::GangList list) {
                                   caller.exchange->respond(
                                       response_for(api::to_public(std::move(list))));
                                 }),
      .on_failure = http::contained(caller.exchange, on_failure)});
}

}  // namespace

void serve_gang(Upstream& upstream, const Caller& caller, client::GangRequest request) {
  if (const auto call = gang_call_for(upstream, caller, false))
    call->acquire(std::move(request), net::now());
}

void serve_gang(Upstream& upstream, const Caller& caller, const leases::ReadGang& read) {
  if (const auto call = gang_call_for(upstream, caller, true)) call->list(read.name, net::now());
}

}  // namespace tidelock::gateway
