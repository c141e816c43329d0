#include "nopaxos/sequencer/sequencer.h"

#include <gtest/gtest.h>

#include "wire/codec.h"

namespace tidelock::nopaxos {
namespace {

struct Recorder final : Network {
  void send(Node /*to*/, const Message& /*message*/) override {}
  void multicast(const Message& message) override {
    const auto* stamp = std::get_if<Stamp>(&message);
    if (stamp == nullptr) return;
    wire::Cursor in(stamp->batch);
    wire::get(in, last_header);
  }

  BatchHeader last_header;
};

// A host reads its clock, stops for a while, and then takes a request that was sent meanwhile. If
// the stamp bore that reading, the lease would begin before its holder's belief does, and so end
// before it.
TEST(Sequencer, AStampsTimeIsReadAfterItsRequestsWereTaken) {
  const Instant began(1h);
  Instant clock = began;
  Recorder network;
  Sequencer sequencer(
      {}, 0, network, [] { return 7; }, [&] { return clock; });
  sequencer.receive(replica_node(0), SessionSaved{{.number = {1}, .sequencer = {7}}}, began);

  clock += 50ms;
  const Bytes request = wire::encode(Request{{}, {1}, "acquire"});
  sequencer.receive(proxy_node(0), Upstream{0, Forward{{1}, {1}, {request}}}, began);
  sequencer.advance();

  EXPECT_EQ(sequencer.status().requests_in_flight, 1);
  EXPECT_EQ(network.last_header.clock, 50ms);
}

}  // namespace
}  // namespace tidelock::nopaxos
