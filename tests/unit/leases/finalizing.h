#pragma once

#include "leases/logged_limits.h"
#include "unit/leases/harness.h"

namespace tidelock::leases {

// A Story that begins at cluster version 2, and goes on at version 3.
class Finalizing : public Story {
 protected:
  Finalizing() : Story(nopaxos::kVersion2) {}

  void finalize() {
    service.machine.configure(upgraded_config(service.machine.config(), {}));
    ASSERT_TRUE(restore_into(service.machine, snapshot_of(service.machine)));
  }
};

}  // namespace tidelock::leases
