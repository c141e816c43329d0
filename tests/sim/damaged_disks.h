// A sweep in which a majority of the disks is damaged at once, and must be repaired from the rest.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "sim/cluster.h"
#include "storage/frame.h"

namespace tidelock::sim {

inline constexpr std::string_view kDamagedDisksTrial = "damaged disks";

struct FrameOnDisk {
  std::string file;
  std::size_t offset = 0;
  storage::Frame frame;
};
// Those that a start would replay, in order.
[[nodiscard]] std::vector<FrameOnDisk> frames_of(const ReplicaHost::DiskImage& image);
// Empty if there is no snapshot.
[[nodiscard]] std::string latest_snapshot_of(const ReplicaHost::DiskImage& image);

// Lets every disk finish its writes, and then cuts the power.
void cut_power_between_writes(Cluster& cluster);

void live_with_damaged_disks(Cluster& cluster);

}  // namespace tidelock::sim
