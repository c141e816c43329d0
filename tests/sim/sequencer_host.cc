#include "sim/sequencer_host.h"

#include "sim/world.h"

namespace tidelock::sim {

using namespace nopaxos;

SequencerHost::SequencerHost(World& world, std::uint8_t index)
    : FrontendHost(world, Address::of(sequencer_node(index))) {}

void SequencerHost::start() {
  if (up()) return;
  world_.trace("started", address());
  nopaxos::Network& network = *this;
  Settings settings = world_.plan.settings;
  settings.sequencers = listed_.value_or(settings.sequencers);
  settings.proxies = listed_proxies_.value_or(settings.proxies);
  sequencer_ = std::make_unique<Sequencer>(
      settings, index(), network, world_.random.entropy(), [this] { return now(); },
      [this] { return now_counting_suspend(); });
  start_frontend();
  wake();
}

void SequencerHost::crash() {
  if (!up()) return;
  world_.trace("crashed", address());
  world_.probes.add(status().events);
  sequencer_.reset();
  mailbox_.clear();
  stop_frontend();
  exited();
}

void SequencerHost::take_over(SessionNumber replaces, Reason reason) {
  if (!up() || paused()) return;
  world_.trace("told to take over", address(), replaces);
  sequencer_->take_over(replaces, reason);
  wake();
}

void SequencerHost::retire() {
  if (!up() || paused()) return;
  world_.trace("told to retire", address());
  sequencer_->retire();
  frontend().drain();
  wake();
}

void SequencerHost::receive(const Packet& packet, Instant now) {
  if (!packet.between_servers()) return receive_from_client(packet);
  const Message message = decode(packet);
  if (std::holds_alternative<Downstream>(message)) return receive_from_sequencer(packet);
  sequencer_->receive(packet.from.node(), message, now);
}

Instant SequencerHost::advance(Instant now) {
  for (const Packet& letter : std::exchange(mailbox_, {})) receive(letter, now);
  sequencer_->set_date(world_.date());
  const Instant next = std::min(advance_frontend(now), sequencer_->advance());
  return mailbox_.empty() ? next : now;
}

void SequencerHost::send(Node to, const Message& message) {
  if (to != address().node()) return Server::send(to, message);
  mailbox_.push_back({address(), address(), std::make_shared<const Bytes>(wire::encode(message))});
}

void SequencerHost::on_sending(const Message& message) {
  if (const auto* stamp = std::get_if<Stamp>(&message)) {
    world_.invariants.on_stamp(status().session.sequencer, *stamp);
  }
  if (const auto* plan = std::get_if<RelayPlan>(&message)) {
    const Relays before = std::exchange(relays_, plan->relays);
    if (before != Relays{} && before != relays_) {
      world_.probes.hit(relays_ == Relays{} ? "relaying ended" : "relays changed");
    }
  }
  if (const auto* batch = std::get_if<ReadBatch>(&message)) world_.invariants.on_read_batch(*batch);
}

}  // namespace tidelock::sim
