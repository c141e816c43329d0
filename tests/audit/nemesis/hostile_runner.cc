#include "audit/nemesis/hostile_runner.h"

#include <algorithm>
#include <deque>

#include "base/error.h"
#include "leases/operations/operations.h"
#include "net/clock.h"
#include "net/inbox.h"
#include "protocol/client_messages.h"
#include "seal/client_channel.h"
#include "seal/key_file.h"
#include "wire/codec.h"

namespace tidelock::audit {
namespace {

class Connection {
 public:
  Connection(const seal::PrincipalKey& key, const net::Address& from, const net::Address& to)
      : socket_(from), to_(to), channel_(key) {}

  // Takes one step of the handshake. Returns true once it is over.
  bool try_to_connect(net::Inbox& inbox) {
    Bytes hello;
    for (const net::Datagram& datagram : inbox.receive(socket_)) {
      if (Bytes plain; !channel_.answer_challenge(datagram.bytes, hello)) {
        std::ignore = channel_.open(datagram.bytes, plain);
      }
    }
    if (!channel_.wants_hello()) return true;
    if (hello.empty()) channel_.hello(hello);
    socket_.send(to_, hello);
    return false;
  }

  void send(const HostileRunner::Plan& plan) {
    Bytes calls;
    wire::put(calls, nopaxos::ToFrontend(nopaxos::Preamble{}));
    for (std::uint32_t i = 0; i < plan.calls_per_datagram; ++i) {
      wire::put(calls, nopaxos::ToFrontend(nopaxos::Call{++last_, plan.request, plan.priority}));
    }
    Bytes sealed;
    channel_.seal(calls, sealed);
    socket_.send(to_, sealed);
  }

 private:
  net::UdpSocket socket_;
  net::Address to_;
  seal::ClientChannel channel_;
  nopaxos::CallId last_;
};

std::deque<Connection> connect(const config::Config& cluster, const HostileRunner::Plan& plan) {
  const seal::PrincipalKey key = seal::read_principal_key(cluster.client_key);
  std::deque<Connection> connections;
  for (std::size_t i = 0; i < plan.connections; ++i) {
    connections.emplace_back(key, plan.sources[i / plan.frontends.size() % plan.sources.size()],
                             plan.frontends[i % plan.frontends.size()]);
  }
  net::Inbox inbox;
  const auto connected = [&](Connection& each) { return each.try_to_connect(inbox); };
  const Instant limit = net::now() + 60s;
  while (std::ranges::count_if(connections, connected) < std::ssize(connections)) {
    if (net::now() > limit) throw Error("the hostile runner could not connect");
    std::this_thread::sleep_for(20ms);
  }
  return connections;
}

}  // namespace

HostileRunner::HostileRunner(const config::Config& cluster, const Plan& plan)
    : thread_([plan, connections = connect(cluster, plan)](const std::stop_token& stop) mutable {
        const Instant began = net::now();
        for (std::size_t sent = 0; !stop.stop_requested(); std::this_thread::sleep_for(500us)) {
          const double due = plan.datagrams_per_second * ((net::now() - began) / 1.0s);
          for (; static_cast<double>(sent) < due && !stop.stop_requested(); ++sent) {
            connections[sent % connections.size()].send(plan);
          }
        }
      }) {}

void flood_with_reads(const config::Config& cluster, int hosts, bool urgent) {
  HostileRunner::Plan plan{.connections = 96,
                           .request = wire::encode<leases::Request>(leases::Get{"flood"}),
                           .calls_per_datagram = 20,
                           .datagrams_per_second = 5'000};
  if (!urgent) plan.priority = nopaxos::Priority::kOrdinary;
  for (int host = 1; host <= hosts; ++host) {
    plan.sources.push_back(net::Address::resolve("127.66.7." + std::to_string(host) + ":0"));
  }
  for (const auto& frontend : cluster.proxies.empty() ? cluster.sequencers : cluster.proxies) {
    plan.frontends.push_back(net::Address::resolve(frontend.client_address.text()));
  }
  const HostileRunner runner(cluster, plan);
  std::this_thread::sleep_for(6s);
}

}  // namespace tidelock::audit
