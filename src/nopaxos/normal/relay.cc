#include "nopaxos/normal/relay.h"

#include <utility>

namespace tidelock::nopaxos {

void Relay::receive(const RelayPlan& plan) {
  const auto order = [](const RelayPlan& each) {
    return std::pair(each.heartbeat.session, each.heartbeat.clock);
  };
  if (context_.now() < holds_until_ && order(plan) < order(plan_)) return;
  plan_ = plan;
  holds_until_ = context_.now() + context_.timeout();
}

void Relay::pass_on(const Stamp& stamp) const {
  if (!holds(stamp.session)) return;
  context_.for_each_peer([&](ReplicaIndex peer) {
    if (plan_.relays[peer] != context_.self) return;
    context_.send(peer, stamp);
    context_.events.count(Event::kStampRelayed);
  });
}

}  // namespace tidelock::nopaxos
