// An attacker who copies a proxy's datagrams, and is quicker than the originals.
#include "net/inbox.h"
#include "net/udp_socket.h"
#include "processes/proxies.h"

namespace tidelock::server {
namespace {

class CopiedProxy : public Proxies {
 protected:
  void race(bool behind_nat);
  bool redirected = false;
};

void CopiedProxy::race(bool behind_nat) {
  configure(0);
  start_without_failovers();
  const net::Address sequencer = config.sequencers[0].peer_address.resolve();

  // The test holds back what a new proxy says to sequencer 0, and then takes over its address.
  const net::UdpSocket attacker(sequencer.with_port(0));
  config.sequencers[0].peer_address = attacker.address();
  std::ignore = add_proxy();
  std::vector<Bytes> captured;
  net::Inbox inbox;
  ASSERT_TRUE(eventually([&] {
    for (const net::Datagram& each : inbox.receive(attacker)) captured.emplace_back(each.bytes);
    return captured.size() >= 2;
  }));
  tethers.clear();
  const net::Address home = config.proxies[0].peer_address.resolve();
  ASSERT_TRUE(eventually([&] { return net::UdpSocket::is_free(home); }));
  const net::UdpSocket proxy(behind_nat ? home.with_port(0) : home);

  const auto found_at = [&](const net::Address& address) {
    std::ifstream log(cluster->log_file(controller_member(0)));
    for (std::string line; std::getline(log, line);) {
      if (line.find("server=sequencer-0") != std::string::npos &&
          line.find(address.text()) != std::string::npos)
        return true;
    }
    return false;
  };
  proxy.send(sequencer, captured[0]);
  ASSERT_TRUE(eventually([&] { return found_at(proxy.address()); }));
  attacker.send(sequencer, captured[1]);

  // A second proxy marks the place in the log that the copy has passed.
  config.sequencers[0].peer_address = sequencer;
  std::ignore = add_proxy();
  ASSERT_TRUE(eventually([&] { return found_at(config.proxies[1].peer_address.resolve()); }));
  redirected = found_at(attacker.address());
}

TEST_F(CopiedProxy, KeepsItsAnswers) {
  race(/*behind_nat=*/false);
  EXPECT_FALSE(redirected);
}

TEST_F(CopiedProxy, KeepsItsAnswersBehindANat) {
  race(/*behind_nat=*/true);
  EXPECT_FALSE(redirected);
}

// The test is the NAT, and the attacker too, whose copy of every datagram is the first to arrive.
TEST_F(CopiedProxy, IsAnsweredBehindANatThoughEveryCopyIsFirstAndTheNatMovesIt) {
  start_with(0);
  const net::Address sequencer = config.sequencers[0].peer_address.resolve();
  const net::UdpSocket inside(sequencer.with_port(0)), attacker(sequencer.with_port(0));
  config.sequencers[0].peer_address = inside.address();
  std::ignore = add_proxy();
  const net::Address proxy = config.proxies[0].peer_address.resolve();

  net::Inbox inbox;
  for (int mapping = 0; mapping < 2; ++mapping) {
    const net::UdpSocket outside(sequencer.with_port(0));
    std::size_t answers = 0;
    ASSERT_TRUE(eventually([&] {
      for (const net::Datagram& each : inbox.receive(inside)) {
        attacker.send(sequencer, each.bytes);
        outside.send(sequencer, each.bytes);
      }
      for (const net::Datagram& each : inbox.receive(outside)) {
        inside.send(proxy, each.bytes);
        ++answers;
      }
      return answers >= 20;
    }));
  }
}

}  // namespace
}  // namespace tidelock::server
