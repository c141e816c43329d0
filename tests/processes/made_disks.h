#pragma once

#include <filesystem>

#include "config/config.h"

namespace tidelock::server {

// Lets `init` or `restore` make a disk again, as on another machine that has a copy of the key.
inline void forget_made_disks(const config::Config& config) {
  for (const auto& file : std::filesystem::directory_iterator(config.cluster_key.parent_path())) {
    if (file.path().extension().string().starts_with(".disks-of-")) std::filesystem::remove(file);
  }
}

}  // namespace tidelock::server
