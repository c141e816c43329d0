#include "net/outbox.h"

#include "base/check.h"
#include "net/clock.h"
#include "wire/limits.h"

namespace tidelock::net {

Outbox::Outbox(const UdpSocket& socket, const FaultBoard* faults)
    : socket_(socket), lane_(faults, Direction::kSent) {}

void Outbox::add(std::span<const Address> to, ByteView datagram) {
  check(!datagram.empty() && datagram.size() <= wire::kMaxDatagram, "a datagram fits the MTU");
  if (lane_.delays()) {
    for (const Address& address : to) lane_.hold({address, datagram}, now());
    return;
  }
  const Trains::Stored stored = trains_.store(datagram);
  for (const Address& address : to) trains_.add(address, stored);
  if (trains_.stored() >= kMaxStored) send_trains();
}

void Outbox::flush() {
  if (lane_.delays()) {
    lane_.release(now(), [&](const Datagram& passed) {
      trains_.add(passed.peer, trains_.store(passed.bytes));
    });
  }
  send_trains();
}

// While the other thread has any batch, a small one must not overtake it.
void Outbox::send_trains() {
  if (trains_.stored() == 0) return;
  const bool is_large =
      trains_.datagrams() >= kDatagramsWorthAThread || trains_.count() >= kTrainsWorthAThread;
  const bool hands_over = thread_ && ((is_large && !thread_rests_) || thread_->is_busy());
  hands_over ? thread_->send(trains_) : trains_.send();
}

}  // namespace tidelock::net
