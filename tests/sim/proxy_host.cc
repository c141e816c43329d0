#include "sim/proxy_host.h"

#include "sim/world.h"

namespace tidelock::sim {

ProxyHost::ProxyHost(World& world, std::uint8_t index)
    : FrontendHost(world, Address::of(nopaxos::proxy_node(index))) {}

void ProxyHost::start() {
  if (up()) return;
  world_.trace("started", address());
  start_frontend();
  wake();
}

void ProxyHost::crash() {
  if (!up()) return;
  world_.trace("crashed", address());
  stop_frontend();
  exited();
}

void ProxyHost::drain() {
  if (!up() || paused()) return;
  world_.trace("told to drain", address());
  frontend().drain();
}

void ProxyHost::receive(const Packet& packet, Instant /*now*/) {
  packet.between_servers() ? receive_from_sequencer(packet) : receive_from_client(packet);
}

}  // namespace tidelock::sim
