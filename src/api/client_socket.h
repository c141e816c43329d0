#pragma once

#include <string>
#include <vector>

#include "api/setup.h"
#include "client/frontend_list.h"
#include "config/config.h"
#include "net/poller.h"
#include "net/resolver.h"
#include "net/udp_socket.h"

namespace tidelock::api {

// A client's socket, and the addresses that the servers' names have at present.
class ClientSocket {
 public:
  // Has `poller` watch the socket. `waker` is woken when poll() has news.
  ClientSocket(const config::Config& config, const Sources& sources, net::Poller& poller,
               net::Waker& waker);

  // True if frontends() has changed. It never waits for a name server.
  bool poll();

  [[nodiscard]] const net::UdpSocket& socket() const { return socket_; }
  // Every address of every name. It is empty until one of them has resolved.
  [[nodiscard]] client::KnownFrontends frontends() const;
  [[nodiscard]] std::string describe() const;  // The names, and why any does not resolve.

 private:
  net::Poller& poller_;
  std::size_t proxies_;  // The resolver has their names first, and then the sequencers'.
  net::Resolver resolver_;
  std::vector<net::Address> destinations_;
  net::UdpSocket socket_;
};

}  // namespace tidelock::api
