// A backup is one file: a line that names the format, a BackupLabel, the ids of the cluster keys, a
// snapshot, and a checksum of all those. One that may be stale has a line before them that says so,
// and release 0.5.0, which would take it for current, does not open it.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <vector>

#include "admin/cluster_status.h"
#include "config/config.h"
#include "leases/machine/lease_machine.h"

namespace tidelock::server {

using WallTime = std::chrono::sys_time<std::chrono::microseconds>;
[[nodiscard]] WallTime wall_time();

// Told how much of some long work is done.
using OnProgress =
    std::function<void(std::string_view work, std::uint64_t done, std::uint64_t all)>;

struct BackupLabel {
  Bytes cluster_id;
  leases::Limits limits;  // The file's. From cluster version 2 on, the snapshot has those in force.
  std::vector<Bytes> server_addresses;
  WallTime taken_at;
  nopaxos::Slot slot;
};

// A backup that has been read through, and found whole.
struct Backup {
  BackupLabel label;
  std::vector<seal::KeyId> key_ids;            // The cluster key's lineage.
  std::optional<leases::Limits> first_limits;  // The file's. Backups have them from format 9 on.
  bool may_be_stale = false;  // The cluster was not serving, so it may lack confirmed writes.
  std::string checksum;
  std::uint64_t bytes = 0;
  std::unique_ptr<leases::LeaseMachine> state;  // Only skimmed, so it has no leases.
};

// The replica whose copy is the most complete; but a follower, if one can do. Throws if none that
// answers has any data.
[[nodiscard]] std::uint8_t choose_donor(const ClusterStatus& status);

// Where the replicas, spares and sequencers listen for peers: as written, and as resolved now.
[[nodiscard]] std::vector<Bytes> server_addresses(const config::Config& config);

// These throw Error. `file` appears whole or not at all, and is never overwritten. The survey that
// gave `status` must have begun after `began`. Unless it shows a serving cluster, the backup is
// marked as one that may be stale.
Backup take_backup(const config::Config& config, WallTime began, ClusterStatus status,
                   const config::Path& file, std::uint64_t bytes_per_second,
                   const OnProgress& on_progress);
Backup read_backup(const config::Path& file, const OnProgress& on_progress);

}  // namespace tidelock::server
