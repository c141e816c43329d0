#include "admin/recovery/disk_rank.h"

#include <algorithm>

namespace tidelock::server {
namespace {

using nopaxos::ReplicaStatus;
using nopaxos::Slot;

// Damage can hide that a history has had views.
bool is_first_snapshot(const ReplicaReport& replica) {
  return awaits_first_view(replica.status) && !replica.lacks;
}

// Release 0.5.0 did not record what a first snapshot was made from.
bool has_unknown_extent(const ReplicaReport& replica) {
  return is_first_snapshot(replica) && !replica.made_from;
}

// A disk whose view failed may know less to be committed than the snapshot's source did.
bool has_served_since(const ReplicaReport& replica, const ReplicaReport& first) {
  const ReplicaStatus& its = replica.status;
  return !is_first_snapshot(replica) &&
         its.session.resumed.value > first.status.hard_state.origin.value &&
         (its.session.opened_at <= its.hard_state.sync_point || has_unknown_extent(first));
}

}  // namespace

nopaxos::Extent extent_of(const ReplicaReport& replica) {
  if (is_first_snapshot(replica) && replica.made_from) return *replica.made_from;
  const ReplicaStatus& its = replica.status;
  const Slot committed = its.hard_state.sync_point;
  return {its.birth, its.halted ? std::min(its.executed, committed) : committed};
}

bool was_given_up(const ClusterStatus& status, std::uint8_t replica) {
  const ReplicaReport& first = *status.replicas[replica];
  const auto has_served = [&](const auto& other) {
    return other && has_served_since(*other, first);
  };
  return is_first_snapshot(first) && ((status.serving() && status.foreign(replica)) ||
                                      std::ranges::any_of(status.replicas, has_served));
}

// Among equals a first snapshot is the best, since it has the holds of its attempt.
DiskRank rank_of_disk(const ClusterStatus& status, std::uint8_t replica) {
  const ReplicaReport& report = *status.replicas[replica];
  const nopaxos::HardState& disk = report.status.hard_state;
  const bool is_current =
      is_first_snapshot(report) ? !was_given_up(status, replica) : !status.foreign(replica);
  return {disk.sync_point != Slot{}, is_current, extent_of(report).slot, disk.origin,
          disk.sync_point};
}

bool supersedes(const ClusterStatus& status, std::uint8_t source, std::uint8_t other) {
  const ReplicaReport& best = *status.replicas[source];
  const ReplicaReport& report = *status.replicas[other];
  const nopaxos::Extent ours = extent_of(best);
  const nopaxos::Extent theirs = extent_of(report);
  if (theirs.slot == Slot{}) return true;
  if (are_kin(ours.birth, theirs.birth)) return theirs.slot <= ours.slot;
  if (has_unknown_extent(best)) return false;
  if (has_unknown_extent(report) && has_served_since(best, report)) return true;
  // After an accepted loss slots count from its date, so this history began after that one ended.
  return report.status.session.resumed.value < ours.slot.value;
}

}  // namespace tidelock::server
