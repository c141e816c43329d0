// The dates of changes, on which `tidelock audit` relies.
#include "protocol/parsed_batch.h"
#include "sim/story.h"

namespace tidelock::sim {
namespace {

using namespace nopaxos;

// A batch without a date would take that of the last one that was executed, which can be older by
// any time if the batch between them is lost, and is the replicas' own after a failover.
TEST(Dates, EveryBatchHasItsOwnThoughItIsFullOrBeginsASession) {
  Cluster cluster;
  std::size_t largest = 0;
  std::size_t misdated = 0;
  cluster.trap(carrying<Stamp>() && to(cluster.leader()) && Filter{[&](const Packet& packet) {
                 const Stamp stamp = std::get<Stamp>(*wire::decode<Message>(*packet.bytes));
                 const std::optional date = ParsedBatch(stamp.batch).date();
                 largest = std::max(largest, stamp.batch.size());
                 misdated += !date || wall_time_of(cluster.world().date()) - *date > 5ms ? 1 : 0;
                 return false;
               }});
  for (int round = 0; round < 2; ++round) {
    std::vector<CallPtr> calls;
    for (std::size_t i = 0; i < 200; ++i) {
      calls.push_back(
          cluster.add_client().acquire(fmt::format("{}/{}", round, i), {.value = Bytes(i, 'v')}));
    }
    if (round == 1) cluster.sequencer().crash();
    for (const CallPtr& call : calls) ASSERT_TRUE(cluster.await(call)->granted());
  }
  EXPECT_GT(largest, kNearlyFullBatch);
  EXPECT_EQ(misdated, 0);
}

}  // namespace
}  // namespace tidelock::sim
