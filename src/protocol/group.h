// Who takes part in the protocol.
#pragma once

#include <algorithm>
#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/strong.h"

namespace tidelock::nopaxos {

inline constexpr std::size_t kMinReplicas = 3;
inline constexpr std::size_t kMaxReplicas = 7;
inline constexpr std::size_t kMaxSequencers = 4;
inline constexpr std::size_t kMaxProxies = 64;

using ReplicaIndex = std::uint8_t;
using ReplicaSet = std::array<bool, kMaxReplicas>;
using SequencerSet = std::array<bool, kMaxSequencers>;

// One run of a replica's process, drawn at random when it starts.
using Incarnation = Opaque<struct IncarnationTag>;

enum class Role : std::uint8_t { kReplica, kSequencer, kProxy, kLast = kProxy };

// A place in the configuration. The process that runs there may change.
struct Node {
  Role role = Role::kReplica;
  std::uint8_t index = 0;

  friend constexpr auto operator<=>(Node, Node) = default;
};

constexpr Node replica_node(ReplicaIndex index) { return {Role::kReplica, index}; }
constexpr Node sequencer_node(std::uint8_t index) { return {Role::kSequencer, index}; }
constexpr Node proxy_node(std::uint8_t index) { return {Role::kProxy, index}; }

// Orders the member lists of one cluster. An operator's change is numbered above the date of the
// latest session, so no version is used twice even if committed writes are lost. Zero stands for
// the members at `init`.
using MembersVersion = Ordinal<struct MembersVersionTag>;
using MemberId = MembersVersion;  // The version that added the member.

// The replicas of one view. Every quorum is counted among its voters.
struct Membership {
  ReplicaSet voters{};
  ReplicaSet learners{};  // They follow the log, but neither count nor lead.
  MembersVersion version{};

  [[nodiscard]] constexpr bool has_changed() const { return version != MembersVersion{}; }
  [[nodiscard]] constexpr bool has(ReplicaIndex place) const {
    return voters[place] || learners[place];
  }
  [[nodiscard]] constexpr std::optional<ReplicaIndex> learner() const {
    const std::size_t place = std::ranges::find(learners, true) - learners.begin();
    return place < kMaxReplicas ? std::optional<ReplicaIndex>(place) : std::nullopt;
  }
  [[nodiscard]] constexpr std::size_t count_voters(const ReplicaSet& among) const {
    std::size_t count = 0;
    for (std::size_t place = 0; place < kMaxReplicas; ++place)
      count += voters[place] && among[place];
    return count;
  }
  [[nodiscard]] constexpr std::size_t size() const { return count_voters(voters); }
  [[nodiscard]] constexpr std::size_t majority() const { return size() / 2 + 1; }
  [[nodiscard]] constexpr std::size_t tolerated_failures() const {
    return size() - std::min(size(), majority());
  }
  [[nodiscard]] constexpr bool is_majority(const ReplicaSet& set) const {
    return count_voters(set) >= majority();
  }
  friend constexpr bool operator==(const Membership&, const Membership&) = default;
};

// The replicas that a cluster was made with.
struct Group {
  std::uint8_t replicas = 5;  // Odd, from kMinReplicas to kMaxReplicas.

  [[nodiscard]] constexpr Membership members() const {
    Membership founders;
    std::fill_n(founders.voters.begin(), std::min<std::size_t>(replicas, kMaxReplicas), true);
    return founders;
  }
  // NOLINTNEXTLINE(google-explicit-constructor): nothing is lost.
  constexpr operator Membership() const { return members(); }
  [[nodiscard]] constexpr std::size_t majority() const { return members().majority(); }
  [[nodiscard]] constexpr std::size_t tolerated_failures() const {
    return members().tolerated_failures();
  }
  friend constexpr bool operator==(Group, Group) = default;
};

// Once the members have changed, a message that quorums are counted by says in which membership.
template <class Body>
struct WithGroup {
  Body body;
  Membership group;
};

}  // namespace tidelock::nopaxos
