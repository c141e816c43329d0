// The part of Roster that does a Client's work: identities, write numbers, batches and timeouts.
#include <algorithm>
#include <memory>

#include "bench/load/roster.h"

namespace tidelock::bench {
namespace {

using leases::Failed;

bool has_failed_as(const leases::Result& result, Failed::Reason reason) {
  const auto* failed = std::get_if<Failed>(&result);
  return failed != nullptr && failed->reason == reason;
}

bool is_refused(const CallRow& call) { return call.id == nopaxos::CallId{}; }

Instant first_deadline(const ClientRow::Calls& calls) {
  return calls.empty() ? kNever : calls.front().deadline;
}

}  // namespace

void ClientRow::take_turn(Instant now) { roster->start_queued(*this, now); }

// A later request must not overtake the end of a lease, so releases stay.
Instant ClientRow::step_aside() {
  for (auto next = queued.ordinary.begin(); next != queued.ordinary.end();) {
    CallRow& call = *next++;
    if (call.record.kind == Kind::kRelease) continue;
    call.stale = true;
    call.unlink();
    auto place = stale.end();
    while (place != stale.begin() && std::prev(place)->deadline > call.deadline) --place;
    stale.insert(place, call);
  }
  return std::min(first_deadline(stale), first_deadline(queued.ordinary));
}

Instant ClientRow::step_forward() {
  if (stale.empty()) return kNever;
  const Instant until =
      first_deadline(stale) + kRowSettings.retry_for / client::Client::kStepsOfAFullBacklog;
  while (first_deadline(stale) <= until) revive(stale.front());
  return first_deadline(stale);
}

void ClientRow::revive(CallRow& call) {
  if (!std::exchange(call.stale, false)) return;
  call.unlink();
  queued.ordinary.push_back(call);
  if (stale.empty()) leave_stale_line();
}

void ClientRow::prefetch(Prefetch step) const {
  if (step == Prefetch::kIndex) return prefetch_object(*this);
  for (const Calls* calls : {&queued.urgent, &queued.ordinary, &stale}) {
    if (!calls->empty()) prefetch_object(calls->front());
  }
}

// It keeps the alarm of the row's last call. That is nearly always early enough, so few calls need
// an entry in the calendar.
CallRow& Roster::new_call(ClientRow& client, Kind kind, Cause cause, Stub offer, LeaseRow* lease) {
  CallRow& call = store_.calls.take();
  const Instant alarm = call.alarm;
  call = {};
  static_cast<Sleeper&>(call) = {alarm, &client, Sleeper::Type::kCall};
  call.record.kind = kind;
  call.cause = cause;
  call.offer = offer;
  call.lease = lease;
  if (lease != nullptr) ++lease->users;
  return call;
}

void Roster::submit(CallRow& call, Instant urgent_at, Instant now) {
  call.priority = urgent_at <= now ? Priority::kUrgent : Priority::kOrdinary;
  if (!call.is_urgent()) call.urgent_at = urgent_at;
  call.asked_at = now;
  call.deadline = now + kRowSettings.retry_for;
  call.client->queued[call.priority].push_back(call);
  set_alarm(call);
  start_queued(*call.client, now);
}

// The renewals of one lease that wait share a request.
void Roster::submit_renewal(CallRow& call, Instant urgent_at, Instant now) {
  LeaseRow& lease = *call.lease;
  lease.renewal_waits_since = std::min(lease.renewal_waits_since, now);
  CallRow* twin = lease.latest_renewal;
  if (twin == nullptr || twin->stage != Stage::kQueued) {
    lease.latest_renewal = &call;
    return submit(call, urgent_at, now);
  }
  call.asked_at = now;
  call.rider = std::exchange(twin->rider, &call);
  if (!twin->is_urgent()) twin->urgent_at = std::min(twin->urgent_at, urgent_at);
  set_alarm(*twin);
  if (!twin->stale) return;
  call.client->revive(*twin);
  start_queued(*call.client, now);
}

void Roster::set_alarm(CallRow& call) {
  store_.wake_by(call, std::min(call.deadline, call.urgent_at));
}

bool Roster::has_turn(ClientRow& client, Priority priority, Instant now) {
  Instant safe_until = kNever;
  if (priority == Priority::kUrgent) {
    for (const CallRow& call : client.queued.urgent)
      safe_until = std::min(safe_until, call.lease->until());
  }
  return connection().admit(client, priority, client.calls_out, safe_until, now);
}

// Urgent requests leave at once. Ordinary ones wait for the batch that is out.
void Roster::start_queued(ClientRow& client, Instant now) {
  if (!client.queued.urgent.empty()) {
    if (!has_turn(client, Priority::kUrgent, now)) return;
    while (start_first(client, Priority::kUrgent, now)) continue;
  }
  if (!client.queued.urgent.empty()) {
    for (CallRow& call : client.out)
      make_urgent(call, now);  // They hold the numbers that it needs.
    return;
  }
  if (client.queued.ordinary.empty()) return;
  const auto holds_back = [&](const CallRow& call) {
    const bool has_left =
        call.stage != Stage::kRetrying || call.is_urgent() || connection().may_have_sent(call.id);
    return is_refused(call) || (call.in_batch && has_left);
  };
  if (std::ranges::any_of(client.out, holds_back) || !has_turn(client, Priority::kOrdinary, now))
    return;
  while (start_first(client, Priority::kOrdinary, now)) continue;
}

leases::RequestNumber Roster::acknowledged(const ClientRow& client) {
  for (const CallRow& call : client.out) {
    if (call.writes()) return call.number.previous();
  }
  return client.last_number;
}

bool Roster::start_first(ClientRow& client, Priority priority, Instant now) {
  if (client.queued[priority].empty()) return false;
  const std::size_t most = leases::kMaxInFlight / (priority == Priority::kUrgent ? 1 : 2);
  const leases::RequestNumber finished = acknowledged(client);
  if (client.calls_out >= most || lead(client.last_number, finished) >= most) return false;
  CallRow& call = client.queued[priority].front();
  if (call.writes()) {
    if (client.registering != nopaxos::CallId{}) return false;
    const bool may_be_evicted =
        now >= client.last_seen + idle_limit_ / 2 && finished == client.last_number;
    if (client.identity == leases::ClientId{} || may_be_evicted) {
      client.identity == leases::ClientId{} ? enrol(client, now) : refresh(client, now);
      return false;
    }
    call.number = ++client.last_number;
    call.record.client = static_cast<std::uint32_t>(client.identity.value);
  }
  call.unlink();
  client.out.push_back(call);
  ++client.calls_out;
  call.in_batch = priority == Priority::kOrdinary;
  call.stage = Stage::kRetrying;
  call.deadline = std::max(call.deadline, now + kRowSettings.retry_for / 2);
  call.record.began = call.record.sent = now;
  if (LeaseRow* lease = call.lease) {
    call.record.token = lease->grant.token;
    call.record.name = lease->grant.name;
    call.record.ttl = lease->grant.ttl;
    if (call.record.kind == Kind::kRenew) call.record.began = lease->note_renewal_sent(now);
  }
  send(call, now);
  set_alarm(call);
  return true;
}

// A name and terms are drawn as they are sent, and the same again for a later call.
leases::Request Roster::request_of(CallRow& call) {
  const Kind kind = call.record.kind;
  Random random(call.secret.value);
  const auto draw_name = [&] {
    return around_.plan.names.text(call.record.name = script_.draws.name(random));
  };
  if (kind == Kind::kGet) return leases::Get{draw_name()};
  const auto operation = [&]() -> leases::Operation {
    if (kind == Kind::kRelease) return leases::Release{call.lease->handle()};
    if (call.stage != Stage::kRetrying) return leases::Resolve{};
    if (kind == Kind::kRenew) return leases::Renew{call.lease->handle()};
    leases::Acquire acquire{draw_name(), call.secret, script_.draws.terms(random)};
    call.record = with_terms(call.record, kind, acquire.terms);
    return acquire;
  };
  return leases::Write{call.client->identity, call.number, acknowledged(*call.client), operation()};
}

void Roster::send(CallRow& call, Instant now) {
  call.id = call_service(request_of(call), call.priority, now,
                         [this, &call](leases::Result&& result, Instant at) {
                           on_result(call, std::move(result), at);
                         });
}

// A request that is out gets a new call, which overtakes the old one. Its number stays the same.
void Roster::make_urgent(CallRow& call, Instant now) {
  call.client->revive(call);
  call.urgent_at = kNever;
  if (std::exchange(call.priority, Priority::kUrgent) == Priority::kUrgent) return;
  if (call.stage == Stage::kQueued) {
    call.unlink();
    call.client->queued.urgent.push_back(call);
  } else if (!is_refused(call)) {
    connection().cancel(call.id);
    send(call, now);
  }
}

// See Client::on_timer().
void Roster::on_call_alarm(CallRow& call, Instant now) {
  using client::Outcome;
  ClientRow& client = *call.client;
  if (now >= call.urgent_at) {
    const auto is_urgent_twin = [&](const CallRow& other) {
      return other.is_urgent() && other.lease == call.lease;
    };
    if (std::ranges::any_of(client.out, is_urgent_twin)) {
      call.urgent_at = now + nopaxos::kMaxDeferral;
    } else {
      make_urgent(call, now);
    }
    set_alarm(call);
    return start_queued(client, now);
  }
  if (now < call.deadline) return set_alarm(call);
  if (call.stage == Stage::kQueued) {
    if (call.record.kind == Kind::kRelease) return report(call, Outcome::kUnknown, {}, now);
    return finish(call, Outcome::kNotExecuted, {}, now);
  }
  if (!call.writes()) return finish(call, Outcome::kUnknown, {}, now);
  if (call.stage == Stage::kRetrying) {
    connection().cancel(std::exchange(call.id, {}));
    call.stage = Stage::kResolving;
    call.deadline = now + kRowSettings.resolve_for;
  } else {
    call.stage = Stage::kOrphaned;
    call.deadline = kNever;
  }
  if (is_refused(call)) send(call, now);
  set_alarm(call);
  if (call.stage == Stage::kOrphaned) report(call, Outcome::kUnknown, {}, now);
}

void Roster::on_result(CallRow& call, leases::Result&& result, Instant now) {
  ClientRow& client = *call.client;
  call.id = {};
  note_result(call, result, now);
  if (call.writes()) {
    if (has_failed_as(result, Failed::Reason::kUnknownClient))
      return on_evicted(client, result, now);
    if (has_failed_as(result, Failed::Reason::kTooManyInFlight)) {
      if (call.is_urgent()) {
        for (CallRow& other : client.out) make_urgent(other, now);
      }
      return resume_refused(client, /*has_advanced=*/false, now);
    }
    client.last_seen = std::max(client.last_seen, call.record.sent);
    connection().note_write(now - call.record.sent, now);
  }
  const client::Outcome outcome = client::outcome_of(result);
  finish(call, outcome, std::move(result), now);
}

void Roster::note_result(CallRow& call, const leases::Result& result, Instant now) {
  Operation& record = call.record;
  record.outcome = outcome_of(result);
  if (!record.known()) return;
  record.answered = now;
  if (const auto* renewed = std::get_if<leases::Renewed>(&result)) {
    record.ttl = ShortMillis(renewed->ttl.count());
  } else if (const auto* granted = std::get_if<leases::Granted>(&result)) {
    record.token = granted->token;
    record.ttl = ShortMillis(granted->ttl.count());
  } else if (const auto* lease = std::get_if<leases::Lease>(&result)) {
    note_sighting(record, *lease);
  } else if (const auto* busy = std::get_if<leases::Busy>(&result)) {
    if (around_.plan.names.text(record.name) == busy->lease.name)
      note_sighting(record, busy->lease);
  }
  if (call.lease != nullptr && record.outcome != Outcome::kNotExecuted)
    call.lease->in_doubt = false;
}

// A write that found no room for its result is sure of it once it is the oldest.
void Roster::resume_refused(ClientRow& client, bool has_advanced, Instant now) {
  for (CallRow& call : client.out) {
    if (!is_refused(call)) continue;
    if (call.number == acknowledged(client).next() || (has_advanced && call.is_urgent()))
      send(call, now);
  }
}

void Roster::finish(CallRow& call, client::Outcome outcome, std::optional<leases::Result>&& result,
                    Instant now) {
  ClientRow& client = *call.client;
  connection().cancel(call.id);
  unlink(call);
  // A later renewal of the lease was ordinary only because this one was to keep the lease.
  if (outcome != client::Outcome::kDone && call.is_urgent() && call.lease != nullptr) {
    if (CallRow* later = call.lease->latest_renewal; later != nullptr && !later->is_urgent()) {
      later->urgent_at = now;
      set_alarm(*later);
    }
  }
  resume_refused(client, /*has_advanced=*/true, now);
  start_queued(client, now);
  report(call, outcome, std::move(result), now);
  discard(call);
}

void Roster::report(CallRow& call, client::Outcome outcome, std::optional<leases::Result>&& result,
                    Instant now) {
  const client::Reply reply{.outcome = outcome,
                            .result = std::move(result),
                            .client = {call.record.client},
                            .number = call.number,
                            .first_sent = call.record.sent,
                            .ended = now};
  for (CallRow* each = &call; each != nullptr; each = each->rider) on_reply(*each, reply);
}

void Roster::unlink(CallRow& call) {
  if (!call.is_linked()) return;
  call.client->revive(call);
  call.unlink();
  call.client->calls_out -= call.stage != Stage::kQueued ? 1 : 0;
  if (call.lease != nullptr && call.lease->latest_renewal == &call)
    call.lease->latest_renewal = nullptr;
}

// The record of a grant has gone to its lease.
void Roster::discard(CallRow& call) {
  unlink(call);
  const bool is_grant =
      call.record.kind == Kind::kAcquire && call.record.outcome == Outcome::kGranted;
  if (call.stage != Stage::kQueued && !is_grant) around_.archivist.add(call.record);
  for (CallRow* each = &call; each != nullptr; each = each->rider) {
    if (each->lease != nullptr) let_go(*each->lease);
    store_.calls.give_back(*each);
  }
}

void Roster::enrol(ClientRow& client, Instant now) {
  const auto on_answer = [this, &client, now](leases::Result&& result, Instant at) {
    client.last_seen = now;
    on_registered(client, result, at);
  };
  const Priority priority = client.queued.urgent.empty() ? Priority::kOrdinary : Priority::kUrgent;
  client.registering =
      call_service(leases::Register{{connection().random()}}, priority, now, on_answer);
}

// If it is refused, only releases go on waiting.
void Roster::on_registered(ClientRow& client, const leases::Result& result, Instant now) {
  constexpr Duration kBackoff = 1s;
  if (const auto* registered = std::get_if<leases::Registered>(&result)) {
    client.registering = {};
    client.identity = registered->client;
    client.last_number = {};
    idle_limit_ = registered->idle_limit;
    return start_queued(client, now);
  }
  while (!client.stale.empty()) client.revive(client.stale.front());
  std::vector<CallRow*> refused;
  for (auto* calls : {&client.queued.urgent, &client.queued.ordinary}) {
    for (CallRow& call : *calls) refused.push_back(&call);
  }
  std::erase_if(refused, [](const CallRow* call) { return call->record.kind == Kind::kRelease; });
  for (CallRow* call : refused) unlink(*call);
  for (CallRow* call : refused) {
    report(*call, client::Outcome::kNotExecuted, result, now);
    discard(*call);
  }
  client.registering = {};
  store_.wake_by(client, now + kBackoff);
}

// See Client::send_refresh().
void Roster::refresh(ClientRow& client, Instant now) {
  const leases::RequestNumber finished = client.last_number;
  const auto on_answer = [this, &client](leases::Result&& result, Instant at) {
    if (has_failed_as(result, Failed::Reason::kUnknownClient)) client.identity = {};
    client.registering = {};
    client.last_seen = at;
    start_queued(client, at);
  };
  client.registering = call_service(
      leases::Write{client.identity, ++client.last_number, finished, leases::Resolve{}},
      Priority::kUrgent, now, on_answer);
}

// The writes that are out may have been executed, so only a release is sent under the next
// identity.
void Roster::on_evicted(ClientRow& client, const leases::Result& result, Instant now) {
  client.identity = {};
  std::vector<CallRow*> lost;
  for (CallRow& call : client.out) {
    if (call.writes()) lost.push_back(&call);
  }
  for (CallRow* call : lost) {
    connection().cancel(call->id);
    unlink(*call);
  }
  start_queued(client, now);
  for (CallRow* call : lost) {
    if (call->record.kind == Kind::kRelease) give_back(*call->lease, now);
    report(*call, client::Outcome::kUnknown, result, now);
    discard(*call);
  }
}

}  // namespace tidelock::bench
