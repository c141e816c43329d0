// Paths with an MTU of 1,280.
#include "sim/story.h"

namespace tidelock::sim {
namespace {

using namespace nopaxos;

// A message in two pieces is lost twice as often, so only one that holds a large item may need
// them.
TEST(SmallMtu, ACrowdOfOrdinaryCallsNeedsNoPiecesThroughLossAndFailovers) {
  Cluster cluster({.proxies = 2});
  cluster.world().network.set_weather({.loss = 0.01});
  std::size_t largest = 0;
  const Trap& too_long = cluster.trap(Filter{[&](const Packet& packet) {
                                        largest = std::max(largest, packet.bytes->size());
                                        return true;
                                      }} &&
                                      too_long_for_a_small_mtu());
  std::vector<ClientHost*> clients;
  for (int i = 0; i < 10; ++i) clients.push_back(&cluster.add_client());
  for (int round = 0; round < 3; ++round) {
    std::vector<CallPtr> calls;
    for (std::size_t i = 0; i < 600; ++i) {
      const Wish wish{.ttl = 1min, .value = Bytes(i % leases::kMaxValue, 'v')};
      calls.push_back(clients[i % 10]->acquire(fmt::format("{}/{}", round, i), wish));
    }
    if (round == 1) cluster.sequencer().crash();
    if (round == 2) cluster.leader().crash();
    for (const CallPtr& call : calls) ASSERT_TRUE(cluster.await(call)->granted());
  }
  EXPECT_FALSE(too_long.sprung()) << largest;
  EXPECT_GT(largest, kNearlyFullBatch);
}

}  // namespace
}  // namespace tidelock::sim
