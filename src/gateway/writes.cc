#include <algorithm>

#include "client/handles.h"
#include "gateway/calls.h"
#include "gateway/queued_waiter.h"
#include "gateway/responses.h"
#include "leases/admission/traits.h"
#include "leases/operations/failures.h"
#include "leases/operations/held.h"
#include "leases/operations/relay.h"
#include "net/clock.h"
#include "wire/codec.h"

namespace tidelock::gateway {
namespace {

// Only a Confirm checks a wait's condition, and keeps its idempotency key on record.
constexpr Duration kConfirmInterval = 10s;
constexpr Duration kQuarantinePollGap = 1s;

// One write or, for an acquire that waits, the writes that join the wait queue, poll and leave it.
// Only one of those is out at a time. Nothing is sent after the answer, so no lease is ever renewed
// but at its holder's request.
class WriteCall : public std::enable_shared_from_this<WriteCall> {
 public:
  WriteCall(Upstream& upstream, Caller caller, leases::Relay write,
            const std::optional<Idempotency>& idempotency)
      : upstream_(upstream),
        caller_(std::move(caller)),
        operation_(std::move(write.operation)),
        condition_(std::move(write.condition)),
        host_(std::move(write.host)),
        idempotency_(idempotency) {}

  void start() {
    if (idempotency_) idempotency_->derive_salt(caller_.pool->key.secret);
    ask(arrived_at_);
  }

 private:
  [[nodiscard]] Duration wait() const { return leases::wait_of(operation_); }

  // Makes a later step into a callback that keeps this call alive.
  [[nodiscard]] auto later(auto step) {
    return http::contained(caller_.exchange,
                           [self = shared_from_this(), step](const auto& event) { step(event); });
  }

  void ask(Instant now) {
    waiter_.reset();
    idempotency_ ? idempotency_->derive_secrets(operation_, idempotency_->key().salt)
                 : draw_secrets(operation_);
    send(operation_, now);
  }

  // A Relay names the caller's host, and makes each acquire a contender of its own. But the client
  // has rules for a bare renewal or release, so those get one only for a key or a condition.
  void send(const leases::LeaseOperation& operation, Instant now) {
    PooledClient* client = &upstream_.client_for(*caller_.pool, now);
    const bool may_be_bare =
        std::holds_alternative<leases::Renew>(operation) ||
        leases::traits_of(operation).purpose == leases::Traits::Purpose::kGivesUp;
    const bool is_relayed = idempotency_ || condition_ || !may_be_bare;
    std::optional key = idempotency_ ? std::optional(idempotency_->key()) : std::nullopt;
    if (key && std::holds_alternative<leases::Confirm>(operation)) key->salt = leases::kNoSalt;
    std::optional<leases::Token> adopted;
    if (const auto* adopt = std::get_if<leases::Adopt>(&operation)) adopted = adopt->handle.token;
    if (adopted) caller_.pool->kept.begin_adoption(*adopted);
    client->write(
        is_relayed ? leases::Relay{operation, key, condition_, host_} : leases::widen(operation),
        now, later([this, client, adopted](const client::Reply& reply) {
          if (adopted && reply.outcome != client::Outcome::kUnknown)
            caller_.pool->kept.end_adoption(*adopted);
          on_reply(*client, reply);
        }));
  }

  void on_reply(PooledClient& client, const client::Reply& reply) {
    if (reply.outcome != client::Outcome::kDone) return refuse(client.explain(reply));
    identity_ = reply.client;
    asked_at_ = reply.first_sent;
    const Duration waited = has_waited_ ? reply.first_sent - arrived_at_ : Duration{};
    if (!idempotency_) return on_result(client, *reply.result, waited);

    if (const auto* refused = reply.as<leases::KeyRefused>()) {
      return answer(response_for(refusal_for(*refused)));
    }
    // It has left the wait queue, and the wait has not ended. See leases::Relay.
    if (reply.failed_as(leases::Failed::Reason::kGone)) return ask(reply.ended);
    if (const auto* failed = reply.as<leases::Failed>()) return refuse(refusal_for(*failed));
    const auto* recorded = reply.as<leases::Recorded>();
    const auto result = recorded ? wire::decode<leases::Result>(recorded->result) : std::nullopt;
    if (!result) return refuse(unexpected_answer());
    replayed_ = recorded->replayed;
    if (replayed_) idempotency_->derive_secrets(operation_, recorded->salt);
    if (replayed_ && recorded->salt != leases::kNoSalt) note_waiter();
    // Another attempt may have been granted the lease at any time since the caller's first send.
    on_result(client, *result, replayed_ ? Duration{} : waited);
  }

