#pragma once

#include <optional>

#include "net/poller.h"
#include "net/udp_socket.h"

namespace tidelock::server {

// A replica's membership of the multicast group. A membership ends with its interface, and the
// socket is not told. But every sequencer sends to the group all the time, so a replica that hears
// nothing there joins again.
class GroupSocket {
 public:
  // Joins on the interface that has `local`, and has `poller` watch under `token`. Throws Error.
  GroupSocket(const net::Address& group, const net::Address& local, Duration timeout,
              net::Poller& poller, std::uint64_t token);

  // Null while no interface has the address.
  [[nodiscard]] const net::UdpSocket* socket() const { return socket_ ? &*socket_ : nullptr; }
  void heard(Instant now);
  void rejoin_if_silent(Instant now);  // Call it after reading the socket.

 private:
  // Joining again must not keep a slow switch from ever completing a join.
  static constexpr unsigned kMaxDoublings = 4;

  void join();

  const net::Address group_;
  const net::Address local_;
  const Duration timeout_;
  net::Poller& poller_;
  const std::uint64_t token_;
  std::optional<net::UdpSocket> socket_;
  Instant rejoin_at_;
  unsigned vain_joins_ = 0;
};

}  // namespace tidelock::server
