#pragma once

#include <cstdint>
#include <filesystem>

#include "admin/founding/init.h"
#include "leases/machine/lease_machine.h"
#include "net/clock.h"
#include "net/entropy.h"
#include "storage/storage.h"

namespace tidelock::server {

// Makes the files and keys of release 0.2.0, and disks with an empty state of cluster version 1.
inline void init_at_version_1(const config::Path& file, const config::Config& config) {
  create_config(file, config);
  create_cluster_key(config, seal::Roles::kWithout);
  create_client_key(config);
  const Bytes state = leases::LeaseMachine(config.limits)
                          .successor_snapshot(config.limits, leases::LeaseMachine::Keys::kInForce);
  for (std::size_t index = 0; index < config.replicas.size(); ++index) {
    const storage::PosixDisk::Options options = disk_options(config, index);
    std::filesystem::create_directories(options.directory);
    storage::PosixDisk disk(options);
    const Residence home(disk, options.owner, config.replicas[index].address.resolve());
    storage::format(disk, options.owner, net::system_entropy, state,
                    /*founder=*/true, nopaxos::kVersion1);
    disk.note_unused(net::now_counting_suspend());
  }
}

}  // namespace tidelock::server
