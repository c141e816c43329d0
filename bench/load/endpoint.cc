#include "bench/load/endpoint.h"

#include <fmt/core.h>

#include <algorithm>

#include "net/clock.h"

namespace tidelock::bench {

net::Address Surroundings::next_source() {
  constexpr std::uint32_t kSocketsPerHost = 8;
  const net::Address& service = sequencers.front();
  if (service.is_ipv6() || !service.is_loopback()) return service.any();
  const std::uint32_t host = sockets_opened++ / kSocketsPerHost;
  return net::Address::resolve(
      fmt::format("127.{}.{}.{}:0", 128 + share.index % 127, host / 254, 1 + host % 254));
}

Endpoint::Endpoint(Surroundings& around)
    : around_(around),
      socket_(around.next_source()),
      recorder_(around.ledger.operations, around.ledger.header->beliefs_lapsed, around.plan.names),
      sealed_({around.config.protocol.group, static_cast<std::uint8_t>(around.sequencers.size())},
              around.key, *this, std::ref(around.entropy), &recorder_) {}

void Endpoint::receive(net::Inbox& inbox) {
  const auto& sequencers = around_.sequencers;
  for (const net::Datagram& datagram : inbox.receive(socket_)) {
    const auto from = std::ranges::find(sequencers, datagram.peer);
    if (from == sequencers.end()) continue;
    sealed_.receive(from - sequencers.begin(), datagram.bytes, net::now());
  }
}

void Endpoint::send(client::SequencerIndex to, ByteView datagram) {
  ++around_.datagrams_sent;
  around_.ledger.header->count_datagram(net::now());
  socket_.send(around_.sequencers[to], datagram);
}

}  // namespace tidelock::bench