  void on_result(PooledClient& client, const leases::Result& result, Duration waited) {
    const client::Handles won = client::handles_won(leases::widen(operation_), result);
    if (const auto* queued = std::get_if<leases::Queued>(&result); queued && !won.empty()) {
      if (!waiter_ || waiter_->handle() != won.front()) {
        waiter_.emplace(upstream_, caller_, won.front(), replayed_ ? nullptr : &client);
      }
      note_waiter();
      has_waited_ = true;
      const Instant confirm_at = net::now() + (replayed_ ? 0s : kConfirmInterval);
      return waiter_->sleep(
          queued->ahead, asked_at_, std::min(confirm_at, arrived_at_ + wait()),
          later([this, waiter = won.front()](Instant now) { poll(waiter, now); }));
    }
    if (const auto* failed = std::get_if<leases::Failed>(&result);
        failed != nullptr && wait() > 0s && leases::is_quarantined(*failed)) {
      return sit_out(*failed);
    }
    if (auto* preempt = std::get_if<leases::Preempt>(&operation_);
        preempt != nullptr && is_refused_a_second_waiter(result) &&
        preempt->victim != leases::kNoNewVictim) {
      preempt->victim = leases::kNoNewVictim;  // The one that it named has been replaced.
      return ask(net::now());
    }
    if (wait() > 0s && ends_a_wait(result)) {
      if (may_join_again()) return join_again();
      const Outcome outcome = may_have_revoked_ ? Outcome::kUnknown : Outcome::kNotExecuted;
      return answer(
          response_for(Refusal{kBusy, "the wait ended before the name was free", outcome}));
    }
    if (const auto* failed = std::get_if<leases::Failed>(&result); failed && may_have_revoked_) {
      return refuse(refusal_for(*failed));
    }
    if (const auto* failed = std::get_if<leases::Failed>(&result); failed && may_be_held(*failed)) {
      Refusal refusal = refusal_for(*failed);
      refusal.outcome = Outcome::kUnknown;
      return answer(response_for(refusal));
    }
    if (is_grant(result) && !won.empty() && is_stale(client, won.front().token)) {
      return refuse_stale(won);
    }
    if (!won.empty()) caller_.pool->floor->raise(won.back().token);
    // Without a key, nobody can ask for these handles again.
    if (!idempotency_ && !won.empty() && has_waited_ && caller_.exchange->hung_up()) {
      return give_back(won.front());
    }
    const auto* some = std::get_if<leases::AcquireSome>(&operation_);
    answer(response_for(result, won, waited, client::names_won(some, result)));
  }

  // `accept-loss` judges a logged write's form and its sender's rights, but nothing else.
  [[nodiscard]] bool may_be_held(const leases::Failed& failed) const {
    using enum leases::Failed::Reason;
    return failed.reason != kInvalid && failed.reason != kDenied &&
           leases::may_outlive_a_loss(leases::widen(operation_));
  }

  // This attempt or another has been queued, or may have.
  void note_waiter() { may_have_revoked_ = std::holds_alternative<leases::Preempt>(operation_); }

  void join_again() {
    if (auto* preempt = std::get_if<leases::Preempt>(&operation_)) {
      preempt->victim = preempt->victim.value_or(leases::kNoNewVictim);
    }
    ask(net::now());
  }

  // The cluster is new, and will begin to grant by itself.
  void sit_out(const leases::Failed& quarantine) {
    has_waited_ = true;
    upstream_.at(std::min(net::now() + kQuarantinePollGap, arrived_at_ + wait()),
                 later([this, quarantine](Instant now) {
                   if (caller_.must_stop_waiting()) return;
                   if (now < arrived_at_ + wait()) return send(operation_, now);
                   refuse(refusal_for(quarantine));
                 }));
  }

