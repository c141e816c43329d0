#include "admin/recovery/old_servers.h"

#include <utility>

#include "net/clock.h"
#include "net/host_port.h"
#include "net/inbox.h"
#include "net/poller.h"
#include "net/udp_socket.h"
#include "seal/peer_channel.h"

namespace tidelock::server {
namespace {

constexpr int kProbes = 10;  // For 1 s: twice the longest round trip that replicas allow for.
constexpr Duration kProbeEvery = 100ms;
// After a burst of six, Linux reports one closed port a second to each peer.
constexpr Duration kNextReportWithin = 2500ms;

// A server answers only to its own name.
std::vector<nopaxos::Node> every_server_name() {
  std::vector<nopaxos::Node> nodes;
  for (std::uint8_t i = 0; i < nopaxos::kMaxReplicas; ++i)
    nodes.push_back(nopaxos::replica_node(i));
  for (std::uint8_t i = 0; i < nopaxos::kMaxSequencers; ++i) {
    nodes.push_back(nopaxos::sequencer_node(i));
  }
  return nodes;
}

// Any server turns away a key that it does not know, and so gives itself away.
class Stranger {
 public:
  explicit Stranger(const std::vector<Bytes>& places) {
    for (const Bytes& place : places) {
      for (const net::Address& address : net::HostPort::parse(place).try_resolve_both_families())
        add(address);
    }
  }

  OldServers look() && {
    const std::vector names = every_server_name();
    for (int probe = 0; (probe < kProbes || expects_reports()) && !found_.one_runs; ++probe) {
      for (const nopaxos::Node name : names) greet(name, probe >= kProbes);
      for (const Instant end = net::now() + kProbeEvery; net::now() < end; listen()) {
        poller_.wait_until(end);
      }
    }
    return std::move(found_);
  }

 private:
  void add(const net::Address& address) {
    if (!found_.silent.insert(address.text()).second) return;
    if (!net::UdpSocket::is_free(address.any())) return;  // This machine lacks that family.
    net::UdpSocket& socket = targets_.emplace_back(address, address.any()).second;
    socket.report_unreachable();
    poller_.watch(socket.fd());
  }

  [[nodiscard]] bool expects_reports() const {
    return !found_.silent.empty() && net::now() < next_report_by_;
  }

  void greet(nopaxos::Node name, bool only_the_silent) {
    Bytes datagram;
    channel_.seal(name, {}, datagram);
    for (const auto& [address, socket] : targets_) {
      if (only_the_silent && !found_.silent.contains(address.text())) continue;
      socket.send(address, datagram);
    }
  }

  // Other datagrams prove nothing: a late answer to the last owner of our port may be among them.
  void listen() {
    Bytes plain;
    for (const auto& [address, socket] : targets_) {
      while (socket.take_unreachable()) {
        if (found_.silent.erase(address.text()) == 0) continue;
        next_report_by_ = net::now() + kNextReportWithin;
      }
      for (const net::Datagram& datagram : inbox_.receive(socket)) {
        const auto opened = channel_.open(datagram.bytes, net::now(), plain);
        if (std::holds_alternative<seal::Complaint>(opened)) found_.one_runs = true;
      }
    }
  }

  seal::PeerChannel channel_{seal::Keyring::generate(), std::nullopt};
  std::vector<std::pair<net::Address, net::UdpSocket>> targets_;
  net::Poller poller_;
  net::Inbox inbox_;
  OldServers found_;
  Instant next_report_by_;
};

}  // namespace

OldServers look_for_servers(const std::vector<Bytes>& places) { return Stranger(places).look(); }

}  // namespace tidelock::server
