#include "client/sealed_connection.h"

#include <utility>

namespace tidelock::client {

SealedConnection::SealedConnection(Topology topology, const seal::PrincipalKey& key, Link& link,
                                   Entropy entropy, Observer* observer)
    : link_(link), channel_(key), connection_(topology, *this, std::move(entropy), observer) {}

void SealedConnection::receive(SequencerIndex from, ByteView datagram, Instant now) {
  thread_local Bytes plain;  // One thread may run many thousands of connections.
  if (Bytes hello; channel_.answer_challenge(datagram, hello)) return link_.send(from, hello);
  const bool wanted_hello = channel_.wants_hello();
  if (const std::optional messages = channel_.open(datagram, plain)) {
    rejected_by_.reset(from);
    connection_.receive(from, *messages, now);
  } else if (wanted_hello && !channel_.wants_hello()) {
    rejected_by_.reset(from);
    connection_.start_over(from);
  } else if (channel_.complaint()) {
    rejected_by_.set(from);
  }
}

void SealedConnection::send(SequencerIndex to, ByteView messages) {
  thread_local Bytes datagram;
  if (!channel_.welcomed() || rejected_by_.test(to)) {
    datagram.clear();
    channel_.hello(datagram);
    link_.send(to, datagram);
  }
  if (channel_.ready()) {
    datagram.clear();
    channel_.seal(messages, datagram);
    link_.send(to, datagram);
  }
}

}  // namespace tidelock::client
