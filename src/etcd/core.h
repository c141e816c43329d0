#pragma once

#include <absl/container/flat_hash_set.h>

#include "etcd/call.h"
#include "etcd/renewals.h"
#include "etcd/transaction.h"
#include "etcd/watchers.h"

namespace tidelock::etcd {

// What etcd's services share. Other threads use only what is constant or atomic, and post().
struct Core {
  // `urls` are the fronts', of which ours is the first.
  Core(const api::Setup& setup, const Bytes& space, const std::vector<std::string>& urls);
  ~Core() { cluster.close(); }

  [[nodiscard]] const Mirror& mirror() { return follower.mirror(); }
  void transact(pb::TxnRequest txn, TxnHandler on_end,
                Cluster::Wait wait = Cluster::Wait::kForTimeout) {
    etcd::transact(cluster, follower, std::move(txn), std::move(on_end), wait);
  }
  // Runs `job` after a barrier, unless the call is over by then. A failure finishes the call.
  void when_fresh(const CallPointer& call, std::function<void()> job);
  // Runs `job` after a barrier, however long the front takes to be current, unless it closes first.
  void once_current(std::function<void()> job);
  void soon(std::function<void()> job);  // After a pause between tries, unless it closes first.
  // For a call that takes no barrier. False if the front's standing has finished it instead.
  [[nodiscard]] bool admits(Call& call, Standing::Need need) const;
  void end_hopeless_calls();
  void stop();  // It ends all streams and waits, now and from now on.

  std::atomic<std::size_t> bytes_in_progress = 0;
  std::atomic<std::size_t> contenders = 0;  // Those that may yet have a key to withdraw.
  const struct Members {
    pb::Header header;
    pb::MembersResponse list;
  } members;
  Cluster cluster;
  Follower follower;
  Watchers watchers{mirror()};
  Renewals renewals{cluster};
  absl::flat_hash_set<CallPointer> open_calls;  // Those with a Session.
  bool is_stopping = false;
};

}  // namespace tidelock::etcd
