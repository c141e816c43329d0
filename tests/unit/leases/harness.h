// A lease machine with a clock and clients, so that tests can tell stories about it.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <utility>
#include <vector>

#include "leases/logged_limits.h"
#include "leases/machine/lease_machine.h"
#include "leases/operations/operations.h"
#include "support/long_leases.h"
#include "wire/codec.h"

namespace tidelock::leases {

using Reason = Failed::Reason;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

inline constexpr Duration kTick = 20ms;

template <class T>
bool is(const Result& result) {
  return std::holds_alternative<T>(result);
}

// Throws, and so fails the test, if the result is of another kind.
template <class T>
T as(Result result) {
  return std::get<T>(std::move(result));
}

inline Reason reason(Result result) { return as<Failed>(std::move(result)).reason; }

struct Outputs : nopaxos::OutputSink {
  void emit(const nopaxos::Output& output) override {
    wire::put(transcript, output);
    if (output.call != nopaxos::CallId{}) {
      replies.push_back(wire::decode<Result>(output.body).value());
      return;
    }
    const Notice notice = wire::decode<Notice>(output.body).value();
    if (const auto* prompt = std::get_if<RenewNow>(&notice)) {
      prompted.emplace_back(output.connection, prompt->lease);
    } else {
      called.push_back(std::get<Offer>(notice).waiter);
      called_connections.push_back(output.connection);
    }
  }

  Bytes transcript;
  std::vector<Result> replies;
  std::vector<Token> called;
  std::vector<nopaxos::ConnectionId> called_connections;
  std::vector<std::pair<nopaxos::ConnectionId, Token>> prompted;
};

class Service {
 public:
  explicit Service(const Limits& limits = {},
                   nopaxos::ClusterVersion version = nopaxos::kLatestVersion,
                   const LaneSettings& lanes = {})
      : machine(support::with_long_leases(limits), lanes) {
    if (version > nopaxos::kVersion1) {
      nopaxos::ClusterConfig config = first_config(support::with_long_leases(limits));
      config.version = version;
      machine.configure(config);
    }
    machine.begin_session();
    tick_at(clock);
  }

  Result send_bytes(ByteView body, nopaxos::Caller caller = {}) {
    EXPECT_LE(body.size(), nopaxos::kMaxRequestBody);
    const nopaxos::Request request{caller, nopaxos::CallId{1}, body};
    outputs.replies.clear();
    machine.execute(clock, {&request, 1}, outputs);
    return outputs.replies.at(0);
  }
  Result send(const Request& request, nopaxos::Caller caller = {}) {
    return send_bytes(wire::encode(request), caller);
  }

  void tick_at(Duration reading) { machine.execute(clock = reading, {}, outputs); }
  void pass(Duration time) {
    for (const Duration end = clock + time; clock < end;) tick_at(std::min(end, clock + kTick));
  }

  Lease get(const Bytes& name) { return as<Lease>(send(Get{name})); }
  bool validate(const Bytes& name, Token token) {
    return as<Validity>(send(Validate{name, token})).current;
  }
  // The waiters that were told of their offer since this was last asked.
  std::vector<Token> take_called() { return std::exchange(outputs.called, {}); }

  LeaseMachine machine;
  Outputs outputs;
  Duration clock{};
  std::uint64_t last_unique = 0;  // For connections and secrets.
};

// A registered client, on a connection of its own, with one write in flight at a time.
class User {
 public:
  explicit User(Service& service, nopaxos::Credential credential = kOperator)
      : caller{{++service.last_unique}, credential},
        id(as<Registered>(service.send(Register{}, caller)).client),
        service_(service) {}

  Result write(Operation operation) {
    ++number;
    return send({id, number, number.previous(), std::move(operation)});
  }
  Result send(const Write& write) { return service_.send(write, caller); }

  Secret new_secret() { return {++service_.last_unique}; }

  Result try_acquire(const Bytes& name, const Terms& terms = {1s}) {
    return write(Acquire{name, new_secret(), terms});
  }
  Handle hold(const Bytes& name, const Terms& terms = {1s}) {
    const Secret secret = new_secret();
    return {as<Granted>(write(Acquire{name, secret, terms})).token, secret};
  }
  Handle queue(const Bytes& name, const Terms& terms = {1s}, Millis wait = 1min) {
    const Secret secret = new_secret();
    return {as<Queued>(write(Acquire{name, secret, terms, wait})).waiter, secret};
  }
  Handle confirm(Handle waiter) {
    return {as<Granted>(write(Confirm{waiter})).token, waiter.secret};
  }
  void release(Handle handle) { EXPECT_TRUE(is<Released>(write(Release{handle}))); }

  nopaxos::Caller caller;
  ClientId id;
  RequestNumber number;

 private:
  Service& service_;
};

class Story : public testing::Test {
 public:
  explicit Story(nopaxos::ClusterVersion version = nopaxos::kLatestVersion)
      : service({}, version) {}

 protected:
  Service service;
  User ada{service};
  User bob{service};
  User cat{service};
};

// The start of a log that release 0.2.0 wrote, which a later release replays before it serves.
class OldLog : public Story {
 protected:
  OldLog() : Story(nopaxos::kVersion1) {}
};

inline Bytes snapshot_of(LeaseMachine& machine) {
  Bytes snapshot;
  machine.begin_snapshot();
  while (!machine.continue_snapshot(snapshot)) {
  }
  return snapshot;
}

[[nodiscard]] inline bool restore_into(LeaseMachine& machine, ByteView snapshot,
                                       std::size_t piece_size = 4096) {
  machine.reset();
  for (std::size_t at = 0; at < snapshot.size(); at += piece_size) {
    if (!machine.restore(snapshot.substr(at, piece_size))) return false;
  }
  return machine.finish_restore();
}

}  // namespace tidelock::leases
