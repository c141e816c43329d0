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
  const GsoBatches::Stored stored = gso_batches_.store(datagram);
  for (const Address& address : to) gso_batches_.add(address, stored);
  if (gso_batches_.stored() >= kMaxStored) send_gso_batches();
}

void Outbox::flush() {
  if (lane_.delays()) {
    lane_.release(now(), [&](const Datagram& passed) {
      gso_batches_.add(passed.peer, gso_batches_.store(passed.bytes));
    });
  }
  send_gso_batches();
}

// While the other thread has any batch, a small one must not overtake it.
void Outbox::send_gso_batches() {
  if (gso_batches_.stored() == 0) return;
  const bool is_large = gso_batches_.datagrams() >= kDatagramsWorthAThread ||
                        gso_batches_.count() >= kGsoBatchesWorthAThread;
  const bool hands_over = thread_ && ((is_large && !thread_rests_) || thread_->is_busy());
  hands_over ? thread_->send(gso_batches_) : gso_batches_.send();
}

}  // namespace tidelock::net
