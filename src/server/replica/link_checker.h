#pragma once

#include <array>

#include "nopaxos/network.h"
#include "nopaxos/settings.h"

namespace tidelock::server {

// Followers say nothing to each other until the leader stops, and then they must. So that the
// health checks know beforehand, every replica keeps trying its link to every other.
class LinkChecker {
 public:
  LinkChecker(nopaxos::ReplicaIndex self, nopaxos::Incarnation incarnation,
              const nopaxos::Settings& settings);

  void advance(nopaxos::Network& network, Instant now);
  void receive(nopaxos::Node from, const nopaxos::LinkCheck& check, Instant now);
  // The process of each replica that it has heard within Timing::outage, and its own.
  [[nodiscard]] nopaxos::Roster heard(Instant now) const;
  [[nodiscard]] Duration oldest_proof(Instant now) const;  // Of those.
  // One bit for each sequencer that has tried its link within a second.
  [[nodiscard]] std::uint8_t heard_sequencers(Instant now) const;

 private:
  const nopaxos::ReplicaIndex self_;
  const Duration window_;
  nopaxos::Roster heard_{};
  std::array<Instant, nopaxos::kMaxReplicas> counts_until_{};
  std::array<Instant, nopaxos::kMaxSequencers> sequencer_counts_until_{};
  Instant send_at_;
};

}  // namespace tidelock::server
