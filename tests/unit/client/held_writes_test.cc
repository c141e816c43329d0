// `accept-loss` can give some barred writes their effect, so those never end as not executed.
#include "leases/operations/relay.h"
#include "unit/client/world.h"

namespace tidelock::client {
namespace {

using leases::Administer;

Outcome outcome_when_barred(const leases::Operation& operation) {
  World world;
  auto& ada = world.user();
  world.one_way = [] { return 8s; };
  const auto reply = ada.write(operation);
  world.run_for(5500ms);
  world.one_way = [] { return 500us; };
  world.run_for(1s);
  EXPECT_TRUE(ada.client.idle());  // So the Resolve has been answered.
  return world.await(reply).outcome;
}

TEST(HeldWrites, OneThatWasSentAndBarredIsUnknown) {
  const leases::Cordon cordon{"printer"};
  for (const leases::Operation& operation : std::vector<leases::Operation>{
           cordon, leases::Relay{cordon}, leases::Conditional{{"leader", {7}}, cordon},
           Administer{"ada", Administer::Remove{}}, Administer{"ada", Administer::RivalTime{3s}}}) {
    EXPECT_EQ(outcome_when_barred(operation), Outcome::kUnknown) << operation.index();
  }
}

TEST(HeldWrites, OthersAreStillNotExecuted) {
  EXPECT_EQ(outcome_when_barred(leases::Uncordon{"printer"}), Outcome::kNotExecuted);
  EXPECT_EQ(outcome_when_barred(Administer{"ada", Administer::ConfirmKey{}}),
            Outcome::kNotExecuted);
}

TEST(HeldWrites, OneThatNeverLeftIsNotExecuted) {
  World world;
  auto& ada = world.newcomer();
  ada.mute = true;
  EXPECT_EQ(world.await(ada.write(leases::Cordon{"printer"})).outcome, Outcome::kNotExecuted);
}

}  // namespace
}  // namespace tidelock::client
