#include "storage/verdict.h"

#include <fmt/core.h>

namespace tidelock::storage {

using nopaxos::Trust;

Verdict judge(const Evidence& evidence) {
  const auto& [damage, on_disk, marker, has_marked_write, has_unmarked_run, birth] = evidence;
  if (!damage.empty()) return {Trust::kLost, damage};
  if (on_disk == Trust::kLost) {
    return {Trust::kLost, "the disk was found empty, corrupt or old at an earlier start"};
  }
  // Such a marker knows no more of this disk than a rebooted machine does. Elections still heed it.
  if (marker && !has_marked_write && !nopaxos::are_kin(marker->log.birth, birth)) {
    return {Trust::kUnproven, "the marker is another history's, so the disk may be an old copy"};
  }
  if (marker && !has_marked_write && !has_unmarked_run) {
    return {Trust::kLost, fmt::format("the disk lacks write {}, which this machine synced, so it "
                                      "is an old copy or the end of its journal is corrupt",
                                      marker->write.value)};
  }
  if (on_disk == Trust::kUnproven) {
    return {Trust::kUnproven,
            "no view has verified the disk since it was made or the machine "
            "started"};
  }
  if (!marker) {
    return {Trust::kUnproven,
            "there is no marker, as after a reboot, so the disk may be an old copy"};
  }
  if (has_unmarked_run) {
    return {Trust::kUnproven, "the disk has run without this marker, so it may be an old copy"};
  }
  return {Trust::kVerified, ""};
}

}  // namespace tidelock::storage
