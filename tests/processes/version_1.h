#pragma once

#include <cstdint>
#include <filesystem>

#include "admin/init.h"
#include "net/clock.h"
#include "net/entropy.h"
#include "storage/storage.h"

namespace tidelock::server {

// Makes the files, keys and disks as the previous release's `init --first` does.
inline void init_at_version_1(const config::Path& file, const config::Config& config) {
  create_config(file, config);
  create_cluster_key(config, seal::Roles::kWithout);
  create_client_key(config);
  for (std::size_t index = 0; index < config.replicas.size(); ++index) {
    const storage::PosixDisk::Options options = disk_options(config, index);
    std::filesystem::create_directories(options.directory);
    storage::PosixDisk disk(options);
    const Residence home(disk, options.owner, config.replicas[index].address.resolve());
    storage::format(disk, options.owner, net::system_entropy, {},
                    /*founder=*/true, nopaxos::kVersion1);
    disk.note_unused(net::now_counting_suspend());
  }
}

}  // namespace tidelock::server
