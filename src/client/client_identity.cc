// The part of Client that gets an identity from the service, and keeps it.
#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/overloaded.h"
#include "client/client.h"
#include "leases/relay.h"
#include "leases/traits.h"

namespace tidelock::client {
namespace {

using leases::Write;

constexpr Duration kRegisterBackoff = 1s;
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

void Client::enrol(Instant now) {
  if (identity_ != leases::ClientId{} || registering_ != nopaxos::CallId{}) return;
  send_registration({}, now);
}

// If there is no room for a newcomer, there may be for a holder. Any of the `handles` may have
// ended, so each is shown in turn, from the last.
void Client::send_registration(std::vector<leases::Handle> handles, Instant now) {
  const leases::Nonce nonce{connection_.random()};
  const leases::Request request = handles.empty() ? leases::Request(leases::Register{nonce})
                                                  : leases::RegisterHolder{nonce, handles.back()};
  registering_ = connection_.call(
      request, now,
      [this, now, handles = std::move(handles)](leases::Result&& result, Instant at) {
        const auto* failed = std::get_if<leases::Failed>(&result);
        if (failed != nullptr && failed->reason == leases::Failed::Reason::kFull) {
          std::vector next = handles.size() <= 1 ? next_handles_to_show()
                                                 : std::vector(handles.begin(), handles.end() - 1);
          if (!next.empty()) return send_registration(std::move(next), at);
        }
        on_registered(std::move(result), now, at);
      },
      queued_.urgent.empty() ? Priority::kOrdinary : Priority::kUrgent);
}

// The handles of the writes that were queued since this registration last looked. It takes the
// newest, since the release of a lease that has ended stays queued while there is no room.
std::vector<leases::Handle> Client::next_handles_to_show() {
  std::vector<leases::Handle> handles;
  for (Tasks* queue : {&queued_.urgent, &queued_.ordinary}) {
    for (auto task = queue->rbegin(); task != queue->rend(); ++task) {
      const auto* write = std::get_if<Write>(&task->request);
      if (write == nullptr || std::exchange(task->shown, true)) continue;
      const std::optional handle = leases::traits_of(write->operation).handle;
      if (handle && handles.size() < leases::kMaxInFlight) handles.push_back(*handle);
    }
  }
  std::ranges::reverse(handles);
  return handles;
}

void Client::on_registered(leases::Result&& result, Instant asked_at, Instant now) {
  registering_ = {};
  if (const auto* registered = std::get_if<leases::Registered>(&result)) {
    identity_ = registered->client;
    idle_limit_ = registered->idle_limit;
    last_number_ = {};
    last_seen_ = asked_at;
    return start_queued(now);
  }
  Tasks refused = take_queued();
  std::vector<Task*> tasks;
  for (auto next = refused.begin(); next != refused.end();) {
    const auto task = next++;
    tasks.push_back(&*task);
    task->shown = false;
    // A queued release is always ordinary.
    if (task->persistent) queued_.ordinary.splice(queued_.ordinary.end(), refused, task);
  }
  set_identity_timer(now + kRegisterBackoff);
  for (Task* task : tasks) {
    report(*task, task->persistent ? Outcome::kUnknown : Outcome::kNotExecuted, result, now);
  }
}

void Client::on_new_key(Instant now) {
  key_changed_at_ = now;
  key_patience_ = {};
  if (now < holds_until_) set_identity_timer(now);
}

// The service stores a denial, so the release will need a new number. Until then it stays in
// flight, ahead of later requests.
void Client::await_key(Task& release, Instant now) const {
  release.awaits_key = true;
  release.timer->set(now + settings_.poll_interval);
  release.report_at = release.asked_at + settings_.retry_for + settings_.resolve_for;
}

Instant Client::refresh_time() const {
  if (last_seen_ < key_changed_at_) return key_changed_at_;
  return last_seen_ +
         std::min(idle_limit_ / 2, has_streamed_ ? kRefreshAfterAStream : Duration::max());
}

// A write under an identity that was evicted for idleness would end as unknown.
bool Client::may_be_evicted(Instant now) const {
  // If calls are so slow that refreshes come too late, we would otherwise register for ever.
  if (refresh_failed_ && last_number_ == leases::RequestNumber{}) return false;
  return now >= refresh_time() && acknowledged() == last_number_;
}

// Resolving a number that no write has used changes nothing, but counts as a write. Renewals wait
// for the answer, so the call is urgent.
void Client::send_refresh(Instant now) {
  if (registering_ != nopaxos::CallId{}) return;
  has_streamed_ = false;
  const leases::RequestNumber finished = last_number_;
  registering_ = connection_.call(
      Write{identity_, ++last_number_, finished, leases::Resolve{}}, now,
      [this](leases::Result&& result, Instant at) {
        const auto* failed = std::get_if<leases::Failed>(&result);
        refresh_failed_ = failed && failed->reason == leases::Failed::Reason::kUnknownClient;
        if (refresh_failed_) identity_ = {};
        registering_ = {};
        note_seen(at, result, at);
        start_queued(at);
      },
      Priority::kUrgent);
}

// The identity must last as long as its leases: a new one could take a second place in a semaphore,
// or be refused by the quota, and then nothing could be renewed.
void Client::note_seen(Instant sent, const leases::Result& result, Instant now) {
  last_seen_ = std::max(last_seen_, sent);
  holds_until_ = std::max(holds_until_, now + ttl_in(result));
  has_streamed_ |= lead(last_number_, acknowledged()) > leases::kMaxInFlight;
  plan_refresh(now);
}

// Each answer puts the refresh off. The timer is left to ring early, which costs less than moving
// it.
void Client::plan_refresh(Instant now) {
  const Instant due = refresh_time();
  const bool is_needed = has_streamed_ || std::max(due, now) < holds_until_;
  if (is_needed && due < identity_timer_at_) set_identity_timer(due);
}

// A write that is in flight sets the timer again when it ends.
void Client::on_identity_timer(Instant now) {
  identity_timer_at_ = kNever;
  if (now < refresh_time()) {
    plan_refresh(now);
  } else if (identity_ != leases::ClientId{} && may_be_evicted(now)) {
    send_refresh(now);
  }
  start_queued(now);
}

// The writes in flight may have been executed, so they are never sent under the next identity.
// A release is the exception, since a second one does no harm.
void Client::on_evicted(const leases::Result& result, Instant now) {
  identity_ = {};
  oldest_write_ = {};
  Tasks lost;
  for (auto next = in_flight_.begin(); next != in_flight_.end();) {
    const auto task = next++;
    if (!std::holds_alternative<Write>(task->request)) continue;
    connection_.cancel(task->call);
    stop_sharing(*task);
    lost.splice(lost.end(), in_flight_, task);
  }
  start_queued(now);
  for (Task& task : lost) {
    if (task.persistent) write(std::get<Write>(task.request).operation, now, {});
    give_back_unresolved(task, now);
    report(task, Outcome::kUnknown, result, now);
  }
}

// The service has forgotten this write's result, so what it won is known only by name and secret.
// A Confirm awaits give_back_turn(), since a later one may win a lease with that secret.
void Client::give_back_unresolved(const Task& task, Instant now) {
  const leases::Operation& operation = std::get<Write>(task.request).operation;
  const auto* relay = std::get_if<leases::Relay>(&operation);
  if (relay != nullptr && relay->key) return;  // Its receipt keeps the result for a retry.
  const auto release = [&](const Bytes& name, leases::Secret secret) {
    release_by_secret({name, task.token_floor}, secret, now);
  };
  const Overloaded cases{
      [&](const leases::Acquire& one) { release(one.name, one.secret); },
      [&](const leases::Preempt& one) { release(one.acquire.name, one.acquire.secret); },
      [&](const leases::AcquireAll& all) {
        for (const auto& [name, secret] : all.members) release(name, secret);
      },
      [&](const leases::AcquireSome& some) {
        for (const Bytes& name : some.candidates.names) {
          for (const leases::Secret secret : some.secrets) release(name, secret);
        }
      },
      [&](const leases::Confirm& turn) {
        if (task.turns_name) release(*task.turns_name, turn.place.secret);
      },
      [](const auto&) {}};
  std::visit(cases, leases::unwrap(operation));
}

void Client::give_back_turn(const Bytes& name, leases::Handle place, Instant now) {
  const auto unresolved = std::ranges::find_if(in_flight_, [&](const Task& task) {
    const auto* write = std::get_if<Write>(&task.request);
    if (write == nullptr || task.stage != Stage::kOrphaned) return false;
    const leases::Operation operation = leases::unwrap(write->operation);
    const auto* confirm = std::get_if<leases::Confirm>(&operation);
    return confirm != nullptr && confirm->place == place;
  });
  if (unresolved == in_flight_.end())
    return release_by_secret({name, place.token}, place.secret, now);
  unresolved->turns_name = std::make_unique<Bytes>(name);
}

// A release with another holder's token has the wrong secret, and changes nothing.
void Client::release_by_secret(const leases::Get& holders, leases::Secret secret, Instant now) {
  read(holders, now, [=, this](const Reply& reply) {
    if (reply.abandoned) return;
    if (reply.outcome == Outcome::kUnknown) return release_by_secret(holders, secret, reply.ended);
    if (reply.outcome == Outcome::kNotExecuted) {
      // A full queue or a refused registration ends the read at once, so the next one waits.
      const auto pause = rereads_.emplace(rereads_.end());
      pause->emplace(connection_.schedule(), [=, this](Instant at) {
        rereads_.erase(pause);
        release_by_secret(holders, secret, at);
      });
      return (*pause)->set(reply.ended + kRegisterBackoff);
    }
    const auto* page = reply.as<leases::Lease>();
    if (page == nullptr || page->holders.empty()) return;
    for (const leases::Holder& holder : page->holders) {
      write(leases::Release{{holder.token, secret}}, reply.ended, {});
    }
    release_by_secret({holders.name, page->holders.back().token}, secret, reply.ended);
  });
}

void Client::leave(Instant now) {
  check(idle(), "a client leaves only when it is idle");
  if (identity_ == leases::ClientId{}) return;
  submit(leases::Goodbye{std::exchange(identity_, {})}, kNever, now, {});
}

}  // namespace tidelock::client
