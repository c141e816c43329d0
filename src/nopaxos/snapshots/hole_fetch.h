#pragma once

#include <map>
#include <optional>

#include "nopaxos/holed_log.h"
#include "nopaxos/network.h"
#include "nopaxos/timing.h"

namespace tidelock::nopaxos {

// Asks every peer for the entries that a HoledLog lacks, and one peer at a time for a snapshot if
// nobody has them. It uses the requests of a laggard, which any replica answers, serving or not.
class HoleFetch {
 public:
  HoleFetch(HoledLog& log, Network& network, const Timing& timing, Instant now)
      : log_(log), network_(network), timing_(timing), progressed_at_(now) {}

  void receive(ReplicaIndex from, const Message& message, Instant now);
  // The log up to `covered` is in the replica's own snapshot.
  void advance(const ReplicaSet& peers, Slot covered, Instant now);
  // Null until one has arrived whole. It completes the log.
  [[nodiscard]] const FetchedSnapshot* snapshot() const;

 private:
  struct Download {
    SnapshotOffer offer;
    FetchedSnapshot snapshot;
    std::map<std::uint64_t, Bytes> early;
    std::uint64_t next_chunk = 0;
    std::uint64_t asked_until = 0;
    Instant heard_at;
  };

  void take(const Chunk& chunk, Instant now);
  void ask_for_entries(const ReplicaSet& peers, Slot covered);
  void ask_for_a_snapshot(const ReplicaSet& peers, Instant now);
  void ask_for_chunks();

  HoledLog& log_;
  Network& network_;
  Timing timing_;
  Instant progressed_at_;
  Instant repeated_at_;
  Slot lowest_asked_{UINT64_MAX};
  ReplicaIndex donor_ = 0;
  Instant donor_chosen_at_;
  std::optional<Download> download_;
};

}  // namespace tidelock::nopaxos
