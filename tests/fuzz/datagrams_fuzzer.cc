// What anyone can send to any socket: a changed copy of each kind of datagram, or sheer junk.
#include <vector>

#include "fuzz/input.h"
#include "seal/client_channel.h"
#include "seal/gate.h"
#include "seal/peer_channel.h"

namespace tidelock::fuzz {
namespace {

using namespace seal;

struct World {
  World() {
    earn_welcome(client);
    client.open(genuine.back(), plain);
    client.seal("request", genuine.emplace_back());
    const auto from = std::get<FromClient>(gate.open(genuine.back(), "home", now, plain));
    gate.seal(from.caller.connection, "reply", genuine.emplace_back());
    genuine.emplace_back(bytes_of(Rejection{{.id = from.caller.connection.low}, Drop::kForged}));

    Bytes pieces;
    for (const ByteView piece : client.seal(Bytes(wire::kMaxMessage, 'r'), pieces)) {
      genuine.emplace_back(piece);
    }

    PeerChannel sequencer(keyring, nopaxos::sequencer_node(0));
    sequencer.seal(nopaxos::replica_node(0), "gap", genuine.emplace_back());
    sequencer.seal_for_replicas("stamp", genuine.emplace_back());
    tool.seal(nopaxos::replica_node(0), "status?", genuine.emplace_back());
    const auto asked = std::get<FromPeer>(replica.open(genuine.back(), now, plain));
    replica.seal_for_operator(asked, "fine", genuine.emplace_back());

    earn_welcome(newcomer);
    earn_challenge(newcomer);
  }

  // These leave the gate's reply as the last genuine datagram.
  void earn_challenge(ClientChannel& channel) {
    channel.hello(genuine.emplace_back());
    reply_to_last();
  }
  void earn_welcome(ClientChannel& channel) {
    earn_challenge(channel);
    const Bytes challenge = genuine.back();
    check(channel.answer_challenge(challenge, genuine.emplace_back()), "a challenge is answered");
    reply_to_last();
  }
  void reply_to_last() {
    const auto reply = std::get<HelloReply>(gate.open(genuine.back(), "home", now, plain));
    genuine.emplace_back(reply.datagram);
  }

  Keyring keyring = Keyring::generate();
  Gate gate{keyring};
  ClientChannel client{keyring.issue(kFirstCredential)};
  ClientChannel newcomer{keyring.issue(kFirstCredential)};  // It still awaits its welcome.
  PeerChannel replica{keyring, nopaxos::replica_node(0)};
  PeerChannel tool{keyring, std::nullopt};
  Instant now;
  Bytes plain;
  std::vector<Bytes> genuine;
};

void check_dropped(const auto& opened, ByteView datagram) {
  check(std::holds_alternative<Dropped>(opened), "nothing forged gets in");
  check(std::get<Dropped>(opened).rejection.size() <= datagram.size(), "nothing is amplified");
}

}  // namespace

void run(Input& input) {
  static World world;
  auto& [keyring, gate, client, newcomer, replica, tool, now, plain, genuine] = world;
  const Bytes datagram =
      damaged(genuine[input.ConsumeIntegralInRange<std::size_t>(0, genuine.size() - 1)], input);
  if (std::find(genuine.begin(), genuine.end(), datagram) != genuine.end()) return;
  now += 1ms;

  check_dropped(gate.open(datagram, "home", now, plain), datagram);
  check_dropped(replica.open(datagram, now, plain), datagram);
  check(!std::holds_alternative<FromPeer>(tool.open(datagram, now, plain)), "nor at an operator");
  check(!client.open(datagram, plain) && client.connected(), "nor at a client");
  check(!newcomer.open(datagram, plain) && !newcomer.connected(), "nor during a handshake");
  check(!newcomer.answer_challenge(datagram, plain), "nor is it answered");
  check(gate.connections() == 1, "junk leaves no state");
  if (client.complaint()) check(!client.complaint()->explain().empty(), "a complaint has words");
}

}  // namespace tidelock::fuzz
