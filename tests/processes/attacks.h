// What someone without the cluster key can do to a running cluster: nothing.
#pragma once

#include "processes/running.h"
#include "processes/wiretap.h"
#include "support/loopback.h"

namespace tidelock::server {

using seal::Drop;

inline Bytes with_bit_flipped(Bytes datagram, std::size_t at) {
  datagram[at] ^= 1;
  return datagram;
}

template <class Variant>
std::vector<Variant> one_of_each() {
  return []<std::size_t... kIndex>(std::index_sequence<kIndex...>) {
    return std::vector<Variant>{Variant(std::in_place_index<kIndex>)...};
  }(std::make_index_sequence<std::variant_size_v<Variant>>{});
}

class Attacks : public Running {
 protected:
  void SetUp() override {
    // A sequencer that is replaced for a stall begins to count its drops anew.
    config.protocol.failure_timeout = NoFailover::kFailureTimeout;
    start();
    prize = client->acquire("prize", {.ttl = 10min, .auto_renew = false}).wait().value();
  }
  void TearDown() override {
    EXPECT_TRUE(client->validate("prize", prize->token()).wait()->current);
    EXPECT_TRUE(works());
  }

  Client client_through(const Wiretap& tap) const {
    return Client({.config_file = tap.file, .retry_for = 60s});
  }

  Drops drops_at(Member member) {
    const auto answers = [&](const ClusterStatus& status) { return status.process(member); };
    return cluster->await(answers, 60s).process(member)->drops;
  }

  // Sends the datagrams, and expects `member` to drop every one. Returns how many were for `why`.
  std::uint64_t dropped_as(Drop why, Member member, const net::Address& at,
                           const std::vector<Bytes>& datagrams) {
    const Drops before = drops_at(member);
    std::uint64_t sent = 0;
    for (const Bytes& datagram : datagrams) {
      stranger.send(at, datagram);
      if (++sent % 32 != 0 && sent < datagrams.size()) continue;
      const bool all =
          eventually([&] { return drops_at(member).total() >= before.total() + sent; });
      if (!all) throw std::runtime_error(member.name() + " did not drop them all");
    }
    return drops_at(member)[why] - before[why];
  }

  std::vector<Bytes> receive_all(const net::UdpSocket& socket) {
    std::vector<Bytes> all;
    do {
      for (const net::Datagram& datagram : inbox.receive(socket)) all.emplace_back(datagram.bytes);
    } while (inbox.was_filled());
    return all;
  }

  void replace_both_sequencers() {
    for (const std::uint8_t index : {0, 1}) {
      const pid_t old = cluster->pid(sequencer_member(index));
      cluster->kill(sequencer_member(index));
      cluster->await(
          [&](const ClusterStatus& status) {
            return status.healthy() &&
                   std::cmp_not_equal(status.sequencers[index]->process.pid, old);
          },
          60s);
    }
  }

  // What a client sends and hears while it takes a lease, gives it back and leaves.
  std::vector<Bytes> overhear_a_life(const Wiretap& tap) const {
    EXPECT_TRUE(client_through(tap).acquire("printer", {.ttl = 10min}).wait()->release().wait());
    return tap.overheard();
  }

  const config::Path tapped_file = folder.path() / "tapped.toml";
  std::optional<Lease> prize;
  const net::UdpSocket stranger{support::own_loopback()};
  net::Inbox inbox;
};

}  // namespace tidelock::server
