#pragma once

#include "admin/operator.h"

namespace tidelock::server {

// Orders every replica to trust the disks that are unproven in `status`, until the group has a view
// or has made no progress for `timeout`. Returns whether it has one.
bool order_trust(Operator& admin, const ClusterStatus& status, Duration timeout);

}  // namespace tidelock::server
