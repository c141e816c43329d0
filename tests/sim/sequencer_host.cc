#include "sim/sequencer_host.h"

#include "leases/urgency.h"
#include "sim/world.h"

namespace tidelock::sim {

using namespace nopaxos;

SequencerHost::SequencerHost(World& world, std::uint8_t index)
    : Server(world, Address::of(sequencer_node(index))) {}

void SequencerHost::start() {
  if (up()) return;
  world_.trace("started", address());
  nopaxos::Network& network = *this;
  Courier& courier = *this;
  sequencer_ =
      std::make_unique<Sequencer>(world_.plan.settings, network, courier, world_.random.entropy());
  wake();
}

void SequencerHost::crash() {
  if (!up()) return;
  world_.trace("crashed", address());
  world_.probes.add(status().events);
  sequencer_.reset();
  clients_.clear();
  exited();
}

void SequencerHost::take_over(SessionNumber replaces) {
  if (!up() || paused()) return;
  world_.trace("told to take over", address(), replaces);
  sequencer_->take_over(replaces);
  wake();
}

void SequencerHost::retire() {
  if (!up() || paused()) return;
  world_.trace("told to retire", address());
  sequencer_->retire();
  wake();
}

void SequencerHost::receive(const Packet& packet, Instant now) {
  if (packet.between_servers()) return sequencer_->receive(packet.from.node(), decode(packet), now);

  clients_[packet.connection] = packet.from;
  wire::decode_each<ToSequencer>(*packet.bytes, [&](const ToSequencer& message) {
    const auto& call = std::get<nopaxos::Call>(message);
    const auto refused =
        sequencer_->submit({{packet.connection}, call.id, call.body}, leases::is_urgent_encoded);
    if (!refused) return;
    send_bytes(packet.from, wire::encode(ToClient(Refusal{call.id, *refused})), packet.connection);
  });
}

void SequencerHost::on_sending(const Message& message) {
  if (const auto* stamp = std::get_if<Stamp>(&message)) {
    world_.invariants.on_stamp(status().session.sequencer, *stamp);
  }
}

void SequencerHost::deliver(const Certificate& certificate, ByteView outputs) {
  const Bytes certified = wire::encode(ToClient(Certified{certificate}));
  wire::decode_each<Output>(outputs, [&](const Output& output) {
    const auto client = clients_.find(output.connection);
    if (client == clients_.end()) return;
    send_bytes(client->second, certified + wire::encode(ToClient(Answer{output.call, output.body})),
               output.connection);
  });
}

}  // namespace tidelock::sim
