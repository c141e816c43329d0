#include "client/sealed_connection.h"

#include <utility>

namespace tidelock::client {

SealedConnection::SealedConnection(Topology topology, const seal::PrincipalKey& key, Link& link,
                                   Entropy entropy, Observer* observer)
    : link_(link),
      channel_(key),
      connection_(std::move(topology), *this, std::move(entropy), observer) {
  connection_.await_first_welcome();
}

bool SealedConnection::receive(const nopaxos::Endpoint& from, ByteView datagram, Instant now) {
  thread_local Bytes plain;  // One thread may run many thousands of connections.
  if (Bytes hello; channel_.answer_challenge(datagram, hello)) {
    link_.send(from, hello);
    return false;
  }
  if (const std::optional wait = channel_.read_appointment(datagram)) {
    connection_.keep_appointment(from, now + *wait, now);
    return false;
  }
  const bool wanted_hello = channel_.wants_hello();
  if (const std::optional messages = channel_.open(datagram, plain)) {
    if (Observer* observer = connection_.observer()) observer->on_datagram(*messages);
    connection_.receive(*messages, now, from);
    return true;
  }
  if (wanted_hello && !channel_.wants_hello()) connection_.on_welcome();
  return false;
}

// A key is for one source address. Behind a NAT the next frontend may know us by another address;
// it then rejects our datagram, and the retry brings a hello with it.
void SealedConnection::send(const nopaxos::Endpoint& to, ByteView messages) {
  thread_local Bytes datagram;
  if (channel_.wants_hello()) {
    datagram.clear();
    channel_.hello(datagram);
    link_.send(to, datagram);
  }
  if (channel_.ready()) {
    datagram.clear();
    channel_.mark_next(connection_.has_urgent_calls());
    if (connection_.is_searching() || to != connection_.frontends().current()) {
      channel_.doubt_frontend();
    }
    for (const ByteView sealed : channel_.seal(messages, datagram)) link_.send(to, sealed);
  }
}

}  // namespace tidelock::client
