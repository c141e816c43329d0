// Locks and elections, with the keys that etcd's `concurrency` package uses, so both can contend.
// Each contender has the key NAME/LEASE, and the one whose key is oldest holds the lock or leads.
#include <fmt/core.h>

#include "etcd/services.h"

namespace tidelock::etcd {
namespace {

constexpr std::chrono::seconds kTtlWithoutLease = 60s;
constexpr int kHeldUpAfterPartOfTimeout = 50;

KeyRange contenders_for(const Bytes& name) { return {name + '/', name + char{'/' + 1}}; }

const Version* leader_at(const Mirror& mirror, const KeyRange& contenders, Revision at) {
  const Version* leader = nullptr;
  mirror.scan(contenders, at, [&](const Version& each) {
    if (leader == nullptr || each.created < leader->created) leader = &each;
  });
  return leader;
}

void announce(Call& call, const Version& leader, Revision revision) {
  pb::LeaderResponse response;
  describe(row_of(leader), *response.mutable_kv());
  call.answer(std::move(response), revision);
}

// With no lease the key keeps its own, or it would outlive its contender for ever.
void add_put(pb::TxnRequest& txn, const Bytes& key, const Bytes& value, std::int64_t lease) {
  pb::PutRequest& put = *txn.add_success()->mutable_request_put();
  put.set_key(key);
  put.set_value(value);
  put.set_lease(lease);
  put.set_ignore_lease(lease == 0);
}

void add_delete(pb::TxnRequest& txn, const Bytes& key) {
  txn.add_success()->mutable_request_delete_range()->set_key(key);
}

pb::Compare& add_compare(pb::TxnRequest& txn, const Bytes& key, pb::Compare::Target target) {
  pb::Compare& compare = *txn.add_compare();
  compare.set_key(key);
  compare.set_target(target);
  return compare;
}

// Calls back when some keys change, or may have.
class Alert final : public Watcher {
 public:
  Alert(const Mirror& mirror, KeyRange keys, std::function<void()> ring)
      : Watcher(std::move(keys), mirror.revision().next()), ring_(std::move(ring)) {}

  std::size_t take(Changes changes) override {
    ring_();
    return changes.size();
  }
  void on_compacted() override { ring_(); }

 private:
  std::function<void()> ring_;
};

// A Lock or a Campaign. Calls with one lease share a key, and each puts it. A failed call's
// withdrawal may come at any time, so it is guarded to fail if another call can have the lock.
// A call puts the key once, before it waits, so it takes back nothing that is done during the wait.
class Contender final : public Session, public std::enable_shared_from_this<Contender> {
 public:
  enum class For : bool { kLock, kElection };

  Contender(Core& core, CallPointer call, pb::ContendRequest request, For purpose)
      : core_(core), call_(std::move(call)), request_(std::move(request)), purpose_(purpose) {}

  void begin() {
    if (request_.lease() != 0) return join(request_.lease());
    grant_lease(core_, call_, 0, kTtlWithoutLease,
                [self = shared_from_this()](std::int64_t id, Revision) { self->join(id); });
  }

  void on_over() override {
    stop_watching();
    if (!has_won_) withdraw();
  }

 private:
  void join(std::int64_t lease) {
    request_.set_lease(lease);
    key_ = fmt::format("{}/{:x}", request_.name(), lease);
    held_up_at_ = Cluster::now() + core_.cluster.timeout() / kHeldUpAfterPartOfTimeout;
    join_timer_.set(Cluster::now() + 2 * core_.cluster.timeout());
    put_key();
  }

  // The guard keeps a delayed put from landing on that of its own retry. Only the put's revision
  // tells our key from another call's, so its outcome is awaited for longer than the caller waits.
  void put_key() {
    pb::TxnRequest txn;
    add_compare(txn, key_, pb::Compare::MOD)
        .set_mod_revision(own() != nullptr ? number(own()->revision) : 0);
    add_put(txn, key_, value(), request_.lease());
    core_.transact(std::move(txn), std::bind_front(&Contender::on_joined, shared_from_this()),
                   Cluster::Wait::kUntilDecided);
  }

