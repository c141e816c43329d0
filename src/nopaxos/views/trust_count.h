#pragma once

#include <algorithm>
#include <array>
#include <cstddef>

#include "protocol/group.h"
#include "protocol/wal.h"

namespace tidelock::nopaxos {

struct Witnesses {
  ReplicaSet verified{};  // They witness a view by voting in it.
  ReplicaSet parked{};    // They cannot vote, and witness it by having it on disk.

  [[nodiscard]] bool named() const { return parked != ReplicaSet{}; }
  [[nodiscard]] bool has(ReplicaIndex place) const { return verified[place] || parked[place]; }
};

// Counts replicas by trust, to tell whether a view may start from their word.
class TrustCount {
 public:
  struct Disk {
    ReplicaIndex place = 0;
    Trust trust = Trust::kLost;
    Generation generation;
    Incarnation process;
    DiskEvidence evidence;
  };

  // `trusted` says that an operator has stated that this disk is not an old copy.
  void add(Trust trust, bool trusted = false) {
    ++(trust == Trust::kVerified ? verified_ : trust == Trust::kUnproven ? unproven_ : lost_);
    if (trust == Trust::kUnproven && !trusted) ++untrusted_;
  }
  // The same for a disk that holds its place, by the generations of the best log.
  void add(const Disk& disk, const Generations& present, bool trusted = false) {
    const auto& [place, own_trust, generation, process, evidence] = disk;
    const Trust trust = trust_of_copy(present, place, generation, own_trust);
    add(trust, trusted);
    if (trust == Trust::kLost) return;
    trusting_ += evidence.trusts_synced;
    verified_places_[place] = trust == Trust::kVerified;
    parked_places_[place] = evidence.parked();
    if (evidence.still_parked(present[place], generation, process)) {
      parked_[place] = {evidence, trusted};
    }
  }
  // A disk whose place is another's. A former holder counts as absent: its successor may be down
  // with all its data, so the place is not known to have forgotten anything. A disk that has never
  // been in a view is from a second `init`, and counts like an empty one. So does one
  // that runs at its successor's very home: it is an old copy, which has displaced that successor.
  void add_replaced(Trust own, const View& last_normal, bool at_successors_home = false) {
    if (own == Trust::kLost || last_normal == View{} || at_successors_home) add(Trust::kLost);
  }

  // A majority must remember everything. At most f disks have forgotten something, and as many of
  // those as are not known to be lost may hide among the unproven. Lost disks never use up
  // the whole allowance: one unproven disk may always be an old copy, unless all are trusted.
  [[nodiscard]] bool is_quorum(const Membership& group) const {
    if (trusting_ >= group.majority()) return true;
    std::size_t suspects = unproven_;
    std::size_t untrusted = untrusted_;
    for (const Parked& disk : parked_) {
      if (!is_vouched_for(disk.evidence)) continue;
      --suspects;
      untrusted -= disk.trusted ? 0 : 1;
    }
    const std::size_t failures = group.tolerated_failures();
    const std::size_t hidden = std::min(suspects, failures - std::min(failures, lost_));
    const std::size_t least_hidden = untrusted > 0 ? 1 : 0;
    return verified_ + unproven_ - std::max(hidden, least_hidden) >= group.majority();
  }
  [[nodiscard]] bool needs_unproven(const Membership& group) const {
    return verified_ < group.majority();
  }
  // How many must have voted in the view before it verifies an unproven disk. Then too few are left
  // that are verified and have not heard of that, even with f superseded copies, to form a view.
  [[nodiscard]] std::size_t witnesses(const Membership& group) const {
    if (required_witnesses(group).named()) return group.majority();
    return std::min(verified_, group.majority());
  }
  // Beside a parked disk, and short of a majority, the witnesses must be these very replicas: all
  // that could help to form a later view, or vouch for an image, without having heard of this one.
  [[nodiscard]] Witnesses required_witnesses(const Membership& group) const {
    if (parked_places_ == ReplicaSet{} || !needs_unproven(group)) return {};
    return {verified_places_, parked_places_};
  }

 private:
  struct Parked {
    DiskEvidence evidence;
    bool trusted = false;
  };

  // Any copy may lack the marker, and needs every voucher. So one voucher can tell the disk with
  // the marker that no copy has come first.
  [[nodiscard]] bool is_vouched_for(const DiskEvidence& disk) const {
    bool all_verified = disk.parked();
    bool one_remembers = false;
    for (ReplicaIndex place = 0; place < kMaxReplicas; ++place) {
      if (!disk.vouchers[place]) continue;
      all_verified = all_verified && verified_places_[place];
      one_remembers = one_remembers || verified_places_[place] || parked_[place].evidence.marked;
    }
    return disk.marked ? one_remembers : all_verified;
  }

  std::size_t verified_ = 0;
  std::size_t unproven_ = 0;
  std::size_t lost_ = 0;
  std::size_t untrusted_ = 0;  // Of the unproven.
  std::size_t trusting_ = 0;   // Of the verified and the unproven.
  ReplicaSet verified_places_{};
  ReplicaSet parked_places_{};
  std::array<Parked, kMaxReplicas> parked_{};  // Those of them whose names are current.
};

}  // namespace tidelock::nopaxos
