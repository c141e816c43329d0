#pragma once

#include <cstdint>

#include "config/config.h"
#include "seal/key_file.h"
#include "server/config_fingerprint.h"
#include "storage/posix/posix_disk.h"

namespace tidelock::server {

// For how long after its keys were made a founder may start, and so skip the first wait. A founder
// cannot tell whether other disks have served under those keys, so none may grant that soon.
inline constexpr Duration kFoundingWindow = 1min;

// Where a replica's disk is, and whose it must be. Throws Error if the cluster key is unusable.
inline storage::PosixDisk::Options disk_options(const config::Config& config,
                                                std::uint8_t replica) {
  const seal::Keyring keyring = seal::read_keyring(config.cluster_key);
  return {.directory = config.replicas.at(replica).data,
          .owner = owner_of(config, keyring, replica),
          .marker_directory = config.replicas[replica].marker_directory,
          .unused_for = kFoundingWindow};
}

}  // namespace tidelock::server