  void on_joined(const Status* failure, const pb::TxnResponse& response) {
    const bool was_overtaken = failure == nullptr && !response.succeeded();
    if (was_overtaken && may_put_again()) return put_key();
    join_timer_.set(kNever);
    if (was_overtaken) return call_->finish(error::kTimedOut);
    joined_ = revision_of(response.header().revision());
    if (failure != nullptr) call_->finish(*failure);
    if (call_->is_over()) return joined_ != Revision{} ? withdraw() : void();
    created_ = core_.mirror().find(key_, joined_)->created;
    if (predecessor(joined_) == nullptr && has_its_key()) return win();
    call_->keep(shared_from_this());
    look(/*is_fresh=*/false);
  }

  // The caller of a call that was held up may have retried, won and proclaimed since.
  [[nodiscard]] bool may_put_again() const {
    const bool overwrites = own() != nullptr && own()->value.view() != value();
    return !call_->is_over() && (!overwrites || Cluster::now() < held_up_at_);
  }

  [[nodiscard]] Bytes value() const { return purpose_ == For::kElection ? request_.value() : ""; }

  [[nodiscard]] const Version* own() const {
    return core_.mirror().find(key_, core_.mirror().revision());
  }
  [[nodiscard]] bool has_its_key() const { return own() != nullptr && own()->created == created_; }

  [[nodiscard]] const Version* predecessor(Revision at) const {
    const Version* last = nullptr;
    core_.mirror().scan(contenders_for(request_.name()), at, [&](const Version& each) {
      if (each.created < created_ && (last == nullptr || each.created > last->created))
        last = &each;
    });
    return last;
  }

  // The change that ends a wait may be old news, and the key may have gone since. So a grant
  // follows a barrier that began after the wait.
  void look(bool is_fresh) {
    if (call_->is_over()) return;
    stop_watching();
    if (!has_its_key()) return call_->finish(error::kSessionExpired);
    if (const Version* ahead = predecessor(core_.mirror().revision())) {
      watch(*ahead);
    } else {
      is_fresh ? win() : core_.once_current([self = shared_from_this()] { self->look(true); });
    }
  }

  void watch(const Version& ahead) {
    const auto on_change = [self = shared_from_this()] { self->look(false); };
    for (const ByteView key : {ahead.key->text(), ByteView(key_)}) {
      core_.watchers.add(alerts_.emplace_back(
          std::make_shared<Alert>(core_.mirror(), KeyRange{Bytes(key)}, on_change)));
    }
  }

  void stop_watching() {
    for (const Watchers::Pointer& alert : std::exchange(alerts_, {})) core_.watchers.remove(alert);
  }

  void win() {
    has_won_ = true;
    if (purpose_ == For::kLock) {
      pb::LockResponse response;
      response.set_key(key_);
      return call_->answer(std::move(response), core_.mirror().revision());
    }
    pb::CampaignResponse response;
    pb::LeaderKey& leader = *response.mutable_leader();
    leader.set_name(request_.name());
    leader.set_key(key_);
    leader.set_rev(number(created_));
    leader.set_lease(request_.lease());
    call_->answer(std::move(response), core_.mirror().revision());
  }

  // It goes on until the key is gone, or is another call's.
  void withdraw() {
    core_.once_current([self = shared_from_this()] { self->try_to_withdraw(); });
  }

  // No other call has put the key since, and either none had before, or it is not first in the wait
  // queue.
  void try_to_withdraw() {
    if (own() == nullptr || own()->revision != joined_) return;
    created_ = own()->created;
    pb::TxnRequest txn;
    add_compare(txn, key_, pb::Compare::MOD).set_mod_revision(number(joined_));
    if (created_ != joined_) {
      const Version* ahead = predecessor(core_.mirror().revision());
      if (ahead == nullptr) return;
      add_compare(txn, Bytes(ahead->key->text()), pb::Compare::CREATE)
          .set_create_revision(number(ahead->created));
    }
    add_delete(txn, key_);
    core_.transact(std::move(txn), [self = shared_from_this()](auto failure, const auto& response) {
      if (failure != nullptr) return self->core_.soon([self] { self->withdraw(); });
      if (!response.succeeded()) self->withdraw();
    });
  }

