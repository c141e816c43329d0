// What an accepted loss makes of the writes at the end of the remaining logs.
//
// Such a write was either confirmed or barred, and only the lost disks knew which. So none is
// executed, and whatever one mentions is held until an operator decides. See
// journal/bugs/a-cordon-beyond-the-sync-point.md.
#pragma once

#include <map>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "leases/operations/operations.h"
#include "leases/tails/tail_records.h"
#include "protocol/cluster_config.h"

namespace tidelock::leases {

// What one log mentions beyond the state from which the new history begins. Everything else that a
// write can change ends with the loss. Replicas send it to commands, so its encoding is a format.
struct Tail {
  struct Name {  // Of a Cordon or an Uncordon.
    Bytes name;
    nopaxos::Credential by;
    Bytes reason;
  };
  std::vector<Name> names;
  std::vector<Bytes> principals;
  nopaxos::ClusterConfig committed;             // The latest that the log proves to be committed,
  std::vector<nopaxos::ClusterConfig> doubted;  // and those after that.
  std::vector<Principal> accounts;              // Of that state, if this is its replica's.
  // An earlier attempt has replaced this log by a first snapshot, which no group has served from.
  // So `names` are all of its cordons, and whatever differs in `accounts` counts as mentioned.
  bool is_snapshot = false;
  // The log's, and the staged parts of that state; or the anchors that such a snapshot waits out.
  TailWrites records;
};

// Makes a Tail from a log's entries, in their order. It takes room for each mention only once.
class TailReader {
 public:
  explicit TailReader(nopaxos::ClusterConfig committed) : committed_(std::move(committed)) {}

  void read(const nopaxos::Request& request);
  void read(const nopaxos::ClusterConfig& config);
  // What is read from now on lies beyond damage. It may be of a log that has replaced the one
  // before, or was replaced itself, so it proves no configuration to be committed.
  void pass_hole() { is_beyond_hole_ = true; }
  [[nodiscard]] Tail tail() const;

 private:
  std::map<std::pair<Bytes, nopaxos::Credential>, Bytes> reasons_;
  std::set<Bytes> principals_;
  TailWrites records_;
  nopaxos::ClusterConfig committed_;
  std::vector<nopaxos::ClusterConfig> doubted_;
  bool is_beyond_hole_ = false;
};

[[nodiscard]] Tail tail_of_snapshot(const std::vector<Cordon>& cordons,
                                    std::vector<Principal> accounts,
                                    const nopaxos::ClusterConfig& config);

// The last field of Holds: the longest anchor that the tails ask for, in each space. It is empty
// below cluster version 5, and then takes no byte, so that a replica of 0.5.0 reads those Holds.
struct TailAnchors {
  std::vector<std::pair<Bytes, Millis>> by_space;
};

template <wire::Writer Out>
void put(Out& out, const TailAnchors& anchors) {
  for (const auto& [space, ttl] : anchors.by_space) {
    wire::put(out, space);
    wire::put(out, ttl);
  }
}
inline void get(wire::Cursor& in, TailAnchors& anchors) {
  while (in.ok() && !in.rest().empty()) {
    auto& [space, ttl] = anchors.by_space.emplace_back();
    wire::get(in, space);
    wire::get(in, ttl);
  }
}

// What the first snapshot of the new history imposes. Its encoding is a format too.
struct Holds {
  std::vector<Cordon> cordons;    // The operator's. Each has the reason that a tail gave, if any.
  std::vector<Bytes> principals;  // Each gets no rights, and a key that nobody has.
  Serial serial = 0;              // For those keys: a fresh_serial().
  // The highest version and TTL ceiling, and the lowest of each limit, that may have been in force.
  nopaxos::ClusterConfig config;
  TailAnchors anchors{};
};

// The configurations that may have been the last to be committed. The first is known to be
// committed.
[[nodiscard]] std::vector<nopaxos::ClusterConfig> possible_configs(std::span<const Tail> tails);
// The first of `tails` is that of the replica which makes the snapshot.
[[nodiscard]] Holds holds_for(std::span<const Tail> tails, Serial serial);
// Those that their senders may have had the right to make.
[[nodiscard]] std::vector<DoubtedCommit> doubted_commits(std::span<const Tail> tails);
// Each once, in the order of the logs.
[[nodiscard]] std::vector<RecordWrite> doubted_space_changes(std::span<const Tail> tails);
[[nodiscard]] std::vector<RivalTimeChange> doubted_rival_times(std::span<const Tail> tails);

}  // namespace tidelock::leases
