#include "etcd/evaluation.h"

#include <algorithm>

namespace tidelock::etcd {
namespace {

using pb::Compare;
using pb::RangeRequest;

constexpr std::size_t kMostAnswerBytes = 1 << 30;
constexpr std::size_t kMostKeys = 8'000'000;  // Looked at. The largest space has half as many.

// An absent key has zeros, but no value.
bool holds_for(const Compare& compare, const Row& row) {
  const std::strong_ordering order = [&] {
    switch (compare.target()) {
      case Compare::VERSION:
        return static_cast<std::int64_t>(row.version) <=> compare.version();
      case Compare::CREATE:
        return number(row.created) <=> compare.create_revision();
      case Compare::MOD:
        return number(row.revision) <=> compare.mod_revision();
      case Compare::VALUE:
        return row.value <=> ByteView(compare.value());
      case Compare::LEASE:
        return number(row.anchor) <=> compare.lease();
      default:
        return std::strong_ordering::equal;
    }
  }();
  if (row.version == 0 && compare.target() == Compare::VALUE) return false;
  if (compare.result() == Compare::EQUAL) return std::is_eq(order);
  if (compare.result() == Compare::GREATER) return std::is_gt(order);
  if (compare.result() == Compare::LESS) return std::is_lt(order);
  return compare.result() != Compare::NOT_EQUAL || std::is_neq(order);
}

// Such a compare must not fail its commit just because the key is busy.
bool asks_only_whether_it_exists(const Compare& compare) {
  return compare.target() <= Compare::MOD && compare.version() == 0 &&
         compare.create_revision() == 0 && compare.mod_revision() == 0;
}

bool passes_filters(const RangeRequest& request, const Row& row) {
  const auto within = [](Revision revision, std::int64_t least, std::int64_t most) {
    return number(revision) >= least && (most == 0 || number(revision) <= most);
  };
  return within(row.revision, request.min_mod_revision(), request.max_mod_revision()) &&
         within(row.created, request.min_create_revision(), request.max_create_revision());
}

// Ties stay in the order of their keys.
bool sorts_before(const RangeRequest& request, const Row& left, const Row& right) {
  const std::strong_ordering order = [&] {
    switch (request.sort_target()) {
      case RangeRequest::VERSION:
        return left.version <=> right.version;
      case RangeRequest::CREATE:
        return left.created <=> right.created;
      case RangeRequest::MOD:
        return left.revision <=> right.revision;
      case RangeRequest::VALUE:
        return left.value <=> right.value;
      default:
        return left.key <=> right.key;
    }
  }();
  if (std::is_eq(order)) return left.key < right.key;
  return std::is_lt(order) != (request.sort_order() == RangeRequest::DESCEND);
}

}  // namespace

Evaluation::Evaluation(const Mirror& mirror, const Terms& terms, const pb::TxnRequest& txn,
                       pb::TxnResponse* response)
    : mirror_(mirror), terms_(terms) {
  if (terms.at < terms.oldest) error = &error::kCompacted;
  if (error == nullptr) run(txn, response);
}

bool Evaluation::answer_may_pass_a_limit() const {
  const std::uint64_t bytes = mirror_.index().kept_bytes();
  return unread_ranges_ * bytes > kMostAnswerBytes ||
         looked_at_ + unread_ranges_ * bytes / leases::kBytesPerVersion > kMostKeys;
}

void Evaluation::run(const pb::TxnRequest& txn, pb::TxnResponse* response) {
  const bool succeeded = all_hold(txn.compare());
  if (response != nullptr) {
    response->mutable_header();
    response->set_succeeded(succeeded);
  }
  for (const pb::RequestOp& op : succeeded ? txn.success() : txn.failure()) {
    if (error != nullptr) return;
    pb::ResponseOp* answer = response != nullptr ? response->add_responses() : nullptr;
    const auto part = [&](auto of) { return answer != nullptr ? (answer->*of)() : nullptr; };
    if (op.has_request_range()) {
      range(op.request_range(), part(&pb::ResponseOp::mutable_response_range));
    } else if (op.has_request_put()) {
      put(op.request_put(), part(&pb::ResponseOp::mutable_response_put));
    } else if (op.has_request_delete_range()) {
      erase(op.request_delete_range(), part(&pb::ResponseOp::mutable_response_delete_range));
    } else {
      run(op.request_txn(), part(&pb::ResponseOp::mutable_response_txn));
    }
  }
}

// Compares, nested ones too, see the state before the transaction. One that fails decides alone, so
// it is then the only guard.
bool Evaluation::all_hold(const google::protobuf::RepeatedPtrField<Compare>& compares) {
  const std::size_t earlier_guards = plan.guards.size();
  for (const Compare& compare : compares) {
    leases::Commit::Guard guard{range_of(compare.key(), compare.range_end()), 0, terms_.at};
    bool holds = true;
    scan(guard.keys, terms_.at, [&](const Version& version) {
      ++guard.count;
      holds = holds && holds_for(compare, row_of(version));
    });
    if (guard.count == 0) holds = holds_for(compare, {});
    if (asks_only_whether_it_exists(compare)) guard.revision = kAnyRevision;
    if (!holds) plan.guards.resize(earlier_guards);
    plan.guards.push_back(std::move(guard));
    if (!holds) return false;
  }
  return true;
}

void Evaluation::range(const RangeRequest& request, pb::RangeResponse* response) {
  const Revision named = revision_of(request.revision());
  if (named > terms_.at) error = &error::kFutureRevision;
  if (named < terms_.oldest && named != Revision{}) error = &error::kCompacted;
  if (response == nullptr && !request.range_end().empty()) ++unread_ranges_;
  if (error != nullptr || response == nullptr) return;

  const bool sorts =
      request.sort_target() != RangeRequest::KEY || request.sort_order() == RangeRequest::DESCEND;
  const std::size_t limit = request.limit() > 0 ? request.limit() : SIZE_MAX;
  std::vector<Row> rows;
  const auto take = [&](const Row& row) {
    response->set_count(response->count() + 1);  // Whatever the limit and the filters.
    if (request.count_only() || (!sorts && rows.size() > limit)) return;
    if (passes_filters(request, row)) rows.push_back(row);
  };
  const KeyRange keys = range_of(request.key(), request.range_end());
  if (named == Revision{}) {
    scan_with_changes(keys, take);
  } else {
    scan(keys, named, [&](const Version& version) { take(row_of(version)); });
  }

  response->set_more(rows.size() > limit);
  const std::span shown(rows.data(), std::min(rows.size(), limit));
  if (sorts) {
    std::ranges::partial_sort(rows, rows.begin() + std::ssize(shown),
                              std::bind_front(sorts_before, std::cref(request)));
  }
  for (Row& row : shown) {
    if (request.keys_only()) row.value = {};
    show(row, *response->add_kvs());
  }
  stamp(*response);
}

// No other write of the transaction has this key.
void Evaluation::put(const pb::PutRequest& request, pb::PutResponse* response) {
  const bool keeps_some = request.ignore_value() || request.ignore_lease();
  const bool needs_old = keeps_some || response != nullptr;
  const Version* old = needs_old ? mirror_.find(request.key(), terms_.at) : nullptr;
  if (keeps_some) {
    if (old == nullptr) return void(error = &error::kKeyNotFound);
    plan.guards.push_back({{request.key()}, 1, terms_.at});
  }
  const Row row{.key = request.key(),
                .revision = terms_.written,
                .created = old != nullptr ? old->created : terms_.written,
                .version = old != nullptr ? old->version + 1 : 1,
                .value = request.ignore_value() ? old->value.view() : request.value(),
                .anchor = request.ignore_lease() ? old->anchor : anchor_for(request.lease())};
  change(row);
  if (response == nullptr) {
    plan.changes.emplace_back(leases::Commit::Put{request.key(), Bytes(row.value), row.anchor});
    return;
  }
  if (request.prev_kv() && old != nullptr) show(row_of(*old), *response->mutable_prev_kv());
  stamp(*response);
}

void Evaluation::erase(const pb::DeleteRequest& request, pb::DeleteResponse* response) {
  KeyRange keys = range_of(request.key(), request.range_end());
  std::vector<Row> rows;
  scan_with_changes(keys, [&](const Row& row) { rows.push_back(row); });
  for (const Row& row : rows) {
    change({.key = row.key, .revision = terms_.written});
    if (response != nullptr && request.prev_kv()) show(row, *response->add_prev_kvs());
  }
  if (response == nullptr) {
    plan.changes.emplace_back(leases::Commit::Delete{std::move(keys)});
    return;
  }
  response->set_deleted(std::ssize(rows));
  stamp(*response);
}

void Evaluation::scan(const KeyRange& keys, Revision at,
                      absl::FunctionRef<void(const Version&)> visit) {
  if (error == nullptr) looked_at_ += mirror_.scan(keys, at, visit);
  if (looked_at_ > kMostKeys) error = &error::kTooMuchWork;
}

void Evaluation::scan_with_changes(const KeyRange& keys,
                                   absl::FunctionRef<void(const Row&)> visit) {
  auto next = changed_.lower_bound(keys.from);
  const auto visit_change = [&] {
    if (const Row& row = changes[next++->second]; row.version > 0) visit(row);
  };
  scan(keys, terms_.at, [&](const Version& version) {
    const ByteView key = version.key->text();
    while (next != changed_.end() && next->first < key) visit_change();
    next != changed_.end() && next->first == key ? visit_change() : visit(row_of(version));
  });
  while (next != changed_.end() && keys.contains(next->first)) visit_change();
}

void Evaluation::change(const Row& row) {
  changed_.emplace(row.key, changes.size());
  changes.push_back(row);
}

void Evaluation::show(const Row& row, pb::KeyValue& into) {
  answer_bytes_ += sizeof into + row.key.size() + row.value.size();
  if (answer_bytes_ <= kMostAnswerBytes) return describe(row, into);
  error = &error::kAnswerTooLarge;
}

}  // namespace tidelock::etcd
