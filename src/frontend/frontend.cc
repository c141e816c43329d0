#include "frontend/frontend.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/overloaded.h"
#include "leases/secrets.h"
#include "wire/codec.h"

namespace tidelock::frontend {
namespace {

using nopaxos::Deferral;

constexpr std::uint32_t kLongQueue = 64;  // In units of cost.

// The preamble, if `messages` is a preamble and then valid calls, which go to `calls`.
std::optional<nopaxos::Preamble> parse(ByteView messages, std::vector<nopaxos::Call>& calls) {
  calls.clear();
  std::optional<nopaxos::Preamble> preamble;
  bool valid = true;
  const Overloaded note{
      [&](const nopaxos::Preamble& found) {
        valid &= !preamble && found.timestamp <= nopaxos::kMaxTimestamp;
        preamble = {found.timestamp, std::min(found.wait, nopaxos::kMaxWait), found.route};
      },
      [&](const nopaxos::Call& call) {
        valid &= preamble && call.id != nopaxos::CallId{} && call.id <= nopaxos::kMaxCallId &&
                 call.body.size() <= nopaxos::kMaxRequestBody;
        calls.push_back(call);
      }};
  const bool decoded = wire::decode_each<nopaxos::ToFrontend>(
      messages, [&](const nopaxos::ToFrontend& message) { std::visit(note, message); });
  return decoded && valid ? preamble : std::nullopt;
}

// The lease machine explains to the client what is wrong with a malformed request.
leases::RequestClass class_of(ByteView request) {
  return leases::classify(request).value_or(leases::RequestClass{.cost = leases::kMaxRequestCost});
}

// All the long waits of one connection are deferred at the same moments, and so share a datagram.
// A frontend whose network is saturated would otherwise send more deferrals than answers.
Instant next_reminder(const CallKey& key, Instant now) {
  constexpr Duration kInterval = Advisor::kLongestDeferral;
  const Duration phase(key.connection.high % kInterval.count());
  return now + kInterval - (now.time_since_epoch() + phase) % kInterval;
}

}  // namespace

Frontend::Frontend(const nopaxos::Settings& settings, nopaxos::FrontendId self,
                   nopaxos::Endpoint endpoint, Outlet& outlet, SecretHash hash,
                   const Entropy& entropy)
    : settings_(settings),
      self_(self),
      endpoint_(std::move(endpoint)),
      outlet_(outlet),
      hash_(std::move(hash)),
      calls_(entropy),
      backlog_(settings.max_backlog, entropy),
      uplink_(settings_, self, {entropy()}, outlet),
      replies_(outlet, endpoint_) {}

// ---- From clients

bool Frontend::from_client(const Sender& sender, ByteView messages, Instant now) {
  const std::optional preamble = parse(messages, decoded_);
  if (!preamble) return false;
  note_time(now);
  last_call_at_ = now;
  Flow& flow = backlog_.flows().of(accounts_.of(sender.caller.credential), sender.host);
  for (const nopaxos::Call& call : decoded_) on_call(sender, flow, call, {*preamble, now});
  return true;
}

void Frontend::on_call(const Sender& sender, Flow& flow, const nopaxos::Call& call,
                       const Arrival& arrival) {
  const CallKey key{sender.caller.connection, call.id};
  if (Call* known = calls_.find(key)) return on_copy(*known, arrival);

  const leases::RequestClass kind = class_of(call.body);
  Account& account = *flow.account;
  flow.arrived += kind.cost;
  account.asked += kind.cost;
  const std::uint32_t limit = account.connection_rate;
  const Rate connection_rate{.per_second = limit, .burst = std::max(limit, kind.cost)};
  if (limit != leases::kUnlimited &&
      !sender.connection_bucket.admit(connection_rate, arrival.at, kind.cost)) {
    return refuse(key, arrival, Deferral::Reason::kOverRate);
  }
  account.arrived += kind.cost;

  // In an outage clients try every frontend. If each kept a backlog of the same calls, the group
  // would have to run them all many times over when it returns.
  const bool exempt = is_operator(account) || backlog_.reserves_room_for(flow);
  if (stalled_ && backlog_.window_is_full() && !exempt) return;
  if (!backlog_.has_room(flow, key.connection, kind.urgent, arrival.at)) {
    return refuse(key, arrival,
                  account.over_rate ? Deferral::Reason::kOverRate : Deferral::Reason::kOverloaded);
  }
  ++counts_.calls;
  if (account.over_rate) ++counts_.delayed_over_rate;
  const ByteView body = leases::hash_secrets(call.body, hash_, hashed_);
  Call& added = enqueue(flow, {sender.caller, call.id, body}, kind, arrival.at);
  added.latest = arrival;
  // A little early, since a nearby client's margin is shorter than one of our turns.
  added.defer_at = arrival.at + arrival.preamble.wait * 7 / 8;
  deadlines_.push({added.defer_at, &added});
}

void Frontend::on_copy(Call& call, const Arrival& arrival) {
  call.latest = arrival;
  if (call.stage == Call::Stage::kAnswered) {
    ++counts_.copies_answered;
    return replies_.repeat_answer(call);
  }
  ++counts_.copies_absorbed;
  defer(call, arrival.at);
}

void Frontend::refuse(const CallKey& key, const Arrival& arrival, Deferral::Reason reason) {
  ++(reason == Deferral::Reason::kOverRate ? counts_.refused_over_rate
                                           : counts_.refused_overloaded);
  if (!stalled_) replies_.refuse(key, arrival, reason, Advisor::kLongestDeferral);
}

Call& Frontend::enqueue(Flow& flow, const nopaxos::Request& request, leases::RequestClass kind,
                        Instant now) {
  Call& call = calls_.add({request.caller.connection, request.call});
  wire::put(call.encoded,
            nopaxos::Request{request.caller, through(self_, request.call), request.body});
  call.urgent = kind.urgent;
  call.cost = kind.cost;
  call.began_at = now;
  call.defer_at = kNever;
  backlog_.push(flow, call);
  return call;
}

// Tells the client to go on waiting, and sets a deadline for telling it again.
void Frontend::defer(Call& call, Instant now) {
  if (stalled_) return;
  ++counts_.deferrals;
  // A queued call will wait about as long as the first in its connection's queue has.
  const bool queued = call.stage == Call::Stage::kQueued;
  const Flow::Queue& queue = call.flow->queues[call.urgent];
  Duration age = now - (queued ? *call.queue->first : call).began_at;
  if (queued) age = std::max(age, backlog_.usual_wait(call.urgent) / 2);
  const Duration delay = advisor_.deferral(age, queued && !call.urgent);
  const bool over_rate = queued && call.flow->account->over_rate;
  replies_.defer(call, over_rate ? Deferral::Reason::kOverRate : Deferral::Reason::kInProgress,
                 delay);
  // A deadline that is still in the heap stays there, so a client's copies cannot fill the heap.
  if (call.defer_at > now) return;
  // A host with a long, standing queue must ask again. Otherwise a flood would draw many times its
  // own datagrams in deferrals.
  if (queued && queue.cost >= kLongQueue && age >= Advisor::kLongestDeferral) return;
  const Instant last_period = now + delay - Advisor::kLongestDeferral;
  call.defer_at = last_period < now ? now + delay : next_reminder(call.key, last_period);
  deadlines_.push({call.defer_at, &call});
}

void Frontend::defer_overdue(Instant now) {
  while (!deadlines_.empty()) {
    const auto [at, call] = deadlines_.top();
    const bool current = call->open() && call->defer_at == at;
    if (current && !agenda_.reached(at)) return;
    deadlines_.pop();
    if (current) defer(*call, now);
  }
}

// ---- From the sequencer

void Frontend::from_sequencer(std::uint8_t sequencer, const nopaxos::Downstream& message,
                              Instant now) {
  note_time(now);
  const auto is_current = [&] { return uplink_.is_current(sequencer, message.session); };
  const Overloaded handle{
      [&](const nopaxos::Answers& answers) {
        on_answers(answers, now);  // The client checks the votes, so any sequencer's answers count.
        if (is_current()) uplink_.on_finished(answers.finished);
      },
      [&](const nopaxos::Missing& missing) {
        if (is_current()) uplink_.on_missing(missing);
      },
      [&](const nopaxos::Grant& grant) {
        uplink_.on_grant(sequencer, message.session, grant, now);
        if (is_current()) accounts_.allow(grant.allowances);
      },
      [&](const nopaxos::InService& in_service) {
        const bool valid = std::ranges::all_of(in_service.frontends, &nopaxos::Endpoint::valid);
        if (is_current() && valid) replies_.set_in_service(in_service);
      }};
  std::visit(handle, message.body);
}

void Frontend::on_answers(const nopaxos::Answers& answers, Instant now) {
  if (answers.outputs.empty() || answers.certificate.votes.size() > settings_.group.majority()) {
    return;
  }
  nopaxos::Certificate certificate = answers.certificate;
  std::optional<nopaxos::Slot> certified;
  wire::decode_each<nopaxos::SlotOutput>(answers.outputs, [&](const nopaxos::SlotOutput& each) {
    if (each.output.body.size() > nopaxos::kMaxOutputBody) return;
    if (std::exchange(certified, each.slot) != each.slot) {
      certificate.slot = each.slot;
      replies_.certify(certificate);
    }
    on_output(each.output, now);
  });
}

void Frontend::on_output(const nopaxos::Output& output, Instant now) {
  if (output.call == nopaxos::CallId{}) return replies_.notify(output.connection, output.body);
  Call* call = calls_.find({output.connection, nopaxos::as_sent(output.call)});
  if (call == nullptr || call->stage != Call::Stage::kForwarded) return;

  uplink_.on_answered(*call, backlog_.pressure(), now);
  backlog_.finish(*call);
  if (output.connection == nopaxos::kFrontendsConnection) {
    accounts_.on_listed(output.body, now);
  } else {
    counts_.latencies.add(now - call->began_at);
    // Each host has its own queue, so a wait in it says nothing of what other hosts should expect.
    if (call->time_in_backlog(now) == 0ns) advisor_.record(now - call->began_at);
    replies_.answer(*call, output.body);
  }
  calls_.mark_answered(*call);
}

// ---- Time

void Frontend::note_time(Instant now) {
  if (now == agenda_.now()) return;
  agenda_.set_time(now);
  stalled_ = uplink_.stalled(now);
  replies_.set_advice(advisor_.wait(uplink_.delay(now)), backlog_.usual_wait(true), now);
}

Instant Frontend::advance(Instant now) {
  agenda_.set_time(now);
  list_principals(now);
  uplink_.advance(backlog_, calls_, agenda_);
  stalled_ = uplink_.stalled(now);
  replies_.set_advice(advisor_.wait(uplink_.delay(now)), backlog_.usual_wait(true), now);
  defer_overdue(now);
  replies_.flush();
  if (agenda_.every(settings_.heartbeat_interval, heartbeat_at_)) send_heartbeat(now);
  return now + agenda_.end_turn(settings_.heartbeat_interval);
}

void Frontend::list_principals(Instant now) {
  const std::optional request = accounts_.next_request(now);
  if (!request) return;
  const Bytes body = wire::encode<leases::Request>(*request);
  const nopaxos::Caller caller{nopaxos::kFrontendsConnection, leases::kOperator};
  Flow& flow = backlog_.flows().of(accounts_.operators(), Host{});
  Call& call = enqueue(flow, {caller, ++last_own_call_, body}, class_of(body), now);
  call.latest.at = kNever;  // We never stop waiting for it.
}

void Frontend::send_heartbeat(Instant now) {
  accounts_.measure_demands(now);
  accounts_.rank_busiest(now);
  backlog_.flows().scan(now);
  const nopaxos::Upstream heartbeat{
      self_.thread(), nopaxos::FrontendHeartbeat{.endpoint = endpoint_,
                                                 .in_service = !stalled_ && !draining_,
                                                 .in_flight = backlog_.in_flight(),
                                                 .route = replies_.route_digest(),
                                                 .demands = accounts_.demands(),
                                                 .cut_off = uplink_.cut_off(now),
                                                 .sent_at = now}};
  for (std::uint8_t sequencer = 0; sequencer < settings_.sequencers; ++sequencer) {
    outlet_.to_sequencer(sequencer, heartbeat);
  }
}

Stats Frontend::stats(Instant now) const {
  Stats stats = counts_;
  stats.in_service = !uplink_.stalled(now) && !draining_;
  stats.draining = draining_;
  stats.resent = uplink_.resent();
  stats.backlog = backlog_.queued();
  stats.in_flight = backlog_.in_flight();
  stats.window = uplink_.window().full;
  stats.busiest_principals = accounts_.busiest();
  stats.busiest_hosts = backlog_.flows().busiest();
  return stats;
}

}  // namespace tidelock::frontend
