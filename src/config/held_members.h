#pragma once

#include <span>
#include <string>
#include <vector>

#include "config/config.h"
#include "protocol/cluster_config.h"

namespace tidelock::config {

struct HeldMembers {
  nopaxos::MemberList list;
  std::vector<std::string>
      removed;  // By a change that may not have been committed, as in "proxy 1".
};

// The servers with which an accepted loss goes on, as seed_members() gives them. `committed` is
// what the running servers know, and `possible` is from leases::possible_configs(). A proxy or a
// sequencer that any of those removes stays removed. The replicas are for the caller to decide, as
// an election would: the log of the latest view has every removal that was confirmed.
[[nodiscard]] HeldMembers hold_members(nopaxos::MemberList committed,
                                       std::span<const nopaxos::ClusterConfig> possible,
                                       const Config& file);

}  // namespace tidelock::config