  Core& core_;
  CallPointer call_;
  pb::ContendRequest request_;
  For purpose_;
  Charge counted_{core_.contenders, 1};
  client::Timer join_timer_{core_.cluster.schedule(),
                            [this](Instant) { call_->finish(error::kTimedOut); }};
  Instant held_up_at_;
  Bytes key_;
  Revision joined_;
  Revision created_;
  bool has_won_ = false;
  std::vector<Watchers::Pointer> alerts_;
};

// Announces each leader, and each value that it proclaims. A slow reader misses some, but not the
// last.
class Observer final : public Session,
                       public Watcher,
                       public std::enable_shared_from_this<Observer> {
 public:
  Observer(Core& core, CallPointer call, const KeyRange& contenders)
      : Watcher(contenders, core.mirror().revision().next()),
        core_(core),
        call_(std::move(call)),
        contenders_(contenders) {}

  // A leader leads while its key lasts. To search at each change would take a front seconds when
  // a thousand contenders that also observe join together.
  void look_at(Revision revision) {
    const Version* leader = core_.mirror().find(announced_.second, revision);
    if (leader == nullptr || leader->created != leads_since_) {
      leader = leader_at(core_.mirror(), contenders_, revision);
    }
    if (leader == nullptr) return;
    leads_since_ = leader->created;
    const std::pair seen(leader->revision, Bytes(leader->key->text()));
    if (std::exchange(announced_, seen) != seen) announce(*call_, *leader, revision);
  }

  [[nodiscard]] bool has_room() const override { return call_->has_room(); }
  std::size_t take(Changes changes) override {
    for (const Version* change : changes) {
      if (has_room() || change == changes.back()) look_at(change->revision);
    }
    return changes.size();
  }
  void on_compacted() override { call_->finish(error::kCompacted); }
  void on_over() override { core_.watchers.remove(shared_from_this()); }

 private:
  Core& core_;
  CallPointer call_;
  KeyRange contenders_;
  std::pair<Revision, Bytes> announced_;
  Revision leads_since_;  // When the announced key was created.
};

// Its operations run only while that leader's key is there.
pb::TxnRequest while_leading(const pb::LeaderKey& leader) {
  pb::TxnRequest txn;
  add_compare(txn, leader.key(), pb::Compare::CREATE).set_create_revision(leader.rev());
  return txn;
}

}  // namespace

void serve_lock(Core& core, const CallPointer& call, pb::ContendRequest& request) {
  std::make_shared<Contender>(core, call, std::move(request), Contender::For::kLock)->begin();
}

void serve_campaign(Core& core, const CallPointer& call, pb::ContendRequest& request) {
  std::make_shared<Contender>(core, call, std::move(request), Contender::For::kElection)->begin();
}

void serve_unlock(Core& core, const CallPointer& call, pb::UnlockRequest& request) {
  pb::TxnRequest txn;
  add_delete(txn, request.key());
  answer_with(core, call, std::move(txn), [](auto&) { return pb::Done(); });
}

void serve_resign(Core& core, const CallPointer& call, pb::ProclaimRequest& request) {
  if (!request.has_leader()) return call->finish(error::kNoLeaderKey);
  pb::TxnRequest txn = while_leading(request.leader());
  add_delete(txn, request.leader().key());
  answer_with(core, call, std::move(txn), [](auto&) { return pb::Done(); });
}

void serve_proclaim(Core& core, const CallPointer& call, pb::ProclaimRequest& request) {
  if (!request.has_leader()) return call->finish(error::kNoLeaderKey);
  pb::TxnRequest txn = while_leading(request.leader());
  add_put(txn, request.leader().key(), request.value(), request.leader().lease());
  core.transact(std::move(txn), [call](const Status* failure, const pb::TxnResponse& response) {
    if (failure != nullptr) return call->finish(*failure);
    if (!response.succeeded()) return call->finish(error::kNotElected);
    call->answer(pb::Done(), revision_of(response.header().revision()));
  });
}

void serve_leader(Core& core, const CallPointer& call, pb::LeaderRequest& request) {
  core.when_fresh(call, [&mirror = core.mirror(), call, keys = contenders_for(request.name())] {
    const Version* leader = leader_at(mirror, keys, mirror.revision());
    if (leader == nullptr) return call->finish(error::kNobodyElected);
    announce(*call, *leader, mirror.revision());
  });
}

void serve_observe(Core& core, const CallPointer& call, pb::LeaderRequest& request) {
  core.when_fresh(call, [&core, call, keys = contenders_for(request.name())] {
    const auto observer = std::make_shared<Observer>(core, call, keys);
    core.watchers.add(observer);
    call->keep(observer);
    observer->look_at(core.mirror().revision());
  });
}

}  // namespace tidelock::etcd
