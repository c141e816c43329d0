// The real lease machine, behind a stand-in for replication that saves every slot at once.
#pragma once

#include <functional>
#include <vector>

#include "leases/machine/lease_machine.h"
#include "nopaxos/client_messages.h"
#include "wire/codec.h"

namespace tidelock::testing {

inline nopaxos::Certificate certificate_for(nopaxos::Slot slot) {
  nopaxos::Certificate certificate{.view = {.number = {1}}, .slot = slot};
  for (nopaxos::ReplicaIndex replica = 0; replica < 3; ++replica) {
    certificate.votes.push_back({replica, certificate.view, {slot, {}}});
  }
  return certificate;
}

class Service : private nopaxos::OutputSink {
 public:
  using Deliver = std::function<void(nopaxos::ConnectionId, ByteView datagram)>;

  Service(const leases::Limits& limits, Deliver deliver)
      : machine_(limits), deliver_(std::move(deliver)) {
    machine_.begin_session();
  }

  // With no messages, it is a tick.
  void execute(Duration clock, nopaxos::Caller caller = {}, ByteView messages = {}) {
    std::vector<nopaxos::Request> requests;
    wire::decode_each<nopaxos::ToSequencer>(messages, [&](const nopaxos::ToSequencer& message) {
      const auto& call = std::get<nopaxos::Call>(message);
      requests.push_back({caller, call.id, call.body});
    });
    ++slot_;
    machine_.execute(clock, requests, *this);
  }

  void announce(nopaxos::ConnectionId to) {
    deliver_(to, wire::encode<nopaxos::ToClient>(nopaxos::Certified{certificate_for(slot_)}));
  }

  [[nodiscard]] leases::Census census() const { return machine_.census(); }

  std::function<void(nopaxos::Certificate&)> tamper = [](nopaxos::Certificate&) {};

 private:
  void emit(const nopaxos::Output& output) override {
    nopaxos::Certified certified{certificate_for(slot_)};
    tamper(certified.certificate);
    Bytes datagram = wire::encode<nopaxos::ToClient>(certified);
    wire::put<nopaxos::ToClient>(datagram, nopaxos::Answer{output.call, output.body});
    deliver_(output.connection, datagram);
  }

  leases::LeaseMachine machine_;
  Deliver deliver_;
  nopaxos::Slot slot_;
};

}  // namespace tidelock::testing
