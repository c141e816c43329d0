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

// A peer's message can overtake a stamp. That stamp then arrives just after it was asked for.
TEST(GapRepair, StampsThatWereOnlyLateDoNotShortenTheWaitForARepair) {
  NoNetwork network;
  Context context{.self = 0, .network = network};
  Log log;
  GapRepair gaps(context, log);
  const auto gives_up_before = [&](Duration arrival, Slot committed) {
    const Slot slot = log.end().next();
    gaps.note_stamped({}, slot);
    bool hopeless = false;
    for (Duration waited{}; waited < arrival; waited += 100us) {
      gaps.ask(context.self);
      context.agenda.set_time(context.now() + 100us);
      hopeless |= gaps.next_is_hopeless();
    }
    gaps.add(sequencer_node(0), {.slot = slot, .committed = committed, .batch = "b"});
    log.append_batch(gaps.take_next().value_or(""));
    return hopeless;
  };

  constexpr int kLossesToLearn = 30;
  for (int loss = 0; loss < 2 * kLossesToLearn; ++loss) {
    for (int late = 0; late < 5; ++late) EXPECT_FALSE(gives_up_before(100us, Slot{1}));
    const bool gave_up = gives_up_before(3ms, Slot{});
    EXPECT_FALSE(gave_up && loss >= kLossesToLearn) << loss;
  }
}

}  // namespace
}  // namespace tidelock::nopaxos
