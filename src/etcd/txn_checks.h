// What can be said of a transaction without the keys' state. These look at both branches.
#pragma once

#include "etcd/api.pb.h"
#include "etcd/errors.h"

namespace tidelock::etcd {

[[nodiscard]] const Status* find_error_in(const pb::TxnRequest& txn);
[[nodiscard]] bool only_reads(const pb::TxnRequest& txn);
[[nodiscard]] bool names_a_revision(const pb::TxnRequest& txn);  // In any range, at any depth.
[[nodiscard]] bool is_serializable(const pb::TxnRequest& txn);

}  // namespace tidelock::etcd
