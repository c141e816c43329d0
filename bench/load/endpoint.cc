#include "bench/load/endpoint.h"

#include <fmt/core.h>

#include <algorithm>

#include "config/endpoints.h"
#include "net/clock.h"

namespace tidelock::bench {

net::Address Surroundings::next_source(const Population& population) {
  constexpr std::uint32_t kSocketsPerHost = 8;
  constexpr std::uint32_t kHostsInZone = 254 << net::kZoneShift;
  const net::Address service = config::address_of(frontends.sequencers.front());
  if (service.is_ipv6() || !service.is_loopback()) return service.any();
  const bool gateway = population.clients_per_socket > kSocketsPerHost;
  if (gateway) sockets_opened += -sockets_opened % kSocketsPerHost;
  const std::uint32_t host = sockets_opened / kSocketsPerHost % kHostsInZone;
  sockets_opened += gateway ? kSocketsPerHost : 1;
  return net::Address::resolve(fmt::format("127.{}.{}.{}:0", 128 + share.index % 127,
                                           (population.zone << net::kZoneShift) + host / 254,
                                           1 + host % 254));
}

Endpoint::Endpoint(Surroundings& around, const Population& population)
    : around_(around),
      source_(around.next_source(population)),
      recorder_(around.file_operation, around.ledger.header->beliefs, around.plan.names) {
  open();
}

void Endpoint::open() {
  socket_.emplace(source_);
  sealed_.emplace(client::Topology{around_.frontends}, around_.key, static_cast<Link&>(*this),
                  std::ref(around_.entropy), &recorder_);
}

void Endpoint::close() {
  recorder_.file_everything();
  sealed_.reset();
  socket_.reset();
}

void Endpoint::receive(net::Inbox& inbox) {
  for (const net::Datagram& datagram : inbox.receive(*socket_)) {
    ++around_.datagrams_received;
    sealed_->receive(config::endpoint_of(datagram.peer), datagram.bytes, net::now());
  }
}

void Endpoint::send(const nopaxos::Endpoint& to, ByteView datagram) {
  ++around_.datagrams_sent;
  around_.ledger.header->count_datagram(net::now());
  socket_->send(config::address_of(to), datagram);
}

}  // namespace tidelock::bench
