#pragma once

#include <span>

#include "nopaxos/skipped_request.h"
#include "nopaxos/snapshot_store.h"
#include "storage/disk.h"

namespace tidelock::server {

// Makes sure that the state on this disk comes from skipping exactly the `configured` requests, and
// records on the disk that it will from now on. Returns them. Throws an Error, and changes nothing,
// if the snapshot was made without one of them, or if one that the disk has recorded is missing.
std::span<const nopaxos::SkippedRequest> accept_skipped_requests(
    std::span<const nopaxos::SkippedRequest> configured, storage::Disk& disk,
    nopaxos::SnapshotStore& snapshots);

}  // namespace tidelock::server
