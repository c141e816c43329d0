#include "client/connection.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/check.h"
#include "base/overloaded.h"
#include "leases/urgency.h"
#include "wire/codec.h"
#include "wire/limits.h"

namespace tidelock::client {

using nopaxos::CallId;

// Joins messages into datagrams.
class Connection::Packer {
 public:
  Packer(Connection& connection, Instant now) : connection_(connection), now_(now) {}

  void add(ByteView message) {
    if (datagram_.size() + message.size() > wire::kMaxMessage) flush();
    datagram_ += message;
  }
  void flush() {
    if (!datagram_.empty()) connection_.send(datagram_, now_);
    datagram_.clear();
  }

 private:
  Connection& connection_;
  Instant now_;
  Bytes datagram_;
};

Connection::Connection(Topology topology, Link& link, Entropy entropy, Observer* observer)
    : topology_(topology), link_(link), entropy_(std::move(entropy)), observer_(observer) {}

CallId Connection::call(const leases::Request& request, Instant now, AnswerHandler on_answer) {
  const CallId id = ++last_call_;
  const Bytes body = wire::encode(request);
  check(body.size() <= nopaxos::kMaxRequestBody, "a request fits a datagram");

  calls_.emplace_hint(calls_.end(), id,
                      Call{.message = wire::encode(nopaxos::ToSequencer{nopaxos::Call{id, body}}),
                           .on_answer = std::move(on_answer),
                           .urgent = leases::is_urgent(request)});
  if (observer_ != nullptr) observer_->on_call(id, request, now);
  return id;
}

void Connection::cancel(CallId id) {
  if (calls_.erase(id) == 0) return;
  if (id <= last_sent_) --calls_out_;
  if (observer_ != nullptr) observer_->on_cancel(id);
}

void Connection::receive(SequencerIndex from, ByteView datagram, Instant now) {
  last_sign_of_life_ = now;
  std::optional<nopaxos::Certificate> proof;
  const Overloaded handle{[&](nopaxos::Certified& certified) {
                            proof.reset();
                            if (!certified.certificate.proves_saved(topology_.group)) return;
                            proof = std::move(certified.certificate);
                            on_saved(from, *proof, now);
                          },
                          [&](const nopaxos::Answer& answer) {
                            if (proof) on_answer(answer, *proof, now);
                          },
                          [&](const nopaxos::Refusal& refusal) { on_refusal(from, refusal, now); }};
  wire::decode_each<nopaxos::ToClient>(datagram,
                                       [&](nopaxos::ToClient& item) { std::visit(handle, item); });
}

void Connection::on_saved(SequencerIndex from, const nopaxos::Certificate& certificate,
                          Instant now) {
  // An old answer from a deposed sequencer is as good as any, but is no reason to go back to it.
  if (from != active_ && certificate.slot <= newest_slot_) return;
  newest_slot_ = std::max(newest_slot_, certificate.slot);
  last_heard_ = now;
  if (from != active_) return start_over(from);
  // A stall is over. The answers to the other calls are probably just behind this one.
  if (std::exchange(probing_, false)) {
    retry_at_ = now + policy_.first_delay();
    spoke_at_ = {};
  }
}

void Connection::start_over(SequencerIndex sequencer) {
  active_ = sequencer;
  probing_ = false;
  last_sent_ = {};
  calls_out_ = 0;
  spoke_at_ = {};
  retry_at_ = kNever;
}

void Connection::on_answer(const nopaxos::Answer& answer, const nopaxos::Certificate& proof,
                           Instant now) {
  if (answer.call == CallId{}) return on_notice(answer.body, now);
  const auto found = calls_.find(answer.call);
  if (found == calls_.end()) return;
  std::optional result = wire::decode<leases::Result>(answer.body);
  if (!result) return;

  const Call call = std::move(found->second);
  calls_.erase(found);
  if (answer.call <= last_sent_) --calls_out_;
  if (call.sent()) policy_.record({now - call.began, now - call.last_sent, call.first_delay});
  hurry_if_overtaken_by(call, now);
  if (observer_ != nullptr) observer_->on_answer(answer.call, *result, proof, now);
  call.on_answer(std::move(*result), now);
}

// A call that was sent later has been answered, so the oldest was probably lost and not queued.
void Connection::hurry_if_overtaken_by(const Call& answered, Instant now) {
  if (calls_.empty() || !answered.sent()) return;
  Call& oldest = calls_.begin()->second;
  if (!oldest.sent() || oldest.last_sent >= answered.began) return;
  oldest.retry_at = std::min(oldest.retry_at, now + policy_.first_delay());
  retry_at_ = std::min(retry_at_, oldest.retry_at);
}

void Connection::on_notice(ByteView body, Instant now) {
  const std::optional notice = wire::decode<leases::Notice>(body);
  if (!notice) return;
  const auto waiter = waiters_.find(std::get<leases::YourTurn>(*notice).place);
  if (waiter != waiters_.end()) waiter->second->set(now);
}

void Connection::on_refusal(SequencerIndex from, const nopaxos::Refusal& refusal, Instant now) {
  const auto found = calls_.find(refusal.call);
  if (found == calls_.end() || !found->second.sent() || from != active_) return;
  Call& call = found->second;

  if (refusal.reason == nopaxos::Refusal::Reason::kOverRate) over_rate_at_ = now;
  if (refusal.reason != nopaxos::Refusal::Reason::kStandby) {
    call.retry_at = now + policy_.delay_when_overloaded(now - call.began, entropy_());
    if (probing_) retry_at_ = call.retry_at;
  } else if (!std::exchange(probing_, true)) {
    retry_at_ = now;
    spoke_at_ = {};
  }
}

Instant Connection::advance(Instant now) {
  schedule_.run(now);
  if (calls_.empty()) {
    probing_ = false;
    retry_at_ = kNever;
    return schedule_.next();
  }

  if (const Instant resume_at = quiet_until(); now < resume_at) {
    return std::min(resume_at, schedule_.next());
  }
  Packer packer(*this, now);
  if (retry_at_ <= now) retry(packer, now);
  send_new(packer, now);
  packer.flush();
  return std::min(retry_at_, schedule_.next());
}

Instant Connection::quiet_until() const {
  const Call& oldest = calls_.begin()->second;
  if (oldest.began > spoke_at_) return {};
  return spoke_at_ + policy_.pause(wait_of(oldest, spoke_at_));
}

bool Connection::congested(Instant now) const {
  return policy_.pause(calls_.empty() ? Wait{} : wait_of(calls_.begin()->second, now)) > 0ns;
}

Wait Connection::wait_of(const Call& call, Instant until) const {
  return {until - std::min(call.began, until), last_sign_of_life_ <= call.began};
}

void Connection::send_new(Packer& packer, Instant now) {
  for (auto next = calls_.upper_bound(last_sent_); next != calls_.end() && calls_out_ < kWindow;
       ++next, ++calls_out_) {
    Call& call = next->second;
    packer.add(call.message);
    last_sent_ = next->first;
    call.began = std::min(call.began, now);
    call.last_sent = now;
    call.first_delay = policy_.first_delay();
    call.retry_at = now + call.first_delay;
    call.retried_at = Instant::min();
    if (!probing_) retry_at_ = std::min(retry_at_, call.retry_at);
  }
}

void Connection::retry(Packer& packer, Instant now) {
  const Call& oldest = calls_.begin()->second;
  const bool retried_in_vain = oldest.retry_at <= now && oldest.retried_at > last_heard_;
  if (probing_ || retried_in_vain) return probe(now);

  retry_at_ = kNever;
  for (auto& [id, call] : calls_) {
    if (id > last_sent_) break;
    if (call.retry_at <= now) {
      packer.add(call.message);
      call.retried_at = call.last_sent = now;
      call.retry_at = now + policy_.later_delay(wait_of(call, now), entropy_());
    }
    retry_at_ = std::min(retry_at_, call.retry_at);
  }
}

// The oldest call may be in a long queue that an urgent one would pass, had it not been lost.
void Connection::probe(Instant now) {
  Call& oldest = calls_.begin()->second;
  const auto unsent = calls_.upper_bound(last_sent_);
  const auto urgent =
      std::find_if(calls_.begin(), unsent, [](const auto& each) { return each.second.urgent; });
  Call& scout = urgent == unsent ? oldest : urgent->second;
  probing_ = true;
  if (scout.sent()) send(scout.message, now);
  scout.last_sent = now;
  retry_at_ = now + policy_.later_delay(wait_of(oldest, now), entropy_());
}

void Connection::send(ByteView datagram, Instant now) {
  spoke_at_ = now;
  if (!probing_) return link_.send(active_, datagram);
  for (SequencerIndex to = 0; to < topology_.sequencers; ++to) link_.send(to, datagram);
}

}  // namespace tidelock::client
