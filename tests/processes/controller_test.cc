#include "processes/running.h"
#include "server/process/nameplate.h"

namespace tidelock::server {
namespace {

constexpr Member kController = controller_member(0);

class Controller : public Running {
 protected:
  void await_successor(Member member, pid_t old) {
    cluster->await([&](const ClusterStatus& status) {
      return status.healthy() && std::cmp_not_equal(status.process(member)->pid, old);
    });
  }
};

TEST_F(Controller, ReplacesAKilledSequencerAndALeaseSurvives) {
  const Member stamping = sequencer_member(*start().active_sequencer());
  Lease lease = client->acquire("printer", {.ttl = 10min}).wait().value();

  const pid_t old = cluster->pid(stamping);
  cluster->kill(stamping);

  EXPECT_TRUE(lease.renew().wait());
  await_successor(stamping, old);
}

TEST_F(Controller, KillsAFrozenSequencer) {
  const Member stamping = sequencer_member(*start().active_sequencer());
  const pid_t old = cluster->pid(stamping);
  cluster->pause(stamping);

  EXPECT_TRUE(works());
  await_successor(stamping, old);
}

TEST_F(Controller, IsNotNeededForAFailoverAndItsSuccessorTidiesUp) {
  const Member stamping = sequencer_member(*start().active_sequencer());
  const Member standby = sequencer_member(1 - stamping.index);
  cluster->kill(kController);
  const pid_t frozen = cluster->pid(stamping);
  const pid_t survivor = cluster->pid(standby);
  cluster->pause(stamping);
  EXPECT_TRUE(works());

  cluster->start(kController);

  await_successor(stamping, frozen);
  EXPECT_EQ(cluster->pid(standby), survivor);
}

// One that cannot adopt it looks twice a second.
TEST_F(Controller, FindsASequencerHoweverOftenItWasLookedFor) {
  start();
  for (int look = 0; look < 5000; ++look) {
    std::ignore = Nameplate::find(config.sequencers[0].peer_address);
  }
  EXPECT_TRUE(
      eventually([&] { return Nameplate::find(config.sequencers[0].peer_address).has_value(); }));
}

TEST_F(Controller, BlamesNobodyForItsOwnPauseOrIsolation) {
  start();
  const auto pids = [&] {
    return std::pair(cluster->pid(sequencer_member(0)), cluster->pid(sequencer_member(1)));
  };
  const auto before = pids();

  cluster->pause(kController);
  std::this_thread::sleep_for(1s);
  cluster->isolate(kController);
  cluster->resume(kController);
  std::this_thread::sleep_for(1s);
  EXPECT_FALSE(cluster->status().controllers[0]);
  cluster->isolate(kController, false);

  await_health();
  EXPECT_EQ(pids(), before);
}

TEST_F(Controller, TwoOfThemEachKeepTheirOwnSequencer) {
  config.controllers = {{config.controllers[0].address, {0}},
                        {config.controllers[0].address.with_port(7410), {1}}};
  start();
  for (int round = 0; round < 2; ++round) {
    const Member stamping = sequencer_member(*await_health().active_sequencer());
    const pid_t old = cluster->pid(stamping);
    cluster->kill(stamping);
    EXPECT_TRUE(works());
    await_successor(stamping, old);
  }
}

}  // namespace
}  // namespace tidelock::server
