// One frontend. The test plays its clients and its sequencer.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <deque>
#include <map>

#include "base/overloaded.h"
#include "frontend/frontend.h"
#include "leases/admission/cost.h"
#include "protocol/parsed_batch.h"
#include "wire/codec.h"
#include "wire/limits.h"

namespace tidelock::frontend {

using nopaxos::CallId;
using testing::ElementsAre;
using testing::IsEmpty;

inline const Bytes kRead = wire::encode<leases::Request>(leases::Validate{"printer", {}});
inline const Bytes kRenewal =
    wire::encode<leases::Request>(leases::Write{{}, {}, {}, leases::Renew{}});

struct Client {
  explicit Client(std::uint8_t number, nopaxos::Credential key = {1})
      : caller{{number, number}, key}, host{number} {}

  nopaxos::Caller caller;
  Host host;
  nopaxos::Preamble preamble{.wait = 10ms};
  RateLimit bucket;
  CallId last_call;
  nopaxos::KeyEpoch epoch = 1;
};

class Rig : public testing::Test, private Outlet {
 protected:
  struct Forwarded {
    nopaxos::ConnectionId connection;
    CallId call;
    Bytes body;
    Priority priority = Priority::kOrdinary;
    nopaxos::KeyEpoch key = 0;              // Of its Forward.
    std::optional<nopaxos::Ticket> ticket;  // If that was compact.
  };

  explicit Rig(const nopaxos::FlowSettings& flow = {}) { restart(flow); }

  // A new frontend, with these settings.
  void restart(const nopaxos::FlowSettings& flow) {
    frontend.emplace(nopaxos::Settings{.flow = flow}, kSelf, nopaxos::Endpoint{"self", 1},
                     static_cast<Outlet&>(*this), std::identity{},
                     [count = 0ULL]() mutable { return ++count * 0x9e3779b97f4a7c15; });
    forwarded_.clear();
    heard_.clear();
    run_for(0s);
  }

  // ---- The clients

  static Bytes encoded(std::uint64_t id, const Bytes& body = kRead,
                       Priority priority = Priority::kOrdinary) {
    return wire::encode(nopaxos::ToFrontend(nopaxos::Call{CallId{id}, body, priority}));
  }
  bool send_raw(Client& client, const Bytes& datagram) {
    if (!behind) frontend->caught_up(now);
    return frontend->from_client({client.caller, client.host, client.bucket, client.epoch},
                                 datagram, now);
  }
  bool send(Client& client, const Bytes& calls) {
    return send_raw(client, wire::encode(nopaxos::ToFrontend(client.preamble)) + calls);
  }
  // New calls, numbered from 1. They wait for the frontend's next turn.
  void call(Client& client, int count = 1, const Bytes& body = kRead) {
    while (count-- > 0) send(client, encoded((++client.last_call).value, body));
  }
  void urge(Client& client, int count = 1) {
    while (count-- > 0)
      send(client, encoded((++client.last_call).value, kRenewal, Priority::kUrgent));
  }
  void retry(Client& client, std::uint64_t id) { send(client, encoded(id)); }
  // What the client has been sent since the last time: a line for each datagram.
  std::vector<std::string> heard(const Client& client) {
    frontend->advance(now);
    return std::exchange(heard_[client.caller.connection], {});
  }

  // ---- The sequencer

  void from_sequencer(const auto& body) {
    frontend->from_sequencer(sequencer, {0, session, body}, now);
  }
  // Says that every call forwarded so far has been answered, which shows any others to be lost.
  void finish_all() { from_sequencer(nopaxos::Answers{.finished = {last_forward, last_forward}}); }
  // The clients' calls that have been forwarded since the last time.
  std::vector<Forwarded> forwarded() {
    take_turn();
    const std::deque<Forwarded> calls = std::exchange(forwarded_, {});
    return {calls.begin(), calls.end()};
  }
  std::vector<std::uint64_t> forwarded_ids() {
    std::vector<std::uint64_t> ids;
    for (const Forwarded& each : forwarded()) ids.push_back(each.call.value);
    return ids;
  }
  void answer(const Forwarded& call, std::uint64_t slot = 1, const Bytes& result = "ok") {
    const CallId id = call.call == CallId{} ? CallId{} : nopaxos::through(kSelf, call.call);
    const Bytes output = wire::encode(nopaxos::SlotOutput{{slot}, {call.connection, id, result}});
    from_sequencer(nopaxos::Answers{.outputs = output});
  }
  void answer(const Client& client, std::uint64_t id, std::uint64_t slot = 1,
              const Bytes& result = "ok") {
    answer({client.caller.connection, CallId{id}}, slot, result);
  }
  // Answers at once whatever is forwarded, up to `most` calls, and returns those in order.
  std::vector<Forwarded> serve(std::size_t most = 1'000'000) {
    std::vector<Forwarded> served;
    for (take_turn(); served.size() < most && !forwarded_.empty(); take_turn()) {
      while (served.size() < most && !forwarded_.empty()) {
        answer(served.emplace_back(std::move(forwarded_.front())));
        forwarded_.pop_front();
      }
    }
    return served;
  }
  static std::size_t count(const std::vector<Forwarded>& calls, const Client& client) {
    return std::ranges::count(calls, client.caller.connection, &Forwarded::connection);
  }

  // The sequencer goes on replying to heartbeats, and so does the standby.
  void run_for(Duration duration) {
    for (const Instant end = now + duration;; now = std::min(now + 1ms, end)) {
      if (reply) from_sequencer(*reply);
      if (reply && std::exchange(link_tested, false)) from_sequencer(nopaxos::Answers{});
      if (standby_replies) {
        frontend->from_sequencer(1 - sequencer, {0, session, nopaxos::HeartbeatReply{}}, now);
      }
      if (!behind) frontend->caught_up(now);
      take_turn();
      if (now == end) return;
    }
  }

