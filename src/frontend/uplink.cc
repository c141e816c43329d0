#include "frontend/uplink.h"

#include <algorithm>

#include "leases/urgency.h"

namespace tidelock::frontend {
namespace {

using namespace nopaxos;

// A call is forwarded again for only this long after it would have stalled the frontend, unless its
// client sends another copy. Otherwise a request that can never reach the replicas would be stamped
// for ever.
constexpr Duration kAbandonAfter = 500ms;
// A call that is lost this many times is not merely unlucky.
constexpr std::uint8_t kSteadyLoss = 5;

}  // namespace

Uplink::Uplink(const Settings& settings, FrontendId self, Incarnation incarnation, Outlet& outlet)
    : settings_(settings), self_(self), incarnation_(incarnation), outlet_(outlet) {}

bool Uplink::is_current(std::uint8_t from, SessionNumber session) const {
  return session_ && session_->sequencer == from && session_->number == session;
}

// A lower session can be the working one, after an operator has accepted the loss of the log's end.
void Uplink::on_grant(std::uint8_t from, SessionNumber session, const Grant& grant, Instant now) {
  if (!is_current(from, session)) {
    const bool present_one_works =
        session_ && now - session_->granted_at < settings_.frontend_timeout();
    if (present_one_works && session <= session_->number) return;
    for (const Sent& sent : sent_) mark_lost(sent);
    sent_.clear();
    control_ = {};
    session_began_at_ = now;
    steady_loss_at_ = Instant::min();
  }
  if (grant.echo && *grant.echo <= now) control_.on_heartbeat(now - *grant.echo);
  session_ = {from, session, now, grant.rate, std::min(grant.linger, settings_.heartbeat_interval)};
}

void Uplink::mark_lost(const Sent& sent) {
  if (sent.current()) lost_.push_back(sent);
}

void Uplink::on_missing(const Missing& missing) {
  for (auto sent = std::ranges::lower_bound(sent_, missing.first, {}, &Sent::forward);
       sent != sent_.end() && sent->forward <= missing.last; ++sent) {
    mark_lost(*sent);
  }
}

void Uplink::on_finished(ForwardNumber finished) {
  if (finished > last_forward_) return;  // It was meant for an earlier incarnation.
  for (; !sent_.empty() && sent_.front().forward <= finished; sent_.pop_front()) {
    mark_lost(sent_.front());
  }
}

void Uplink::on_answered(const Call& call, Pressure pressure, Instant now) {
  if (call.resends == 0) control_.on_answer(now - call.forwarded_at, pressure);
}

Window Uplink::window() const {
  if (!session_) return {};
  return control_.window(session_->rate);
}

Duration Uplink::delay(Instant now) const {
  if (!session_) return Duration::max();
  const auto oldest = std::ranges::find_if(waiting_, &Waiting::current);
  const Duration ungranted = now - session_->granted_at - 2 * settings_.heartbeat_interval;
  return std::max({oldest == waiting_.end() ? 0ns : now - oldest->since, ungranted, 0ns});
}

// The timeout is long enough for a failover. But a sequencer that keeps reporting the same call
// lost is not being replaced, and may not be until frontends complain. So half of it is enough.
bool Uplink::stalled(Instant now) const {
  return delay(now) > settings_.frontend_timeout() ||
         steady_loss_at_ > now - settings_.failure_timeout;
}

// A slow group stalls a frontend too, but it goes on granting, and loses no calls.
bool Uplink::cut_off(Instant now) const {
  const auto recent = [&](Instant time) { return time > now - settings_.failure_timeout; };
  return stalled(now) && (!session_ || !recent(session_->granted_at) || recent(resent_at_));
}

void Uplink::advance(Backlog& backlog, CallTable& calls, Agenda& agenda) {
  const Instant now = agenda.now();
  while (!waiting_.empty() && !waiting_.front().current()) waiting_.pop_front();
  while (!sent_.empty() && !sent_.front().current()) sent_.pop_front();
  if (!session_) return;

  control_.advance(now);
  backlog.set_window(window());
  const ForwardNumber before = last_forward_;
  const bool has_work = !lost_.empty() || backlog.queued() > 0;
  if (has_work && (!lost_.empty() || agenda.reached(forwarded_at_ + session_->linger))) {
    resend_lost(backlog, calls, now);
    while (Call* call = backlog.pop(now)) {
      call->stage = Call::Stage::kForwarded;
      call->forwarded_at = now;
      waiting_.push_back({call, now});
      pack(*call);
    }
    if (!requests_.empty()) send_forward();
    if (backlog.queued() > 0 && agenda.reached(backlog.next_refill())) agenda.continue_at_once();
  }

  // With no later Forward, only a probe shows that the last Forward or its answers were lost.
  if (last_forward_ != before) {
    forwarded_at_ = now;
    probe_interval_ = std::max(control_.usual_round_trip() * 3 / 2, settings_.min_retry);
    probe_at_ = now + probe_interval_;
  }
  if (!waiting_.empty() && agenda.every(probe_interval_, probe_at_)) {
    send_forward();
    probe_interval_ = std::min(2 * probe_interval_, settings_.heartbeat_interval);
  }
}

void Uplink::resend_lost(Backlog& backlog, CallTable& calls, Instant now) {
  for (const Sent& lost : lost_) {
    if (!lost.current()) continue;
    Call& call = *lost.call;
    if (now - std::max(call.latest.at, call.forwarded_at) >
        settings_.frontend_timeout() + kAbandonAfter) {
      backlog.finish(call);
      calls.forget(call);
      continue;
    }
    if (call.resends < UINT8_MAX) ++call.resends;
    const Duration lost_for = now - std::max(call.forwarded_at, session_began_at_);
    if (call.resends >= kSteadyLoss && lost_for > settings_.frontend_timeout() / 2) {
      steady_loss_at_ = now;
    }
    ++resent_;
    resent_at_ = now;
    pack(call);
  }
  lost_.clear();
}

void Uplink::pack(Call& call) {
  if (requests_.size() + call.encoded.size() > kMaxPackedRequests) send_forward();
  requests_ += call.encoded;
  call.forward = last_forward_.next();
  sent_.push_back({&call, call.forward});
}

void Uplink::send_forward() {
  outlet_.to_sequencer(session_->sequencer,
                       {self_.thread(), Forward{incarnation_, ++last_forward_, requests_}});
  requests_.clear();
}

}  // namespace tidelock::frontend
