#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "etcd/errors.h"
#include "etcd/mirror.h"

namespace tidelock::etcd {

// Runs one valid transaction on the mirror as of one revision, and changes nothing. Its results
// borrow from both.
class Evaluation {
 public:
  struct Terms {
    Revision at;
    Revision oldest;   // That a range may name.
    Revision written;  // The revision that its writes get.
  };

  // With a `response` it fills that. Without, it plans the commit.
  Evaluation(const Mirror& mirror, const Terms& terms, const pb::TxnRequest& txn,
             pb::TxnResponse* response);

  // For a plan, which reads no range.
  [[nodiscard]] bool answer_may_pass_a_limit() const;

  const Status* error = nullptr;  // Then the rest means nothing.
  leases::Commit plan;            // It has the same effect at any revision where its guards hold.
  std::vector<Row> changes;       // In that commit's order. A plan leaves their history out.

 private:
  void run(const pb::TxnRequest& txn, pb::TxnResponse* response);
  [[nodiscard]] bool all_hold(const google::protobuf::RepeatedPtrField<pb::Compare>& compares);
  void range(const pb::RangeRequest& request, pb::RangeResponse* response);
  void put(const pb::PutRequest& request, pb::PutResponse* response);
  void erase(const pb::DeleteRequest& request, pb::DeleteResponse* response);

  void scan(const KeyRange& keys, Revision at, absl::FunctionRef<void(const Version&)> visit);
  void scan_with_changes(const KeyRange& keys, absl::FunctionRef<void(const Row&)> visit);
  void change(const Row& row);
  void show(const Row& row, pb::KeyValue& into);
  void stamp(auto& response) const {
    response.mutable_header()->set_revision(number(changes.empty() ? terms_.at : terms_.written));
  }

  const Mirror& mirror_;
  Terms terms_;
  absl::btree_map<ByteView, std::size_t> changed_;  // Indexes in `changes`.
  std::size_t answer_bytes_ = 0;
  std::size_t looked_at_ = 0;
  std::size_t unread_ranges_ = 0;
};

}  // namespace tidelock::etcd
