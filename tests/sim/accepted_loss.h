#pragma once

#include "sim/cluster.h"

namespace tidelock::sim {

// One run of `tidelock accept-loss`, for the replicas that are up, in steps between which an
// operator may stop. Unlike the command, it does not ask whether the group needs it.
class LossAttempt {
 public:
  LossAttempt(Cluster& cluster, leases::Millis wait);

  [[nodiscard]] nopaxos::Slot origin() const { return loss_.origin; }
  [[nodiscard]] ReplicaHost& source() const { return cluster_.replicas()[loss_.source]; }

  void order(ReplicaHost& replica) const;  // Nothing, if it is not the process that was up.
  void order_all() const;
  void begin() const;   // Nothing, unless a majority was up and all of those hold the order.
  void finish() const;  // Repeats both until the history has a leader.

 private:
  Cluster& cluster_;
  std::map<nopaxos::ReplicaIndex, nopaxos::Incarnation> present_;
  nopaxos::AcceptedLoss loss_;
  leases::Limits limits_;
};

// A trial: replicas are emptied, down or on stand-in machines, and a careless operator accepts the
// loss: half way, twice, amid crashes, and while the missing disks return. No token may be issued
// twice and no lease have two valid holders, and service must resume once the operator takes care.
void accepted_loss(Cluster& settled);

}  // namespace tidelock::sim
