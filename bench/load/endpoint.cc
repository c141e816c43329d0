#include "bench/load/endpoint.h"

#include <algorithm>

#include "net/clock.h"

namespace tidelock::bench {

Endpoint::Endpoint(Surroundings& around)
    : around_(around),
      socket_(around.source),
      recorder_(around.ledger.operations, around.offers, around.plan.names),
      sealed_({around.config.protocol.group,
               static_cast<std::uint8_t>(around.config.sequencers.size())},
              around.key, *this, std::ref(around.entropy), &recorder_) {}

void Endpoint::receive(net::Inbox& inbox) {
  const auto& sequencers = around_.config.sequencers;
  for (const net::Datagram& datagram : inbox.receive(socket_)) {
    const auto from =
        std::ranges::find(sequencers, datagram.peer, &config::Sequencer::client_address);
    if (from == sequencers.end()) continue;
    sealed_.receive(from - sequencers.begin(), datagram.bytes, net::now());
  }
}

void Endpoint::send(client::SequencerIndex to, ByteView datagram) {
  ++around_.datagrams_sent;
  socket_.send(around_.config.sequencers[to].client_address, datagram);
}

}  // namespace tidelock::bench
