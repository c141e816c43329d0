#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "api/learned_frontends.h"
#include "api/setup.h"
#include "api/spare_ports.h"
#include "client/frontend_list.h"
#include "config/config.h"
#include "net/poller.h"
#include "net/resolver.h"
#include "net/udp_socket.h"
#include "seal/client_channel.h"

namespace tidelock::api {

// A client's socket, and the addresses that the servers' names have at present.
class ClientSocket {
 public:
  // Has `poller` watch the socket. `waker` is woken when poll() has news.
  ClientSocket(const config::Config& config, const Sources& sources, net::Poller& poller,
               net::Waker& waker);

  // True if frontends() has changed. It never waits for a name server.
  bool poll();
  // A routed client hears of the frontends from the cluster, so its names are seldom looked up.
  void note_route(bool is_routed, Instant now) {
    resolver_.rest(is_routed && heard_at_ > now - kRouteLasts);
  }

  // A load balancer keeps a source port with one backend, even a dead one. So after a silence the
  // client probes from a spare port, and moves there if only that one is answered. Every second
  // probe goes to the addresses of the other family, if there are any. See "Source ports" in
  // docs/internals/protocol.md. Call this before each send, unless the frontends are reached
  // directly.
  void seek_working_port(const net::Address& to, const seal::ClientChannel& channel, Instant now);
  // The same, where there is no channel to make the probe.
  void seek_working_port(const net::Address& to, absl::FunctionRef<Bytes()> make_probe,
                         Instant now);
  void send(const net::Address& to, ByteView datagram);
  // `handle` says whether the datagram had messages. What it sends leaves from the same port.
  void on_datagram(absl::FunctionRef<bool()> handle, Instant now);

  [[nodiscard]] const net::UdpSocket& socket() const { return socket_; }
  // Every address of every name, in the socket's family. It is empty until one of them has
  // resolved.
  [[nodiscard]] client::KnownFrontends frontends() const;
  // Passes on what a client has learned to the other clients of this process.
  void share_news(client::FrontendList& list) const;
  // True if any of them has changed frontends() since the last call.
  [[nodiscard]] bool has_learned() {
    const std::uint64_t edition = learned_->edition();
    return std::exchange(edition_, edition) != edition;
  }
  // The names, their addresses, why any does not resolve, and why the last send failed, if it did.
  [[nodiscard]] std::string describe() const;

 private:
  static constexpr Duration kProbeInterval = 150ms;
  static constexpr Duration kRouteLasts = 25s;  // Without a message. Check-ins are more frequent.

  [[nodiscard]] std::vector<net::Address> addresses_of_family(bool ipv6) const;
  void probe(const net::Address& to, ByteView datagram, Instant now);
  void on_move(int old_fd);

  net::Poller& poller_;
  net::Waker& waker_;
  std::size_t proxies_;  // The resolver has their names first, and then the sequencers'.
  std::string zone_;
  net::Resolver resolver_;
  std::shared_ptr<LearnedFrontends> learned_;
  std::uint64_t edition_ = learned_->edition();
  std::vector<net::Address> destinations_;
  net::UdpSocket socket_;
  bool is_ipv6_ = socket_.address().is_ipv6();
  bool has_new_family_ = false;
  Instant heard_at_ = Instant::min();
  std::optional<std::pair<net::Address, int>> refused_;  // A destination, and errno.

  SparePorts spares_;
  bool probes_other_family_ = false;
  Instant probe_at_ = kNever;          // kNever while no datagram awaits an answer.
  Duration timeout_ = kProbeInterval;  // It grows with each move, since each costs a handshake.
};

}  // namespace tidelock::api
