#include "bench/run/flood.h"

#include <fmt/core.h>

#include <cmath>
#include <deque>

#include "bench/plan/draws.h"
#include "bench/plan/plan.h"
#include "leases/operations/operations.h"
#include "net/clock.h"
#include "net/inbox.h"
#include "protocol/client_messages.h"
#include "seal/client_channel.h"
#include "seal/key_file.h"
#include "wire/codec.h"

namespace tidelock::bench {
namespace {

constexpr double kMostPerThread = 20'000;
constexpr Duration kFloodPause = 200us;
constexpr Duration kRegisterInterval = 50ms;

// Speaks the protocol by itself, since the client library would keep to its window.
class FloodConnection {
 public:
  FloodConnection(const seal::PrincipalKey& key, const net::Address& from, const net::Address& to,
                  std::uint64_t nonce)
      : socket_(from), to_(to), channel_(key), nonce_(nonce) {}

  // Takes one step towards an identity. Returns true once it has one.
  bool try_to_register(net::Inbox& inbox) {
    for (const net::Datagram& datagram : inbox.receive(socket_)) receive(datagram.bytes);
    if (client_ != leases::ClientId{}) return true;
    if (channel_.wants_hello()) {
      Bytes hello;
      channel_.hello(hello);
      socket_.send(to_, hello);
    } else {
      add(leases::Register{{nonce_}});
      send_calls();
    }
    return false;
  }

  void flood(std::uint32_t calls, Random& random) {
    for (std::uint32_t i = 0; i < calls; ++i) {
      if (random() % 2 == 0) {
        add(leases::Get{fmt::format("flood/{}", random() % 1'000'000)});
      } else {
        const leases::RequestNumber acknowledged = last_write_;
        const leases::Handle bogus{{1 + random() % 1'000'000}, {random()}};
        add(leases::Write{client_, ++last_write_, acknowledged, leases::Renew{bogus}});
      }
    }
    send_calls();
  }

 private:
  void receive(ByteView datagram) {
    if (Bytes hello; channel_.answer_challenge(datagram, hello)) {
      socket_.send(to_, hello);
      return;
    }
    Bytes plain;
    const auto messages = channel_.open(datagram, plain);
    if (!messages) return;
    wire::decode_each<nopaxos::ToClient>(*messages, [&](const nopaxos::ToClient& message) {
      const auto* answer = std::get_if<nopaxos::Answer>(&message);
      const auto result = answer ? wire::decode<leases::Result>(answer->body) : std::nullopt;
      const auto* registered = result ? std::get_if<leases::Registered>(&*result) : nullptr;
      if (registered) client_ = registered->client;
    });
  }

  void add(const leases::Request& request) {
    if (calls_.empty()) wire::put(calls_, nopaxos::ToFrontend(nopaxos::Preamble{}));
    wire::put(calls_, nopaxos::ToFrontend(nopaxos::Call{++last_call_, wire::encode(request)}));
  }

  void send_calls() {
    sealed_.clear();
    for (const ByteView datagram : channel_.seal(calls_, sealed_)) socket_.send(to_, datagram);
    calls_.clear();
  }

  net::UdpSocket socket_;
  net::Address to_;
  seal::ClientChannel channel_;
  std::uint64_t nonce_;
  leases::ClientId client_;
  nopaxos::CallId last_call_;
  leases::RequestNumber last_write_;
  Bytes calls_, sealed_;
};

// The connections that the service has let in share the whole rate.
void flood(const std::stop_token& stop, std::deque<FloodConnection>& connections,
           const FloodPlan& plan, Random& random, std::atomic<std::uint64_t>& total) {
  std::vector<FloodConnection*> registered;
  std::vector<FloodConnection*> registering;
  registering.reserve(connections.size());
  for (FloodConnection& each : connections) registering.push_back(&each);
  net::Inbox inbox;
  Instant began;
  Instant register_at;
  for (std::uint64_t sent = 0; !stop.stop_requested(); std::this_thread::sleep_for(kFloodPause)) {
    const Instant now = net::now();
    if (registered.empty()) began = now;
    if (now >= register_at) {
      register_at = now + kRegisterInterval;
      std::erase_if(registering, [&](FloodConnection* each) {
        if (!each->try_to_register(inbox)) return false;
        registered.push_back(each);
        return true;
      });
    }
    const auto due =
        static_cast<std::uint64_t>(plan.datagrams_per_second * in_seconds(now - began));
    for (; sent < due && !stop.stop_requested(); ++sent, ++total) {
      registered[sent % registered.size()]->flood(plan.calls_per_datagram, random);
    }
  }
}

}  // namespace

Flood::Flood(const config::Config& cluster, const FloodPlan& plan, std::uint64_t seed) {
  const seal::PrincipalKey key = seal::read_principal_key(cluster.client_key);
  const std::uint32_t threads =
      std::min(static_cast<std::uint32_t>(std::ceil(plan.datagrams_per_second / kMostPerThread)),
               plan.connections);
  for (std::uint32_t index = 0; index < threads; ++index) {
    Random random(seed + index);
    std::deque<FloodConnection> connections;
    while (connections.size() < Share{index, threads}.of(plan.connections)) {
      const auto& targets = cluster.proxies.empty() ? cluster.sequencers : cluster.proxies;
      const auto& target = targets[(index + connections.size()) % targets.size()];
      connections.emplace_back(key, net::Address::resolve(plan.source),
                               target.client_address.resolve(), random());
    }
    FloodPlan part = plan;
    part.datagrams_per_second /= threads;
    threads_.emplace_back(
        [this, part, random, own = std::move(connections)](const std::stop_token& stop) mutable {
          flood(stop, own, part, random, sent_);
        });
  }
}

}  // namespace tidelock::bench
