#pragma once

#include <absl/container/btree_set.h>

#include <optional>
#include <vector>

#include "nopaxos/chunk_fetch.h"
#include "nopaxos/holed_log.h"
#include "nopaxos/network.h"

namespace tidelock::nopaxos {

// Asks every peer for the entries that a HoledLog lacks, and one peer at a time for a snapshot if
// nobody has them. It uses the requests of a laggard, which any replica answers, serving or not.
class HoleFetch {
 public:
  HoleFetch(HoledLog& log, Network& network, const Settings& settings, Instant now);

  void receive(ReplicaIndex from, const Message& message, Instant now);
  // The log up to `covered` is in the replica's own snapshot.
  void advance(const ReplicaSet& peers, Slot covered, Agenda& agenda);
  // Null until one has arrived whole. It completes the log.
  [[nodiscard]] const FetchedSnapshot* snapshot() const;
  // How much of a snapshot has arrived, if a peer has offered one.
  [[nodiscard]] std::optional<std::uint8_t> percent() const;

 private:
  struct Download {
    ChunkFetch chunks;
    FetchedSnapshot snapshot;
    Instant heard_at;
  };
  // The log is proved downwards, so a fetcher's items count down from `top_`.
  struct Peer {
    Fetcher fetcher;
    absl::btree_set<std::uint64_t> given;  // Its entry for a slot may be of another log.
  };

  void take(Peer& peer, const LogEntry& entry, Instant now);
  void take(const Chunk& chunk, Instant now);
  void ask_for_entries(const ReplicaSet& peers, Slot covered, Agenda& agenda);
  void ask_for_a_snapshot(const ReplicaSet& peers, Agenda& agenda);

  HoledLog& log_;
  Network& network_;
  Settings settings_;
  Timing timing_;
  Slot top_;
  std::vector<Peer> peers_;
  Instant progressed_at_;
  Instant forget_given_at_;
  ReplicaIndex donor_ = 0;
  Instant donor_chosen_at_;
  Instant ask_donor_at_;
  std::optional<Download> download_;
};

}  // namespace tidelock::nopaxos