  static constexpr nopaxos::FrontendId kSelf{3};
  Instant now{1h};
  std::uint8_t sequencer = 0;
  nopaxos::SessionNumber session{5};
  bool link_tested = false;
  std::optional<nopaxos::HeartbeatReply> reply{{.stamping = true, .hears_majority = true}};
  bool standby_replies = true;
  bool behind = false;  // The frontend never finds its socket empty.
  std::vector<leases::Principal> principals{{.credential = {1}}, {.credential = {2}}};
  int lists = 0;  // How often the frontend has asked for `principals`.

  // The latest of each that the frontend has sent.
  nopaxos::ForwardNumber last_forward;
  nopaxos::Incarnation incarnation;  // In a CompactForward.
  std::uint8_t forwarded_to = 0;
  nopaxos::FrontendHeartbeat heartbeat;  // To sequencer 0.
  std::map<nopaxos::ConnectionId, nopaxos::Advice> advice;
  std::map<nopaxos::ConnectionId, Duration> deferred_for;
  bool crowded = false;
  nopaxos::Credit credit;
  std::optional<nopaxos::Members> members;
  std::optional<nopaxos::Fallbacks> fallbacks;
  std::optional<nopaxos::Route> route;

 private:
  // The frontend's own requests for the principals are answered at once, in pages.
  void take_turn() {
    for (frontend->advance(now); listing_; frontend->advance(now)) {
      const Forwarded asked = *std::exchange(listing_, std::nullopt);
      const Bytes after =
          std::get<leases::ListPrincipals>(*wire::decode<leases::Request>(asked.body)).after;
      leases::Principals page;
      std::size_t next = after.empty() ? 0 : std::stoul(after) + 1;
      for (; next < principals.size() && page.principals.size() < 10; ++next) {
        page.principals.emplace_back(principals[next]).name = std::to_string(next);
      }
      page.more = next < principals.size();
      if (after.empty()) ++lists;
      answer(asked, 1, wire::encode<leases::Result>(page));
    }
  }

  void to_client(nopaxos::ConnectionId connection, ByteView messages) override {
    EXPECT_LE(messages.size(), wire::kMaxMessage);
    std::vector<std::string> words;
    const auto say = [&](std::string_view word, std::uint64_t number) {
      words.push_back(fmt::format("{} {}", word, number));
    };
    const Overloaded note{[&](nopaxos::Pulled& it) { say("pulled", it.id.number.value); },
                          [&](nopaxos::Certified& it) { say("slot", it.certificate.slot.value); },
                          [&](nopaxos::Answer& it) { say("answer", it.call.value); },
                          [&](nopaxos::Deferral& it) {
                            constexpr std::array kReasons{"wait", "overloaded", "over rate"};
                            say(kReasons.at(static_cast<std::size_t>(it.reason)), it.call.value);
                            deferred_for[connection] = it.delay;
                          },
                          [&](nopaxos::Advice& it) {
                            advice[connection] = it;
                            crowded = false;
                            credit = {};
                          },
                          [&](nopaxos::Crowded) { crowded = true; },
                          [&](nopaxos::Credit& it) { credit = it; },
                          [&](nopaxos::Route& it) { route = it; },
                          [&](nopaxos::Members& it) { members = it; },
                          [&](nopaxos::Fallbacks& it) { fallbacks = it; }};
    wire::decode_each<nopaxos::ToClient>(messages, [&](auto& each) { std::visit(note, each); });
    heard_[connection].push_back(fmt::to_string(fmt::join(words, ", ")));
  }

  void to_sequencer(std::uint8_t to, const nopaxos::Upstream& message) override {
    EXPECT_LE(wire::encode(message).size(), wire::kMaxMessage);
    if (const auto* compact = std::get_if<nopaxos::CompactForward>(&message.body)) {
      return note_compact(*compact);
    }
    const auto* forward = std::get_if<nopaxos::Forward>(&message.body);
    if (forward == nullptr) {
      if (to == 0) heartbeat = std::get<nopaxos::FrontendHeartbeat>(message.body);
      return;
    }
    last_forward = forward->number;
    link_tested |= forward->tests_link;
    forwarded_to = to;
    for (const Priority priority : kUrgentFirst)
      note_forwarded(forward->requests[priority], priority, forward->key);
  }

  void note_compact(nopaxos::CompactForward compact) {
    last_forward = compact.number;
    incarnation = compact.incarnation;
    const nopaxos::ParsedBatch batch(compact.batch);
    for (const nopaxos::Request& request : batch.requests()) {
      const Priority priority = compact.urgent % 2 == 1 ? Priority::kUrgent : Priority::kOrdinary;
      compact.urgent /= 2;
      note_forwarded(wire::encode(request), priority, compact.key,
                     {{priority, compact.first_tickets[priority]++}});
    }
  }

  void note_forwarded(ByteView requests, Priority priority, nopaxos::KeyEpoch key,
                      std::optional<nopaxos::Ticket> ticket = {}) {
    wire::decode_each<nopaxos::Request>(requests, [&](const nopaxos::Request& request) {
      Forwarded call{request.caller.connection,
                     as_sent(request.call),
                     Bytes(request.body),
                     priority,
                     key,
                     ticket};
      if (call.connection == nopaxos::kFrontendsConnection) {
        listing_ = call;
      } else {
        forwarded_.push_back(std::move(call));
      }
    });
  }

  std::map<nopaxos::ConnectionId, std::vector<std::string>> heard_;
  std::deque<Forwarded> forwarded_;
  std::optional<Forwarded> listing_;

 protected:
  Client ada{1};
  Client bob{2};
  std::optional<Frontend> frontend;
};

}  // namespace tidelock::frontend
