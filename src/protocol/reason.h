// Why the group changed its view or its session. docs/internals/replication.md explains each
// reason.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

namespace tidelock::nopaxos {

enum class Reason : std::uint8_t {
  kStartup,
  kLeaderSilent,
  kLeaderExited,
  kHandover,
  kQuorumLost,
  kSlowDisk,
  kNoAnswers,
  kElectionFailed,
  kReplicaRejoined,
  kSequencerSilent,
  kSequencerExited,
  kSequencerStopping,
  kSequencerClock,
  kFailover,
  kSlowLeader,
  kSequencerUnreachable,
  kReconfigured,
  kLast = kReconfigured,
};

inline constexpr auto kReasonNames = std::to_array<std::string_view>(
    {"startup", "leader_silent", "leader_exited", "handover", "quorum_lost", "slow_disk",
     "no_answers", "election_failed", "replica_rejoined", "sequencer_silent", "sequencer_exited",
     "sequencer_stopping", "sequencer_clock", "failover", "slow_leader", "sequencer_unreachable",
     "reconfigured"});
static_assert(kReasonNames.size() == static_cast<std::size_t>(Reason::kLast) + 1);

constexpr std::string_view name(Reason reason) {
  return kReasonNames[static_cast<std::size_t>(reason)];
}

// Why one view began.
struct ViewReasons {
  Reason view = Reason::kStartup;
  std::optional<Reason> session;  // Set if the view also opened a session.
};

// What one replica has seen of view changes, or of session changes, since it started.
struct Changes {
  // Only those that it led, so that the sum over all replicas counts each change once.
  std::array<std::uint64_t, kReasonNames.size()> by_reason{};
  std::optional<Reason> last;

  void record(Reason reason, bool led) {
    by_reason[static_cast<std::size_t>(reason)] += led ? 1 : 0;
    last = reason;
  }
  std::uint64_t operator[](Reason reason) const {
    return by_reason[static_cast<std::size_t>(reason)];
  }
};

}  // namespace tidelock::nopaxos
