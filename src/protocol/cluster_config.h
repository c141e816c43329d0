// What all servers must agree on: the cluster's version, its members and its limits. It is an entry
// in the log, so every replica changes over at the same slot. See docs/internals/replication.md.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/bytes.h"
#include "base/strong.h"
#include "protocol/batch.h"
#include "protocol/member_list.h"
#include "wire/cursor.h"

namespace tidelock::nopaxos {

// Names a set of formats, messages and lease rules. A server uses none beyond its cluster's
// version, which `tidelock upgrade finalize` raises.
using ClusterVersion = std::uint32_t;
inline constexpr ClusterVersion kVersion1 = 1;  // Its log has no ClusterConfig.
inline constexpr ClusterVersion kVersion2 = 2;
inline constexpr ClusterVersion kVersion3 = 3;
inline constexpr ClusterVersion kVersion4 = 4;  // journal/cluster-version-4.md lists its changes.
inline constexpr ClusterVersion kVersion5 = 5;  // journal/cluster-version-5.md lists its changes.
inline constexpr ClusterVersion kLatestVersion = kVersion5;
// The log of an earlier version is only replayed. Its first new view lifts it to this one.
inline constexpr ClusterVersion kOldestServedVersion = kVersion3;

using ConfigNumber = Ordinal<struct ConfigNumberTag>;

// The default value stands for a log with no such entry. The servers' files then decide.
struct ClusterConfig {
  ClusterVersion version = kVersion1;  // It stays the first field in every version.
  ConfigNumber number;                 // One more than that of the entry before.
  MemberList members;
  Bytes limits;  // The state machine's, in its own encoding.

  friend bool operator==(const ClusterConfig&, const ClusterConfig&) = default;
};

inline constexpr std::size_t kMaxConfigBytes =
    1200;  // Encoded. A report of it must fit a datagram.

// Why a replica does not propose a ClusterConfig.
enum class ConfigRefusal : std::uint8_t {
  kNotLeader,
  kUnderWay,     // The previous change is not finished.
  kStale,        // The proposal does not follow the latest configuration.
  kNoMajority,   // No majority has answered the leader just now.
  kUnsupported,  // Its version is unknown or lower than the present one, or it is too large.
  kLast = kUnsupported,
};

// From version 2 on, a snapshot begins with the configuration in force. At version 1 this appends
// nothing.
void put_snapshot_config(Bytes& out, const ClusterConfig& config);
// Reads what put_snapshot_config() wrote. A failure is left in `in`.
[[nodiscard]] ClusterConfig get_snapshot_config(wire::Cursor& in);
// The version of the snapshot that begins with `head`, of which two bytes are enough.
[[nodiscard]] ClusterVersion snapshot_version(ByteView head);

}  // namespace tidelock::nopaxos
