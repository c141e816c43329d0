#pragma once

#include "base/entropy.h"
#include "nopaxos/journal.h"
#include "nopaxos/network.h"
#include "nopaxos/settings.h"
#include "nopaxos/snapshot_store.h"
#include "nopaxos/state_machine.h"
#include "nopaxos/status.h"

namespace tidelock::nopaxos {

// Everything outside a replica. It must outlive the replica.
struct Surroundings {
  Network& network;
  Journal& journal;
  SnapshotStore& snapshots;
  StateMachine& machine;
  Entropy entropy;
};

// One replica, with no I/O and no thread of its own. Its host passes in whatever has arrived, and
// then calls advance().
class Replica {
 public:
  Replica(ReplicaIndex self, const Settings& settings, Surroundings surroundings,
          Recovered recovered, Instant now);

  void receive(Node from, const Message& message, Instant now);
  // A hint that nothing listens at `node` any more. It only shortens a timeout.
  void unreachable(Node node, Instant now);
  // Does a bounded amount of work and returns when to call again: `now` if there is more. Call it
  // sooner after receive(), and whenever the journal or the snapshot store has made progress.
  Instant advance(Instant now);

  // An operator's word that this replica's disk has forgotten nothing.
  void vouch();

  [[nodiscard]] ReplicaStatus status() const;
  // The entry at `slot`, or null if the log does not hold it.
  [[nodiscard]] const LoggedEntry* logged(Slot slot) const;
};

}  // namespace tidelock::nopaxos
