#include "etcd/txn_checks.h"

#include <algorithm>
#include <set>
#include <vector>

#include "etcd/mirror.h"

namespace tidelock::etcd {
namespace {

using Ops = google::protobuf::RepeatedPtrField<pb::RequestOp>;

constexpr int kMostOps = 128;  // In a list, and those around it. It is etcd's default.
constexpr std::size_t kMostWrites = 2 * leases::kMaxCommitRecords;  // Over all branches.

const Status* error_in_txn(const pb::TxnRequest& txn, int most_ops);

const Status* error_in_op(const pb::RequestOp& op, int most_ops) {
  if (op.has_request_txn()) return error_in_txn(op.request_txn(), most_ops);
  if (op.has_request_range()) {
    const pb::RangeRequest& range = op.request_range();
    if (range.key().empty()) return &error::kEmptyKey;
    const bool is_known = pb::RangeRequest::Order_IsValid(range.sort_order()) &&
                          pb::RangeRequest::Target_IsValid(range.sort_target());
    return is_known ? nullptr : &error::kInvalidSort;
  }
  if (op.has_request_put()) {
    const pb::PutRequest& put = op.request_put();
    if (put.key().empty()) return &error::kEmptyKey;
    if (put.ignore_value() && !put.value().empty()) return &error::kValueProvided;
    return put.ignore_lease() && put.lease() != 0 ? &error::kLeaseProvided : nullptr;
  }
  if (!op.has_request_delete_range()) return &error::kKeyNotFound;
  return op.request_delete_range().key().empty() ? &error::kEmptyKey : nullptr;
}

const Status* error_in_txn(const pb::TxnRequest& txn, int most_ops) {
  most_ops -= std::max({txn.compare_size(), txn.success_size(), txn.failure_size()});
  if (most_ops < 0) return &error::kTooManyOps;
  for (const pb::Compare& compare : txn.compare()) {
    if (compare.key().empty()) return &error::kEmptyKey;
  }
  for (const Ops* ops : {&txn.success(), &txn.failure()}) {
    for (const pb::RequestOp& op : *ops) {
      if (const Status* error = error_in_op(op, most_ops)) return error;
    }
  }
  return nullptr;
}

// All that some operations may write.
struct Writes {
  std::set<ByteView> puts;
  std::vector<KeyRange> deletes;

  [[nodiscard]] bool deletes_any_put_of(const Writes& other) const {
    return std::ranges::any_of(deletes, [&](const KeyRange& keys) {
      const auto first = other.puts.lower_bound(keys.from);
      return first != other.puts.end() && keys.contains(*first);
    });
  }
  void absorb(Writes& other) {  // That keeps only the puts which both had.
    puts.merge(other.puts);
    std::ranges::move(other.deletes, std::back_inserter(deletes));
  }
};

// A key that is put may be in no other write that can run with that one.
const Status* gather_writes(const pb::TxnRequest& txn, Writes& all, std::size_t& count) {
  for (const Ops* ops : {&txn.success(), &txn.failure()}) {
    Writes branch;
    for (const pb::RequestOp& op : *ops) {
      Writes own;
      if (op.has_request_put()) own.puts.insert(op.request_put().key());
      if (const auto& erase = op.request_delete_range(); op.has_request_delete_range()) {
        own.deletes.push_back(range_of(erase.key(), erase.range_end()));
      }
      count += own.puts.size() + own.deletes.size();
      if (count > kMostWrites) return &error::kTooManyOps;
      if (const Status* error = gather_writes(op.request_txn(), own, count)) return error;
      if (own.puts.empty() && own.deletes.empty()) continue;
      const bool overlaps = branch.deletes_any_put_of(own) || own.deletes_any_put_of(branch);
      branch.absorb(own);
      if (overlaps || !own.puts.empty()) return &error::kDuplicateKey;
    }
    all.absorb(branch);
  }
  return nullptr;
}

bool all_ops_in(const pb::TxnRequest& txn, const auto& test) {
  return std::ranges::all_of(txn.success(), test) && std::ranges::all_of(txn.failure(), test);
}

}  // namespace

const Status* find_error_in(const pb::TxnRequest& txn) {
  if (const Status* error = error_in_txn(txn, kMostOps)) return error;
  const bool is_one_write =
      txn.success_size() == 1 && txn.failure().empty() &&
      !txn.success(0).has_request_txn();  // The usual case is spared the sets.
  Writes writes;
  std::size_t count = 0;
  return is_one_write ? nullptr : gather_writes(txn, writes, count);
}

bool only_reads(const pb::TxnRequest& txn) {
  return all_ops_in(txn, &pb::RequestOp::has_request_range);
}

bool names_a_revision(const pb::TxnRequest& txn) {
  return !all_ops_in(txn, [](const pb::RequestOp& op) {
    return op.has_request_txn() ? !names_a_revision(op.request_txn())
                                : op.request_range().revision() <= 0;
  });
}

bool is_serializable(const pb::TxnRequest& txn) {
  return txn.success_size() + txn.failure_size() > 0 &&
         all_ops_in(txn, [](const pb::RequestOp& op) { return op.request_range().serializable(); });
}

}  // namespace tidelock::etcd
