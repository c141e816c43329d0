#pragma once

#include <cstdint>

#include "config/config.h"
#include "seal/key_file.h"
#include "server/charter.h"
#include "storage/posix/posix_disk.h"

namespace tidelock::server {

// Where a replica's disk is, and whose it must be. Throws Error if the cluster key is unusable.
inline storage::PosixDisk::Options disk_options(const config::Config& config,
                                                std::uint8_t replica) {
  return {.directory = config.replicas.at(replica).data,
          .owner = owner_of(config, seal::read_keyring(config.cluster_key), replica),
          .marker_directory = config.replicas[replica].marker_directory};
}

}  // namespace tidelock::server
