#pragma once

#include <string>
#include <vector>

#include "net/poller.h"
#include "net/resolver.h"
#include "net/udp_socket.h"

namespace tidelock::api {

// A client's socket, and the addresses that the servers' names have at present.
class ClientSocket {
 public:
  // Has `poller` watch the socket. `waker` is woken when poll() has news.
  ClientSocket(std::vector<net::HostPort> servers, net::Poller& poller, net::Waker& waker);

  // True if destinations() has changed. It never waits for a name server.
  bool poll();

  [[nodiscard]] const net::UdpSocket& socket() const { return socket_; }
  // Every address of every name. It is empty until one of them has resolved.
  [[nodiscard]] const std::vector<net::Address>& destinations() const { return destinations_; }
  [[nodiscard]] std::string describe() const;  // The names, and why any does not resolve.

 private:
  net::Poller& poller_;
  net::Resolver resolver_;
  std::vector<net::Address> destinations_;
  net::UdpSocket socket_;
};

}  // namespace tidelock::api
