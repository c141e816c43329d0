#include "nopaxos/normal/gap_repair.h"

#include <gtest/gtest.h>

namespace tidelock::nopaxos {
namespace {

struct NoNetwork final : Network {
  void send(Node /*to*/, const Message& /*message*/) override {}
  void multicast(const Message& /*message*/) override {}
};

// It fits a Stamp, but no LogEntry could bring it to the next leader.
TEST(GapRepair, ABatchThatIsTooLargeNeverEntersTheLog) {
  NoNetwork network;
  Context context{.self = 0, .network = network};
  const Log log;
  GapRepair gaps(context, log);

  const Bytes batch(kMaxBatch + 1, 'b');
  gaps.add(sequencer_node(0), {.slot = {1}, .batch = batch});
  EXPECT_FALSE(gaps.take_next());
  gaps.add(sequencer_node(0), {.slot = {1}, .batch = ByteView(batch).substr(1)});
  EXPECT_TRUE(gaps.take_next());
}

}  // namespace
}  // namespace tidelock::nopaxos
