#pragma once

#include "etcd/follower.h"

namespace tidelock::etcd {

// The response's header has only its revision. After a failure the rest means nothing, and that
// revision is zero unless the transaction is known to have run.
using TxnHandler = std::function<void(const Status* failure, pb::TxnResponse& response)>;

// Runs it linearizably, and at most once. After kTimedOut it may have run, or may yet.
void transact(Cluster& cluster, Follower& follower, pb::TxnRequest txn, TxnHandler on_end,
              Cluster::Wait wait);

}  // namespace tidelock::etcd
