#pragma once

#include <cstdint>

#include "config/config.h"
#include "server/charter.h"
#include "storage/posix/posix_disk.h"

namespace tidelock::server {

// Where a replica's disk is, and whose it must be.
inline storage::PosixDisk::Options disk_options(const config::Config& config,
                                                std::uint8_t replica) {
  return {.directory = config.replicas.at(replica).data,
          .owner = {charter_of(config), replica},
          .marker_directory = config.replicas[replica].marker_directory};
}

}  // namespace tidelock::server
