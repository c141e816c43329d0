// The mirror plans a transaction, and the cluster commits the plan if its guards still hold. The
// mirror then works out the answer, as of the revision just before that commit.
#include "etcd/transaction.h"

#include "etcd/evaluation.h"
#include "etcd/guards.h"
#include "etcd/txn_checks.h"

namespace tidelock::etcd {
namespace {

class Transaction : public std::enable_shared_from_this<Transaction> {
 public:
  Transaction(Cluster& cluster, Follower& follower, pb::TxnRequest txn, TxnHandler on_end,
              Cluster::Wait wait)
      : cluster_(cluster),
        follower_(follower),
        txn_(std::move(txn)),
        on_end_(std::move(on_end)),
        wait_(wait) {}

  void begin() {
    if (const Status* error = find_error_in(txn_)) return fail(error);
    // No guard covers the floor.
    if (!follower_.is_loaded() || names_a_revision(txn_)) return follower_.barrier(plan_afresh());
    const Standing::State state = follower_.standing().state();
    const bool is_current = state == Standing::State::kCurrent;
    if (is_serializable(txn_) && (is_current || state == Standing::State::kCutOff))
      return answer_now();
    is_current && !only_reads(txn_) ? plan(/*is_fresh=*/false) : follower_.barrier(plan_afresh());
  }

 private:
  [[nodiscard]] Evaluation::Terms present() const {
    return {mirror_.revision(), mirror_.oldest_readable(), mirror_.revision().next()};
  }

  [[nodiscard]] Then plan_afresh() {
    return [self = shared_from_this()](const Status* failure) {
      failure != nullptr ? self->fail(failure) : self->plan(/*is_fresh=*/true);
    };
  }

  // A mirror is fresh if it has a state that the space had since the request arrived. Only guards
  // make up for a stale one, and only a commit has those.
  void plan(bool is_fresh) {
    if (only_reads(txn_)) return answer_now();
    Evaluation evaluation(mirror_, present(), txn_, nullptr);
    if (evaluation.error == nullptr && evaluation.answer_may_pass_a_limit()) {
      pb::TxnResponse trial;  // After the commit it would be too late to refuse.
      evaluation.error = Evaluation(mirror_, present(), txn_, &trial).error;
    }
    if (evaluation.error == nullptr && !evaluation.changes.empty()) {
      return commit(std::move(evaluation.plan), is_fresh);
    }
    is_fresh ? answer_now() : follower_.barrier(plan_afresh());
  }

  void answer_now() {
    pb::TxnResponse response;
    const Evaluation evaluation(mirror_, present(), txn_, &response);
    if (evaluation.error != nullptr) return fail(evaluation.error);
    response.mutable_header()->set_revision(number(mirror_.revision()));
    on_end_(nullptr, response);
  }

  void commit(leases::Commit plan, bool is_fresh) {
    past_ = mirror_.pin();
    make_guards_fit(plan, mirror_);
    auto send = [plan = std::move(plan), upload = cluster_.random()](auto port, const Bytes& space,
                                                                     Instant now, auto on_reply) {
      client::CommitRequest request{.space = space, .upload = {upload}};
      if (const leases::Problem problem = client::prepare_commit(plan, request)) {
        return on_reply(
            {client::Outcome::kDone, leases::Failed{leases::Failed::Reason::kInvalid, *problem}});
      }
      client::commit(std::move(port), std::move(request), now, std::move(on_reply));
    };
    cluster_.write(std::move(send),
                   std::bind_front(&Transaction::on_reply, shared_from_this(), is_fresh), wait_);
  }

  void on_reply(bool was_fresh, const client::Reply& reply) {
    // A plan that is past a limit is refused before its guards are checked.
    if (!was_fresh && reply.failed_as(leases::Failed::Reason::kInvalid)) {
      return follower_.barrier(plan_afresh());
    }
    if (const auto* done = reply.as<leases::Committed>()) {
      return follower_.reach(done->before,
                             std::bind_front(&Transaction::conclude, shared_from_this(), *done));
    }
    if (reply.as<leases::AnchorRefused>() != nullptr) return fail(&error::kLeaseNotFound);
    const auto* conflict = reply.as<leases::GuardFailed>();
    if (conflict == nullptr) return fail(cluster_.explain(reply));
    if (reply.ended < give_up_at_) return follower_.reach(conflict->revision, plan_afresh());
    fail(cluster_.refuse(error::kTimedOut, "a transaction's compared keys kept changing"));
  }

  // The commit has been made, so any error but a timeout would be a lie.
  void conclude(const leases::Committed& done, const Status* failure) {
    pb::TxnResponse response;
    response.mutable_header()->set_revision(number(done.revision));
    if (failure != nullptr) return on_end_(&error::kTimedOut, response);
    const Evaluation evaluation(mirror_, {done.before, mirror_.kept_from(), done.revision}, txn_,
                                &response);
    if (evaluation.error != nullptr) {
      return on_end_(cluster_.refuse(error::kTimedOut, Bytes(evaluation.error->text)), response);
    }
    mirror_.advance(evaluation.changes, done.revision);
    on_end_(nullptr, response);
  }

  void fail(const Status* failure) {
    pb::TxnResponse none;
    on_end_(failure, none);
  }

  Cluster& cluster_;
  Follower& follower_;
  Mirror& mirror_ = follower_.mirror();
  pb::TxnRequest txn_;
  TxnHandler on_end_;
  Cluster::Wait wait_;
  Instant give_up_at_ = Cluster::now() + cluster_.timeout();
  Mirror::Pin past_;
};

}  // namespace

void transact(Cluster& cluster, Follower& follower, pb::TxnRequest txn, TxnHandler on_end,
              Cluster::Wait wait) {
  std::make_shared<Transaction>(cluster, follower, std::move(txn), std::move(on_end), wait)
      ->begin();
}

}  // namespace tidelock::etcd
