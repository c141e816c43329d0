#pragma once

#include "leases/logged_limits.h"
#include "unit/leases/harness.h"

namespace tidelock::leases {

// A Story that begins at cluster version 2, and goes on at version 3.
class Finalizing : public Story {
 protected:
  Finalizing() { configure(nopaxos::kVersion2, {1}); }

  void finalize() {
    configure(nopaxos::kVersion3, {2});
    ASSERT_TRUE(restore_into(service.machine, snapshot_of(service.machine)));
  }

 private:
  void configure(nopaxos::ClusterVersion version, nopaxos::ConfigNumber number) {
    nopaxos::ClusterConfig config = first_config(support::with_long_leases({}));
    config.version = version;
    config.number = number;
    service.machine.configure(config);
  }
};

}  // namespace tidelock::leases
