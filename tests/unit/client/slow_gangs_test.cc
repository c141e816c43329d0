// A call for a gang ends, though the service never finishes its work on that gang.
#include "client/gang_call.h"
#include "unit/client/world.h"

namespace tidelock::client {
namespace {

struct SlowGangs : ::testing::Test {
  // A call to a service that always reports `stage`.
  std::shared_ptr<GangCall> call_stuck_at(leases::GangStage stage) {
    const auto answer = [this](const leases::Result& result) {
      return [this, result](const auto&, Instant sent, const ReplyHandler& on_reply) {
        events.emplace(sent + 1ms, [=](Instant at) {
          on_reply({.outcome = Outcome::kDone, .result = result, .ended = at});
        });
      };
    };
    return std::make_shared<GangCall>(
        world.user().client,
        GangCall::Port{answer(leases::GangState{stage, 4ms}),
                       answer(leases::GangPage{.lease = {1}, .stage = stage, .size = 1}),
                       [this](Instant when, auto job) { events.emplace(when, std::move(job)); },
                       [this] { return has_left; }, [](const GangList&) { ADD_FAILURE(); },
                       [this](const Reply& reply) { outcome = reply.outcome; }});
  }
  // Whether the call has nothing left to do after `time`.
  bool is_quiet_after(Duration time) {
    while (!events.empty() && events.begin()->first <= world.now + time) {
      const auto event = events.extract(events.begin());
      event.mapped()(event.key());
    }
    return events.empty();
  }

  World world{Servers::kCurrent};
  std::multimap<Instant, std::function<void(Instant)>> events;
  bool has_left = false;
  std::optional<Outcome> outcome;
};

TEST_F(SlowGangs, AWaitEndsThoughTheGangIsStillJoining) {
  GangRequest request{.wait = 1s};
  ASSERT_FALSE(leases::plan_gang(std::vector<Bytes>{"a"}, request.plan));
  call_stuck_at(leases::GangStage::kJoining)->acquire(request, world.now);
  EXPECT_TRUE(is_quiet_after(12s));
  EXPECT_EQ(outcome, Outcome::kNotExecuted);
}

TEST_F(SlowGangs, AListingEndsThoughTheGangKeepsChangingHands) {
  call_stuck_at(leases::GangStage::kGranting)->list("job", world.now);
  EXPECT_TRUE(is_quiet_after(11s));
  EXPECT_EQ(outcome, Outcome::kNotExecuted);
}

TEST_F(SlowGangs, AListingEndsWithItsCaller) {
  call_stuck_at(leases::GangStage::kGranting)->list("job", world.now);
  ASSERT_FALSE(is_quiet_after(1s));
  has_left = true;
  EXPECT_TRUE(is_quiet_after(1100ms));
}

}  // namespace
}  // namespace tidelock::client
