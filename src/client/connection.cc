#include "client/connection.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/check.h"
#include "base/overloaded.h"
#include "wire/codec.h"
#include "wire/limits.h"

namespace tidelock::client {

using nopaxos::CallId;
using nopaxos::Micros;

// Joins calls into datagrams for the present frontend, each with a Preamble (rule 1).
class Connection::Packer {
 public:
  Packer(Connection& connection, Instant now) : connection_(connection), now_(now) {}

  [[nodiscard]] bool fits(ByteView message) const {
    return datagram_.size() + message.size() <= wire::kMaxMessage;
  }
  void add(ByteView message) {
    if (!fits(message)) flush();
    if (datagram_.empty()) begin();
    datagram_ += message;
  }
  void flush() {
    if (datagram_.empty()) return;
    const FrontendList& frontends = connection_.frontends_;
    if (!frontends.empty()) connection_.link_.send(frontends.current(), datagram_);
    connection_.sent_at_ = now_;
    datagram_.clear();
  }

 private:
  void begin() {
    if (!connection_.origin_) connection_.origin_ = now_;
    const nopaxos::Preamble preamble{std::chrono::floor<Micros>(now_ - *connection_.origin_),
                                     std::chrono::floor<Micros>(connection_.pacing_.wait()),
                                     connection_.frontends_.route_digest(now_)};
    wire::put(datagram_, nopaxos::ToFrontend(preamble));
  }

