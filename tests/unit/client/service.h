// The real lease machine, behind a stand-in for a frontend and for replication, which saves every
// slot at once.
#pragma once

#include <functional>
#include <memory>
#include <tuple>
#include <vector>

#include "base/check.h"
#include "base/overloaded.h"
#include "leases/machine/lease_machine.h"
#include "protocol/client_messages.h"
#include "support/long_leases.h"
#include "wire/codec.h"

namespace tidelock::testing {

inline nopaxos::Certificate certificate_for(nopaxos::Slot slot) {
  nopaxos::Certificate certificate{.view = {.number = {1}}, .slot = slot};
  for (nopaxos::ReplicaIndex replica = 0; replica < 3; ++replica) {
    certificate.votes.push_back({replica, certificate.view, {slot, {}}});
  }
  return certificate;
}

// A client's datagram, decoded. It points into the datagram.
struct Calls {
  explicit Calls(ByteView messages) {
    const Overloaded keep{[&](const nopaxos::Preamble& first) { preamble = first; },
                          [&](const nopaxos::Call& call) { calls.push_back(call); },
                          [](const nopaxos::Pull&) {}};
    wire::decode_each<nopaxos::ToFrontend>(messages, [&](auto& each) { std::visit(keep, each); });
  }

  // What begins a reply that is sent at once.
  [[nodiscard]] Bytes advice(nopaxos::Micros wait) const {
    return wire::encode<nopaxos::ToClient>(nopaxos::Advice{preamble.timestamp, wait});
  }

  nopaxos::Preamble preamble;
  std::vector<nopaxos::Call> calls;
};

class Service : private nopaxos::OutputSink {
 public:
  using Deliver = std::function<void(nopaxos::ConnectionId, ByteView datagram)>;

  Service(const leases::Limits& limits, Deliver deliver)
      : limits_(support::with_long_leases(limits)), deliver_(std::move(deliver)) {
    machine_->begin_session();
  }

  // As if every disk were a copy from just after the first request, which is a registration.
  void lose_all_but_the_first_request() {
    start_over(limits_);
    execute({}, first_caller_, first_messages_);
  }

  void accept_loss() {
    limits_.counts_from = 1'000'000;
    start_over(limits_);
  }

  // `messages` are those of a client's datagram. With none, it is a tick.
  void execute(Duration clock, nopaxos::Caller caller = {}, ByteView messages = {}) {
    if (first_messages_.empty())
      std::tie(first_caller_, first_messages_) = std::pair(caller, messages);
    const Calls calls(messages);
    std::vector<nopaxos::Request> requests;
    advice_ = calls.advice(advised_wait);
    if (crowded) wire::put<nopaxos::ToClient>(advice_, nopaxos::Crowded{});
    if (credit) wire::put<nopaxos::ToClient>(advice_, *credit);
    ++slot_;
    for (const nopaxos::Call& call : calls.calls) {
      if (has_room_for(call.body)) {
        requests.push_back({caller, call.id, call.body});
      } else {
        const leases::Failed full{leases::Failed::Reason::kFull, "no room for a group"};
        emit({caller.connection, call.id, wire::encode<leases::Result>(full)});
      }
    }
    machine_->execute(clock, requests, *this);
  }

  void finalize_upgrade() { machine_->configure(leases::first_config(limits_)); }
  void set_limits(const leases::Limits& limits) {
    limits_ = support::with_long_leases(limits);
    finalize_upgrade();
  }

  [[nodiscard]] Bytes snapshot() {
    Bytes bytes;
    for (machine_->begin_snapshot(); !machine_->continue_snapshot(bytes);) continue;
    return bytes;
  }
  void restore(ByteView snapshot) {
    machine_->reset();
    check(machine_->restore(snapshot) && machine_->finish_restore(), "a snapshot is restored");
  }

  [[nodiscard]] leases::Census census() const { return machine_->census(); }

  nopaxos::Micros advised_wait = 4ms;
  bool crowded = false;
  std::optional<nopaxos::Credit> credit;
  bool sends_notices = true;
  bool sends_members = true;                   // A frontend of release 0.2.0 does not.
  std::uint32_t room_for_groups = UINT32_MAX;  // A client's keep-alives for later ones are refused.
  std::function<void(nopaxos::Certificate&)> tamper = [](nopaxos::Certificate&) {};

 private:
  [[nodiscard]] bool has_room_for(ByteView body) const {
    if (room_for_groups == UINT32_MAX) return true;
    const std::optional request = wire::decode<leases::Request>(body);
    const auto* keep_alive = request ? std::get_if<leases::KeepAlive>(&*request) : nullptr;
    return keep_alive == nullptr || keep_alive->group < room_for_groups;
  }

  void start_over(const leases::Limits& limits) {
    const bool is_finalized = machine_->config().version > nopaxos::kVersion1;
    machine_ = std::make_unique<leases::LeaseMachine>(limits);
    if (is_finalized) machine_->configure(leases::first_config(limits));
    machine_->begin_session();
  }

  void emit(const nopaxos::Output& output) override {
    if (output.call == nopaxos::CallId{} && !sends_notices) return;
    nopaxos::Certified certified{certificate_for(slot_)};
    tamper(certified.certificate);
    Bytes datagram = output.call == nopaxos::CallId{} ? Bytes() : advice_;
    if (sends_members)
      wire::put<nopaxos::ToClient>(datagram, nopaxos::Members::of(nopaxos::Group{}));
    wire::put<nopaxos::ToClient>(datagram, certified);
    wire::put<nopaxos::ToClient>(datagram, nopaxos::Answer{output.call, output.body});
    deliver_(output.connection, datagram);
  }

  leases::Limits limits_;
  std::unique_ptr<leases::LeaseMachine> machine_ = std::make_unique<leases::LeaseMachine>(limits_);
  nopaxos::Caller first_caller_;
  Bytes first_messages_;
  Deliver deliver_;
  nopaxos::Slot slot_;
  Bytes advice_;
};

}  // namespace tidelock::testing
