#pragma once

#include <array>

#include "nopaxos/network.h"
#include "nopaxos/settings.h"
#include "server/link_check_interval.h"

namespace tidelock::server {

// A standby exchanges only small datagrams with the replicas, but would need full ones. So for the
// health checks, a sequencer keeps sending one by the way of its stamps, and they send it back.
class LinkProver {
 public:
  explicit LinkProver(const nopaxos::Settings& settings) : window_(settings.timing().outage) {}

  void advance(nopaxos::Network& network, Instant now) {
    if (now < send_at_) return;
    send_at_ = now + link_check_interval(window_);
    network.multicast(nopaxos::LinkCheck{});
  }

  void receive(nopaxos::Node from, Instant now) {
    if (from.role == nopaxos::Role::kReplica) proven_until_.at(from.index) = now + window_;
  }

  void drop_unproven(nopaxos::ReplicaSet& reached, Instant now) const {
    for (std::size_t index = 0; index < reached.size(); ++index) {
      if (now >= proven_until_[index]) reached[index] = false;
    }
  }
  [[nodiscard]] Duration oldest_proof(Instant now) const {
    return age_of_oldest_proof(proven_until_, window_, now);
  }

 private:
  const Duration window_;
  std::array<Instant, nopaxos::kMaxReplicas> proven_until_{};
  Instant send_at_;
};

}  // namespace tidelock::server
