#pragma once

#include <filesystem>

#include "config/config.h"

namespace tidelock::server {

// Release 0.4.0 ends a recovery's wait by a record beside the cluster key, which later releases do
// not keep up. Without it, that release waits for the operator too.
inline void discard_ttl_record(const config::Config& config) {
  std::error_code read_only;
  std::filesystem::remove(config::Path(config.cluster_key).replace_extension("longest-ttl"),
                          read_only);
}

}  // namespace tidelock::server
