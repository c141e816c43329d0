#include "server/replica/link_checker.h"

#include "server/link_check_interval.h"

namespace tidelock::server {

LinkChecker::LinkChecker(nopaxos::ReplicaIndex self, nopaxos::Incarnation incarnation,
                         const nopaxos::Settings& settings)
    : self_(self), window_(settings.timing().outage) {
  heard_[self] = incarnation;
  counts_until_[self] = kNever;
}

void LinkChecker::advance(nopaxos::Network& network, Instant now) {
  if (now < send_at_) return;
  send_at_ = now + link_check_interval(window_);
  for (nopaxos::ReplicaIndex peer = 0; peer < nopaxos::kMaxReplicas; ++peer) {
    if (peer != self_) network.send(nopaxos::replica_node(peer), nopaxos::LinkCheck{heard_[self_]});
  }
}

void LinkChecker::receive(nopaxos::Node from, const nopaxos::LinkCheck& check, Instant now) {
  if (from.role == nopaxos::Role::kSequencer) sequencer_counts_until_.at(from.index) = now + 1s;
  if (from.role != nopaxos::Role::kReplica || from.index == self_) return;
  heard_.at(from.index) = check.incarnation;
  counts_until_[from.index] = now + window_;
}

nopaxos::Roster LinkChecker::heard(Instant now) const {
  nopaxos::Roster lately{};
  for (std::size_t peer = 0; peer < nopaxos::kMaxReplicas; ++peer) {
    if (now < counts_until_[peer]) lately[peer] = heard_[peer];
  }
  return lately;
}

Duration LinkChecker::oldest_proof(Instant now) const {
  return age_of_oldest_proof(counts_until_, window_, now);
}

std::uint8_t LinkChecker::heard_sequencers(Instant now) const {
  static_assert(nopaxos::kMaxSequencers <= 8);
  std::uint8_t bits = 0;
  for (std::size_t index = 0; index < nopaxos::kMaxSequencers; ++index) {
    if (now < sequencer_counts_until_[index]) bits |= 1U << index;
  }
  return bits;
}

}  // namespace tidelock::server
