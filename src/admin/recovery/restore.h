// Making a new cluster from a backup. The reasoning is in journal/restore.md.
#pragma once

#include "admin/recovery/backup.h"

namespace tidelock::server {

// These throw Error, having changed nothing, if it would not be safe.

// Once for each new cluster: makes its keys, and notes in its configuration (a cluster on this
// machine, if there is no `file`) where its tokens start and when it may first grant. The operator
// states that no server runs at the `destroyed` addresses.
config::Config found_successor(const config::Path& file, const Backup& backup,
                               std::uint64_t tokens_above,
                               const std::vector<std::string>& destroyed = {});

// Those that were in force, but for any that the file has changed since the backup.
[[nodiscard]] leases::Limits restored_limits(const config::Config& config, const Backup& backup);

void restore_disks(const config::Config& config, const Backup& backup,
                   const std::vector<unsigned>& replicas);

}  // namespace tidelock::server
