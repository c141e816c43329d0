// The last step of a rolling upgrade. See docs/upgrades.md.
#pragma once

#include "admin/operator.h"

namespace tidelock::server {

// Returns false if the cluster had the latest version already. Throws ChangeFailed.
bool finalize_upgrade(Operator& admin, const config::Config& config);

}  // namespace tidelock::server