  Connection& connection_;
  Instant now_;
  // One thread may run many thousands of connections, and a Link never calls back.
  static inline thread_local Bytes datagram_;
};

Connection::Connection(Topology topology, Link& link, Entropy entropy, Observer* observer)
    : group_(topology.group),
      routes_(topology.routes),
      link_(link),
      entropy_(std::move(entropy)),
      observer_(observer),
      frontends_(std::move(topology.frontends), entropy_()) {}

CallId Connection::call(const leases::Request& request, Instant now, AnswerHandler on_answer) {
  const CallId id = ++last_call_;
  const Bytes body = wire::encode(request);
  check_le(body.size(), nopaxos::kMaxRequestBody, "a request fits a datagram");

  calls_.emplace_hint(calls_.end(), id,
                      Call{.message = wire::encode(nopaxos::ToFrontend{nopaxos::Call{id, body}}),
                           .on_answer = std::move(on_answer)});
  if (observer_ != nullptr) observer_->on_call(id, request, now);
  return id;
}

void Connection::cancel(CallId id) {
  if (calls_.erase(id) == 0) return;
  if (id <= last_sent_) --calls_out_;
  if (observer_ != nullptr) observer_->on_cancel(id);
}

void Connection::start_over() {
  last_sent_ = {};
  calls_out_ = 0;
  due_at_ = move_at_ = kNever;
  probing_ = false;
}

void Connection::set_known_frontends(KnownFrontends known) {
  if (frontends_.empty()) start_over();  // Nothing has really been sent.
  frontends_.set_known(std::move(known));
}

// ---- Receiving

void Connection::receive(ByteView datagram, Instant now) {
  std::optional<nopaxos::Certificate> proof;
  std::optional<Instant> echo;
  bool newest = false;
  const Overloaded handle{
      [&](const nopaxos::Advice& advice) {
        // An echo may be a little ahead of our clock, if the frontend's clock runs fast.
        if (!origin_ || advice.echo > std::chrono::floor<Micros>(now - *origin_ + 1s)) return;
        echo = std::min(*origin_ + advice.echo, now);
        newest = on_advice(advice, now);
      },
      [&](nopaxos::Route& route) {
        if (newest && routes_ == Routes::kFollow) frontends_.follow(std::move(route));  // Rule 8.
      },
      [&](const nopaxos::Deferral& deferral) {
        if (echo) on_deferral(deferral, *echo, now);
      },
      [&](nopaxos::Certified& certified) {
        proof.reset();
        if (certified.certificate.proves_saved(group_)) proof = std::move(certified.certificate);
      },
      [&](const nopaxos::Answer& answer) {
        if (proof) on_answer(answer, *proof, now);
      }};
  wire::decode_each<nopaxos::ToClient>(datagram,
                                       [&](nopaxos::ToClient& item) { std::visit(handle, item); });
}

// Rule 2. A replayed datagram has an old echo, so it cannot keep us at a dead frontend.
bool Connection::on_advice(const nopaxos::Advice& advice, Instant now) {
  const Instant echo = *origin_ + advice.echo;
  if (echo <= latest_echo_) return false;
  latest_echo_ = std::min(echo, now);
  pacing_.on_advice(now - latest_echo_, std::min(advice.wait, nopaxos::kMaxWait));
  move_at_ = kNever;
  probing_ = false;
  return true;
}

// Rule 6.
void Connection::on_deferral(const nopaxos::Deferral& deferral, Instant echo, Instant now) {
  const auto found = calls_.find(deferral.call);
  if (found == calls_.end() || deferral.call > last_sent_) return;
  Call& call = found->second;
  const Instant until = echo + std::min(deferral.delay, nopaxos::kMaxDeferral) + pacing_.margin();
  call.due_at = std::max(call.due_at, until);
  call.early = false;
  if (deferral.reason != nopaxos::Deferral::Reason::kInProgress) {
    last_refusal_ = {deferral.reason, now};
  }
}

void Connection::on_answer(const nopaxos::Answer& answer, const nopaxos::Certificate& proof,
                           Instant now) {
  if (answer.call == CallId{}) return on_notice(answer.body, now);
  const auto found = calls_.find(answer.call);
  if (found == calls_.end()) return;
  std::optional result = wire::decode<leases::Result>(answer.body);
  if (!result) return;

  const AnswerHandler handler = std::move(found->second.on_answer);
  calls_.erase(found);
  if (answer.call <= last_sent_) --calls_out_;
  if (observer_ != nullptr) observer_->on_answer(answer.call, *result, proof, now);
  handler(std::move(*result), now);
}

void Connection::on_notice(ByteView body, Instant now) {
  const std::optional notice = wire::decode<leases::Notice>(body);
  if (!notice) return;
  const auto waiter = waiters_.find(std::get<leases::YourTurn>(*notice).place);
  if (waiter != waiters_.end()) waiter->second->set(now);
}

// ---- Sending

Instant Connection::advance(Instant now) {
  schedule_.run(now);
  if (calls_.empty()) {
    start_over();
    last_sent_ = last_call_;
    return schedule_.next();
  }
  if (now >= move_at_) {
    probe_next_frontend(now);
  } else if (now >= next_send()) {
    Packer packer(*this, now);
    if (now >= due_at_) send_due(packer, now);
    send_new(packer, now);
    packer.flush();
  }
  return std::min({next_send(), move_at_, schedule_.next()});
}

bool Connection::has_unsent() const { return calls_out_ < std::min(calls_.size(), kWindow); }

// Rule 3.
Instant Connection::next_send() const {
  if (probing_) return kNever;
  if (calls_out_ == 0) return Instant::min();
  const Instant spaced = sent_at_ + pacing_.spacing();
  return has_unsent() ? spaced : std::max(spaced, due_at_);
}

// Rule 4.
void Connection::send_new(Packer& packer, Instant now) {
  for (auto next = calls_.upper_bound(last_sent_); has_unsent(); ++next, ++calls_out_) {
    Call& call = next->second;
    packer.add(call.message);
    last_sent_ = next->first;
    ever_sent_ = std::max(ever_sent_, last_sent_);
    pacing_.earn();
    call.first_sent = now;
    call.early = true;
    call.due_at = now + pacing_.timeout();
    due_at_ = std::min(due_at_, call.due_at);
  }
}

// Rule 5. A live frontend replies to a retry within the timeout, so the retry starts rule 7's
// clock.
void Connection::send_due(Packer& packer, Instant now) {
  const std::uint64_t random = entropy_();  // One for all, so that a burst's retries stay together.
  due_at_ = kNever;
  for (auto& [id, call] : calls_) {
    if (id > last_sent_) break;
    if (call.due_at <= now) {
      call.due_at = now + pacing_.backoff(now - call.first_sent, random);
      if (!std::exchange(call.early, false) || pacing_.try_spend()) {
        packer.add(call.message);
        move_at_ = std::min(move_at_, std::max(call.due_at, now + Pacing::kShortestSilence));
      }
    }
    due_at_ = std::min(due_at_, call.due_at);
  }
}

// Rule 7. An outage costs one datagram for each backoff, however many calls pile up.
void Connection::probe_next_frontend(Instant now) {
  const Duration waited = calls_out_ == 0 ? 0ns : now - calls_.begin()->second.first_sent;
  probing_ = true;
  frontends_.move_on(now);
  move_at_ = now + std::max(pacing_.backoff(waited, entropy_()), Pacing::kShortestSilence);

  Packer packer(*this, now);
  for (auto& [id, call] : calls_) {
    if (!packer.fits(call.message)) break;
    packer.add(call.message);
    if (id > last_sent_) {
      ever_sent_ = std::max(ever_sent_, last_sent_ = id);
      ++calls_out_;
      call.first_sent = now;
    }
    call.early = false;
    call.due_at = move_at_;
  }
  due_at_ = std::min(due_at_, move_at_);
  packer.flush();
}

}  // namespace tidelock::client
