#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <set>

#include "protocol/read_messages.h"
#include "sim/annals.h"
#include "sim/log_tree.h"
#include "sim/reference.h"

namespace tidelock::sim {

// Checks each result of a read that bypassed the log, as a follower sends it. That state may be
// older than the end of the committed log, so it is rebuilt by a replay of its own.
class UnloggedReads {
 public:
  UnloggedReads(const Plan& plan, const LogTree& logs, const Annals& annals)
      : plan_(plan), logs_(logs), annals_(annals) {}

  void on_batch(const nopaxos::ReadBatch& batch);
  void on_results(const nopaxos::ReadResults& results);
  // Whether the committed state at `slot` has given this call that result.
  [[nodiscard]] bool gave(nopaxos::ConnectionId connection, nopaxos::CallId call,
                          nopaxos::Slot slot, ByteView result) const;

 private:
  struct Replay {
    Replay(const Plan& plan, const Annals& annals)
        : reference(plan, /*fingerprints=*/false), annals(annals.rewound()) {}

    Reference reference;
    Annals annals;
    std::set<std::pair<leases::ClientId, leases::RequestNumber>> writes;
  };

  Replay& replay_to(nopaxos::Slot slot);

  const Plan& plan_;
  const LogTree& logs_;
  const Annals& annals_;
  std::list<Replay> replays_;  // The one that has got furthest is first.
  absl::flat_hash_map<std::pair<nopaxos::SessionNumber, nopaxos::ReadBatchNumber>, Bytes> batches_;
  absl::flat_hash_map<std::pair<nopaxos::ConnectionId, nopaxos::CallId>,
                      std::vector<std::pair<nopaxos::Slot, Bytes>>>
      results_;
};

}  // namespace tidelock::sim
