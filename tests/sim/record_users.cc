#include "sim/record_users.h"

#include "sim/violation.h"
#include "sim/world.h"

namespace tidelock::sim {
namespace {

const Bytes kRecordSpace = "space";

}  // namespace

RecordUsers::RecordUsers(World& world, ClientHost& admin)
    : world_(world),
      random_(world.random),
      admin_(admin),
      quota_{random_.one_of<std::uint64_t>({8 << 10, 32 << 10, 1 << 20}),
             random_.one_of<std::uint32_t>({20, 20'000})} {}

void RecordUsers::act(ClientHost& client, const std::optional<leases::Condition>& condition) {
  if (!has_space_ || !has_right_) return set_up();
  const std::uint64_t roll = random_.below(14);
  if (roll >= 10) return use_anchors(client);
  if (roll < 6) return commit(client, condition);
  roll < 8 ? list(client) : watch(client);
}

// Until an upgrade is finalized, the space is refused.
void RecordUsers::set_up() {
  if (admin_.paused() || admin_.open_calls() > 8) return;
  if (!has_right_) {
    const leases::Administer::Edit edit{.added = {{leases::Right::kAdmin, kRecordSpace}}};
    admin_.write(leases::Administer{Bytes(leases::kDefaultPrincipal), edit})->on_end =
        [this](const Call& call) { has_right_ |= call.as<leases::Principal>() != nullptr; };
  }
  if (has_space_) return;
  admin_.write(leases::RecordWrite{kRecordSpace, leases::RecordWrite::Add{quota_}})->on_end =
      [this](const Call& call) {
        const auto* failed = call.as<leases::Failed>();
        has_space_ |= call.as<leases::Spaces>() != nullptr ||
                      (failed != nullptr && failed->message.ends_with("exists already"));
      };
}

// Every value differs, so the invariants can tell whose commit a record is.
void RecordUsers::commit(ClientHost& client, const std::optional<leases::Condition>& condition) {
  Bytes value = fmt::format("{}.", ++commits_);
  value.resize(random_.one_of<std::size_t>({8, 8, 8, 300, 800, 2500}), 'r');
  const Bytes key = any_key();
  leases::Commit commit{.changes = {leases::Commit::Put{
                            key, value, random_.chance(0.4) ? any_anchor() : leases::AnchorId{}}}};
  if (random_.chance(0.4)) {
    commit.guards.push_back({{key}, seen_[key] != leases::RecordRevision{} ? 1U : 0U, seen_[key]});
  }
  if (const leases::KeyRange range = any_range(); random_.chance(0.3) && !range.contains(key)) {
    commit.changes.emplace_back(leases::Commit::Delete{range});
  }
  client::CommitRequest request{kRecordSpace, {}, condition, {random_.bits()}};
  require(!prepare_commit(commit, request), "the workload's commits are valid");
  client.commit(std::move(request))->on_end = [=, this, before = newest_](const Call& call) {
    Invariants& invariants = world_.invariants;
    if (const auto* done = call.as<leases::Committed>()) {
      require(done->revision > before, "no revision falls", *done, before);
      newest_ = std::max(newest_, seen_[key] = done->revision);
      revisions_.push_back(done->revision);
      world_.probes.hit(value.size() > leases::kMaxCommitPart ? "committed in parts" : "committed");
      invariants.on_value_stored(kRecordSpace, key, value, done->revision);
    } else if (call.reply->outcome != client::Outcome::kUnknown) {
      if (call.as<leases::GuardFailed>() != nullptr) world_.probes.hit("guard failed");
      invariants.on_value_refused(value);
    }
  };
}

// The ledger judges each write, and after each slot the time and the records of every anchor.
void RecordUsers::use_anchors(ClientHost& client) {
  const std::uint64_t roll = random_.below(10);
  if (roll < 5) {
    client.grant_anchor(kRecordSpace, any_anchor(),
                        random_.one_of<leases::Millis>({100ms, 400ms, 1500ms}));
  } else if (roll < 8) {
    std::vector<leases::AnchorId> ids(random_.one_of<std::size_t>({1, 2, 100}), {9});
    ids.front() = any_anchor();
    ids.back() = any_anchor();
    client.renew_anchors(kRecordSpace, ids)->on_end = [this, ids](const Call& call) {
      const auto* renewed = call.as<leases::AnchorsRenewed>();
      if (renewed == nullptr) return;
      require(renewed->ttls.size() == ids.size() && (ids.size() < 3 || renewed->ttls[1] == 0ms),
              "a renewal answers for each id, in order");
      if (renewed->ttls.back() > 0ms) world_.probes.hit("anchor renewed");
    };
  } else if (roll < 9) {
    client.revoke_anchor(kRecordSpace, any_anchor())->on_end = [this](const Call& call) {
      const auto* done = call.as<leases::Committed>();
      if (done == nullptr || done->deleted == 0) return;
      newest_ = std::max(newest_, done->revision);
      world_.probes.hit("anchor revoked with records");
    };
  } else {
    client.list_anchors(kRecordSpace, {})->on_end = [before = newest_](const Call& call) {
      const auto* all = call.as<leases::Anchors>();
      require(all == nullptr || all->revision >= before, "a list reflects every earlier call");
    };
  }
}

void RecordUsers::list(ClientHost& client) {
  client::RecordQuery query{kRecordSpace, any_range()};
  if (!revisions_.empty() && random_.chance(0.3)) query.revision = random_.pick(revisions_);
  const std::uint32_t limit = random_.one_of({0, 0, 2});
  const auto on_list = [=, this, before = newest_](const auto& list, const auto* failure) {
    judge_read(list, failure, [&] {
      std::vector all = world_.invariants.ledger().list(kRecordSpace, query.keys, list.at);
      require(list.more == (limit != 0 && all.size() > limit), "a list says that it has more");
      if (list.more) all.resize(limit);
      return all;
    });
    if (failure != nullptr) return;
    if (query.revision != leases::RecordRevision{}) {
      return require(list.at == query.revision, "a list is of the revision that was asked for");
    }
    require(list.at >= before, "a list reflects every earlier call", list.at, before);
    newest_ = std::max(newest_, list.at);
    std::erase_if(seen_, [&](const auto& each) { return query.keys.contains(each.first); });
    for (const leases::Record& record : list.records) seen_[record.key] = record.revision;
  };
  client.list_records(query, limit, on_list);
}

// The clients take turns to continue one watch.
void RecordUsers::watch(ClientHost& client) {
  const client::RecordQuery query{kRecordSpace, {"", ""}, watched_};
  const Duration wait = watched_ == leases::RecordRevision{} ? 0ms : 60ms;
  client.await_record_changes(query, wait, [=, this](const auto& list, const auto* failure) {
    const bool starts = query.revision == leases::RecordRevision{};
    judge_read(list, failure, [&] {
      return world_.invariants.ledger().changes(kRecordSpace, query.keys,
                                                starts ? list.at : query.revision, list.at);
    });
    if (failure == nullptr) watched_ = std::max(watched_, list.at);
    if (failure != nullptr && failure->template as<leases::HistoryGone>()) watched_ = {};
    if (!list.records.empty()) world_.probes.hit("records watched");
  });
}

void RecordUsers::judge_read(const client::RecordList& list, const client::Reply* failure,
                             const std::function<std::vector<leases::Record>()>& expected) {
  if (failure != nullptr && failure->as<leases::HistoryGone>() != nullptr) {
    world_.probes.hit("history of records gone");
  }
  if (failure != nullptr || world_.invariants.history_excused()) return;
  require(wire::encode(list.records) == wire::encode(expected()),
          "a read of records shows what the saved commits made", list.at, list.records);
}

leases::AnchorId RecordUsers::any_anchor() {
  return {random_.one_of<std::uint64_t>({1, 2, ~0ULL})};
}

Bytes RecordUsers::any_key() { return fmt::format("k{}", random_.below(8)); }

leases::KeyRange RecordUsers::any_range() {
  const Bytes one = any_key();
  const Bytes other = any_key();
  if (random_.chance(0.4)) return {one};
  return {std::min(one, other), random_.chance(0.3) ? Bytes() : std::max(one, other)};
}

}  // namespace tidelock::sim
