// The disks that a cluster of an earlier version leaves. No code serves such a version any more, so
// its log is made up here, and the invariants are told of its stamps, writes and votes.
#pragma once

#include <vector>

#include "sim/cluster.h"

namespace tidelock::sim {

struct OldCluster {
  nopaxos::View view;
  std::vector<nopaxos::LoggedEntry> log;  // The longest. A majority has only some of it.
  std::vector<leases::Validate> saved_leases;
};

// For a cluster whose plan has old disks, before any server starts. The seed decides how much of
// the log each disk has, and how much of that it knows to be committed.
OldCluster write_old_disks(Cluster& cluster);

}  // namespace tidelock::sim
