#include "client/identity.h"

#include <algorithm>
#include <utility>

#include "leases/write_window.h"

namespace tidelock::client {
namespace {

// The last results of a stream count against a quota until a later request acknowledges them.
constexpr Duration kRefreshAfterAStream = 5s;

Duration ttl_in(const leases::Result& result) {
  return std::visit(
      [](const auto& one) -> Duration {
        if constexpr (requires { one.ttl; }) return one.ttl;
        return {};
      },
      result);
}

}  // namespace

void Identity::enrol(Instant now) {
  if (id_ != leases::ClientId{}) return;
  if (call_ == nopaxos::CallId{}) {
    nonce_ = {connection_.random()};
    asked_at_ = now;
  } else if (is_urgent_ || !is_needed_soon()) {
    return;
  }
  connection_.cancel(call_);
  send_registration({}, Instant::min(), now);
}

// A frontend cannot tell that a Register is for upkeep, so only an urgent one passes its backlog.
bool Identity::is_needed_soon() const {
  return waiting_.has(Task::Line::kUrgent) || waiting_.has(Task::Line::kUpkeep);
}

bool Identity::number(leases::Write& write, Instant now) {
  if (id_ == leases::ClientId{} || may_be_evicted(now)) {
    id_ == leases::ClientId{} ? enrol(now) : send_refresh(now);
    return false;
  }
  write.client = id_;
  write.number = ++last_number_;
  if (oldest_out_ == leases::RequestNumber{}) oldest_out_ = last_number_;
  return true;
}

// If there is no room for a newcomer, there may be for a holder. Any of the `handles` may have
// ended, so each is shown in turn, and then those of the writes that came meanwhile. The newest go
// first, since the release of a lease that has ended stays queued while there is no room.
void Identity::send_registration(std::vector<leases::Handle> handles, Instant shown_until,
                                 Instant now) {
  using nopaxos::Priority;
  const leases::Request request = handles.empty() ? leases::Request(leases::Register{nonce_})
                                                  : leases::RegisterHolder{nonce_, handles.back()};
  is_urgent_ = is_needed_soon();
  call_ = connection_.call(
      request, now,
      [this, shown_until, handles = std::move(handles)](leases::Result&& result, Instant at) {
        const auto* failed = std::get_if<leases::Failed>(&result);
        if (failed != nullptr && failed->reason == leases::Failed::Reason::kFull) {
          if (handles.size() > 1) {
            return send_registration({handles.begin(), handles.end() - 1}, shown_until, at);
          }
          std::vector next = waiting_.handles_since(shown_until);
          if (!next.empty()) return send_registration(std::move(next), at, at);
        }
        on_registered(result, at);
      },
      is_urgent_ ? Priority::kUrgent : Priority::kOrdinary);
}

void Identity::on_registered(const leases::Result& result, Instant now) {
  call_ = {};
  const auto* registered = std::get_if<leases::Registered>(&result);
  if (registered == nullptr) {
    set_timer(now + kRegisterBackoff);
    return owner_.on_refused(result, now);
  }
  id_ = registered->client;
  idle_limit_ = registered->idle_limit;
  last_number_ = {};
  last_seen_ = asked_at_;
  owner_.resume(now);
}

void Identity::on_new_key(Instant now) {
  key_changed_at_ = now;
  if (now < holds_until_) set_timer(now);
}

Instant Identity::refresh_time() const {
  if (last_seen_ < key_changed_at_) return key_changed_at_;
  return last_seen_ +
         std::min(idle_limit_ / 2, has_streamed_ ? kRefreshAfterAStream : Duration::max());
}

// A write under an identity that was evicted for idleness would end as unknown.
bool Identity::may_be_evicted(Instant now) const {
  // If calls are so slow that refreshes come too late, we would otherwise register for ever.
  if (refresh_failed_ && last_number_ == leases::RequestNumber{}) return false;
  return now >= refresh_time() && unacknowledged() == 0;
}

// Resolving a number that no write has used changes nothing, but counts as a write. Renewals wait
// for the answer, so the call is urgent.
void Identity::send_refresh(Instant now) {
  if (call_ != nopaxos::CallId{}) return;
  has_streamed_ = false;
  is_urgent_ = true;
  const leases::RequestNumber finished = last_number_;
  call_ = connection_.call(
      leases::Write{id_, ++last_number_, finished, leases::Resolve{}}, now,
      [this](leases::Result&& result, Instant at) {
        const auto* failed = std::get_if<leases::Failed>(&result);
        refresh_failed_ = failed && failed->reason == leases::Failed::Reason::kUnknownClient;
        if (refresh_failed_) id_ = {};
        call_ = {};
        note_seen(at, result, at);
        owner_.resume(at);
      },
      nopaxos::Priority::kUrgent);
}

// The identity must last as long as its leases: a new one could take a second place in a semaphore,
// or be refused by the quota, and then nothing could be renewed.
void Identity::note_seen(Instant sent, const leases::Result& result, Instant now) {
  last_seen_ = std::max(last_seen_, sent);
  holds_until_ = std::max(holds_until_, now + ttl_in(result));
  has_streamed_ |= unacknowledged() > leases::kMaxInFlight;
  plan_refresh(now);
}

// Each answer puts the refresh off. The timer is left to ring early, which costs less than moving
// it.
void Identity::plan_refresh(Instant now) {
  const Instant due = refresh_time();
  const bool is_needed = has_streamed_ || std::max(due, now) < holds_until_;
  if (is_needed && due < timer_at_) set_timer(due);
}

// A write that is in flight sets the timer again when it ends.
void Identity::on_timer(Instant now) {
  timer_at_ = kNever;
  if (now < refresh_time()) {
    plan_refresh(now);
  } else if (id_ != leases::ClientId{} && may_be_evicted(now)) {
    send_refresh(now);
  }
  owner_.resume(now);
}

}  // namespace tidelock::client
