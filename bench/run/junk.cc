#include "bench/run/junk.h"

#include <algorithm>
#include <cmath>
#include <random>

#include "bench/plan/workload.h"
#include "net/clock.h"
#include "net/outbox.h"
#include "seal/peer_channel.h"
#include "server/member.h"

namespace tidelock::bench {
namespace {

constexpr double kMostJunkPerThread = 35'000;  // On loopback the sender pays for the delivery too.
constexpr Duration kJunkPause = 200us;
constexpr seal::Epoch kEpoch = 1;  // A new cluster's.

class Forger {
 public:
  Forger(const config::Config& cluster, std::uint64_t seed)
      : cluster_(cluster), nodes_(server::nodes_of(cluster)), random_(seed) {
    std::ranges::generate(noise_, std::ref(random_));
  }

  void add_one(net::Outbox& outbox) {
    if (below(2) == 0) {
      const auto& sequencer = cluster_.sequencers[below(cluster_.sequencers.size())];
      return outbox.add(sequencer.client_address.resolve(), for_a_frontend());
    }
    const nopaxos::Node node = nodes_[below(nodes_.size())];
    outbox.add(address_of(server::member_at(node), cluster_).resolve(), for_a_peer(node));
  }

 private:
  Bytes for_a_frontend() {
    switch (below(4)) {
      case 0:
        return with_noise({});
      case 1:
        return Bytes(seal::bytes_of(seal::Hello{prefix(seal::Kind::kHello), kEpoch, 1}));
      default:
        return with_noise(seal::bytes_of(seal::FromClientHeader{
            prefix(seal::Kind::kFromClient), kEpoch, 1, seal::kClientVersionTag + 1, random_()}));
    }
  }

  Bytes for_a_peer(nopaxos::Node node) {
    if (below(4) == 0) return with_noise({});
    return with_noise(seal::bytes_of(seal::PeerHeader{.prefix = prefix(seal::Kind::kPeer),
                                                      .epoch = kEpoch,
                                                      .to = seal::PeerChannel::party(node)}));
  }

  Bytes with_noise(ByteView header) {
    const std::size_t room = wire::kMaxDatagram - header.size() - seal::kTagSize;
    return Bytes(header).append(noise_, below(wire::kMaxDatagram), seal::kTagSize + below(room));
  }

  // A frontend would refuse the ids of an older client before it had checked any proof.
  seal::Prefix prefix(seal::Kind kind) {
    return {.kind = kind, .id = seal::kClientVersionTag | random_()};
  }
  std::uint64_t below(std::uint64_t bound) { return random_() % bound; }

  const config::Config& cluster_;
  std::vector<nopaxos::Node> nodes_;
  std::mt19937_64 random_;
  Bytes noise_ = Bytes(2 * wire::kMaxDatagram, '\0');
};

void send_junk(const std::stop_token& stop, const config::Config& cluster, double per_second,
               std::uint64_t seed) {
  const net::UdpSocket socket(cluster.replicas[0].address.resolve().with_port(0));
  net::Outbox outbox(socket);
  Forger forger(cluster, seed);
  std::uint64_t sent = 0;
  for (const Instant began = net::now(); !stop.stop_requested();) {
    const auto due = static_cast<std::uint64_t>(per_second * in_seconds(net::now() - began));
    for (; sent < due && !stop.stop_requested(); ++sent) forger.add_one(outbox);
    outbox.flush();
    std::this_thread::sleep_for(kJunkPause);
  }
}

}  // namespace

Junk::Junk(const config::Config& cluster, double per_second, std::uint64_t seed) {
  const double threads = std::ceil(per_second / kMostJunkPerThread);
  while (static_cast<double>(threads_.size()) < threads) {
    threads_.emplace_back(send_junk, cluster, per_second / threads, seed + threads_.size());
  }
}

}  // namespace tidelock::bench