  // Whether the result has a new token for a lease.
  [[nodiscard]] bool is_grant(const leases::Result& result) const {
    const auto* adopt = std::get_if<leases::Adopt>(&operation_);
    const auto* adopted = std::get_if<leases::Adopted>(&result);
    if (adopt != nullptr && adopted != nullptr) return adopted->token != adopt->handle.token;
    return std::holds_alternative<leases::Granted>(result) ||
           std::holds_alternative<leases::GrantedAll>(result);
  }

  bool is_stale(PooledClient& client, leases::Token granted) {
    if (!replayed_ && granted <= token_floor_) upstream_.note_loss(caller_.pool, client, identity_);
    return caller_.pool->floor->has_loss();
  }

  // A grant with a key is left to expire. If it were given back, a retry through another gateway
  // would be told that it holds a name that is free.
  void refuse_stale(const client::Handles& won) {
    for (const leases::Handle handle : won) {
      if (!idempotency_) give_back(handle);
    }
    answer(response_for(stale_grant()));
  }

  [[nodiscard]] bool is_refused_a_second_waiter(const leases::Result& result) const {
    return !idempotency_ && may_have_revoked_ && std::holds_alternative<leases::Busy>(result);
  }

  [[nodiscard]] bool ends_a_wait(const leases::Result& result) const {
    const auto* failed = std::get_if<leases::Failed>(&result);
    return std::holds_alternative<leases::Released>(result) || is_refused_a_second_waiter(result) ||
           (failed != nullptr && failed->reason == leases::Failed::Reason::kGone);
  }

  // A waiter that lapsed because the cluster did not hear from us has not ended the caller's wait.
  // Nor does a cleared wait queue end a preemption. With a key, the cluster decides for all
  // attempts.
  [[nodiscard]] bool may_join_again() const {
    const Instant now = net::now();
    return !idempotency_ && waiter_ && (may_have_revoked_ || waiter_->may_have_lapsed(now)) &&
           now < arrived_at_ + wait();
  }

  // A caller with a key may come back for its place. Until then it is a silent waiter, whom the
  // wait queue skips.
  void poll(leases::Handle waiter, Instant now) {
    if (caller_.must_stop_waiting()) return idempotency_ ? void() : give_back(waiter);
    if (now < arrived_at_ + wait()) return send(leases::Confirm{waiter}, now);
    condition_.reset();
    send(leases::Release{waiter}, now);
  }

  void give_back(leases::Handle handle) {
    const Instant now = net::now();
    upstream_.client_for(*caller_.pool, now)
        .write(leases::Release{handle}, now, [](const client::Reply&) {});
  }

  // Unless it has the key's recorded result, the gateway cannot speak for the other attempts.
  void refuse(Refusal refusal) {
    if (idempotency_ || may_have_revoked_) refusal.outcome = Outcome::kUnknown;
    if (!idempotency_ && waiter_) give_back(waiter_->handle());
    replayed_ = false;
    answer(response_for(refusal));
  }

  void answer(http::Response response) const {
    if (replayed_) response.headers.emplace_back("Idempotent-Replayed", "true");
    caller_.exchange->respond(std::move(response));
  }

  Upstream& upstream_;
  Caller caller_;
  leases::LeaseOperation operation_;
  std::optional<leases::Condition> condition_;
  Bytes host_;
  std::optional<Idempotency> idempotency_;
  Instant arrived_at_ = net::now();
  leases::Token token_floor_ = caller_.pool->floor->highest();
  leases::ClientId identity_;  // That the latest result was given to.
  Instant asked_at_;           // When the write with the latest result was first sent.
  bool replayed_ = false;      // The latest result is that of another attempt.
  bool has_waited_ = false;    // In the wait queue, or for the end of the quarantine.
  bool may_have_revoked_ = false;
  std::optional<QueuedWaiter> waiter_;
};

}  // namespace

void serve_write(Upstream& upstream, Caller caller, leases::Relay write,
                 const std::optional<Idempotency>& idempotency) {
  std::make_shared<WriteCall>(upstream, std::move(caller), std::move(write), idempotency)->start();
}

}  // namespace tidelock::gateway
