// The servers of a cluster whose members have changed, and the changes that are safe.
// See docs/members.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "protocol/group.h"
#include "protocol/view.h"

namespace tidelock::nopaxos {

// The member that has one place. A vacant place has no address.
struct MemberEntry {
  MemberId id;           // For a vacant place: the version that removed its member, if known.
  Bytes address;         // Where the other servers reach it, as a configuration file spells that.
  Bytes client_address;  // A replica has none, so a spare keeps its replacement_mark() here.
  Bytes zone;

  friend bool operator==(const MemberEntry&, const MemberEntry&) = default;
};

// The default value stands for the members that the configuration files list.
struct MemberList {
  Membership group;
  View made_in;  // The view whose starting log ends with this list.
  // GCC 12 crashes if these two are initialized with braces.
  std::array<MemberEntry, kMaxReplicas> replicas = decltype(replicas)();
  std::array<MemberEntry, kMaxSequencers> sequencers = decltype(sequencers)();
  // One bit for each index. Proxies announce their own addresses.
  std::uint64_t removed_proxies = 0;
  std::uint64_t proxies = 0;  // After a power cut, the sequencers wait for these.

  [[nodiscard]] MembersVersion version() const { return group.version; }
  // See config::ProxyRecord. Released servers decode no further field, and no spare gets this
  // entry.
  [[nodiscard]] Bytes& proxy_record() { return replicas.back().client_address; }
  [[nodiscard]] const Bytes& proxy_record() const { return replicas.back().client_address; }
  [[nodiscard]] Membership group_or(Group founders) const {
    return group.has_changed() ? group : founders.members();
  }
  friend bool operator==(const MemberList&, const MemberList&) = default;
};

// What a spare logs with its own addition, to say which replica it replaces.
[[nodiscard]] Bytes replacement_mark(ReplicaIndex replaced);
[[nodiscard]] std::optional<ReplicaIndex> marked_in(const MemberEntry& entry);
// The replica that the spare at `place` has yet to remove. Any later addition or removal of a
// replica ends that duty.
[[nodiscard]] std::optional<ReplicaIndex> replaced_by(ReplicaIndex place, const MemberList& list);

// Encoded. An operator's order with a list of this size fits a datagram.
inline constexpr std::size_t kMaxMemberListBytes = 800;

// Whether `next` differs from `present` in at most one replica, which is added as a learner,
// promoted or removed. Then every majority of the one meets every majority of the other.
[[nodiscard]] bool is_one_step(const Membership& present, const Membership& next);

}  // namespace tidelock::nopaxos
