#pragma once

#include "sim/cluster.h"

namespace tidelock::sim {

// A trial: so many disks are emptied or down that the group has no quorum, and an operator runs
// `vouch --saved-writes-may-be-lost` until it has one. Service must resume, with no token issued
// twice and no two believers in one lease.
void accepted_loss(Cluster& settled);

}  // namespace tidelock::sim
