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
  void transact(pb::TxnRequest txn, TxnHandler on_end) {
    etcd::transact(cluster, follower, std::move(txn), std::move(on_end));
  }
  // Runs `job` after a barrier, unless the call is over by then. A failure finishes the call.
  void when_fresh(const CallPointer& call, std::function<void()> job);
  void finish_open_calls(const Status& status);

  std::atomic<std::size_t> bytes_in_progress = 0;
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
