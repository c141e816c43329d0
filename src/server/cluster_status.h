// What the servers say about themselves, and what follows from that.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "nopaxos/status.h"

namespace tidelock::server {

// Datagrams that a server threw away.
struct Drops {
  std::uint64_t oversized = 0;
  std::uint64_t unauthentic = 0;  // Junk, truncated, forged, replayed or for another cluster.
  std::uint64_t malformed = 0;    // Properly sealed, but not a message.
};

struct ProcessReport {
  std::uint32_t pid = 0;
  Drops drops;
};

struct ReplicaReport {
  ProcessReport process;
  nopaxos::ReplicaStatus status;
};

struct SequencerReport {
  ProcessReport process;
  nopaxos::SequencerStatus status;
};

struct ControllerReport {
  ProcessReport process;
  std::uint64_t sequencers_restarted = 0;
};

// By index in the configuration; nothing for a server that did not answer.
struct ClusterStatus {
  std::vector<std::optional<ReplicaReport>> replicas;
  std::vector<std::optional<SequencerReport>> sequencers;
  std::vector<std::optional<ControllerReport>> controllers;

  // Of the highest view and session, should a deposed one not know yet.
  [[nodiscard]] std::optional<std::uint8_t> leader() const;
  [[nodiscard]] std::optional<std::uint8_t> active_sequencer() const;

  // There is a leader, a majority votes in its view, and its session's sequencer is active.
  [[nodiscard]] bool serving() const;
  // It is serving, and every server answers and every replica votes.
  [[nodiscard]] bool healthy() const;
};

}  // namespace tidelock::server
