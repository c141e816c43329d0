#include "sim/frontend_host.h"

#include "sim/world.h"

namespace tidelock::sim {

void FrontendHost::start_frontend() {
  nopaxos::Settings settings = world_.plan.settings;
  settings.sequencers = world_.plan.sequencers;
  frontend::Outlet& outlet = *this;
  // Secrets stay as they are, so that the checkers can follow handles through the log.
  frontend_ = std::make_unique<frontend::Frontend>(
      settings, *nopaxos::FrontendId::of(address().node(), 0), address().endpoint(), outlet,
      std::identity{}, world_.random.entropy());
}

void FrontendHost::stop_frontend() {
  world_.probes.add(stats());
  frontend_.reset();
  clients_.clear();
}

void FrontendHost::receive_from_client(const Packet& packet, Instant now) {
  Client& client = clients_[packet.connection];
  client.address = packet.from;
  const frontend::Host host{1, static_cast<std::uint8_t>(packet.from.index >> 8),
                            static_cast<std::uint8_t>(packet.from.index)};
  const frontend::Sender sender{{packet.connection, packet.credential}, host, client.bucket};
  require(frontend_->from_client(sender, *packet.bytes, now), "a client's datagram is valid",
          packet);
}

void FrontendHost::to_client(nopaxos::ConnectionId connection, ByteView messages) {
  const auto client = clients_.find(connection);
  if (client != clients_.end()) send_bytes(client->second.address, Bytes(messages), connection);
}

void FrontendHost::to_sequencer(std::uint8_t sequencer, const nopaxos::Upstream& message) {
  send(nopaxos::sequencer_node(sequencer), message);
}

}  // namespace tidelock::sim
