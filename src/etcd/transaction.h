#pragma once

#include "etcd/follower.h"

namespace tidelock::etcd {

// The response's header has only its revision. It means nothing if there is a failure.
using TxnHandler = std::function<void(const Status* failure, pb::TxnResponse& response)>;

// Runs it linearizably, and at most once. After kTimedOut it may have run, or may yet.
void transact(Cluster& cluster, Follower& follower, pb::TxnRequest txn, TxnHandler on_end);

}  // namespace tidelock::etcd
