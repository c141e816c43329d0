#include "server/intake.h"

#include "net/clock.h"

namespace tidelock::server {

Intake::Intake(const net::FaultBoard* faults, net::Station self, std::uint64_t stream,
               Locator locate, net::Inbox inbox)
    : inbox_(std::move(inbox)),
      impairment_(faults, stream * net::kMaxStations + self),
      self_(self),
      locate_(faults ? std::move(locate) : nullptr) {}

void Intake::drain(const net::UdpSocket& socket, std::size_t limit, Handler handle) {
  std::size_t taken = 0;
  do {
    const auto datagrams = inbox_.receive(socket);
    const Instant now = net::now();
    const auto deliver = [&](const net::Datagram& datagram) { handle(datagram, now); };
    for (const net::Datagram& datagram : datagrams) {
      if (const auto sender = locate_ ? locate_(datagram.peer) : std::nullopt) {
        impairment_.pass(*sender, self_, datagram, now, deliver);
      } else {
        deliver(datagram);
      }
    }
    impairment_.release(now, deliver);
    taken += datagrams.size();
  } while (inbox_.was_filled() && taken < limit);
}

}  // namespace tidelock::server
