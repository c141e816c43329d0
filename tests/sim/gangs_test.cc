// Large gangs, through failures.
#include "sim/story.h"

namespace tidelock::sim {
namespace {

std::vector<Bytes> every_member(std::size_t step) {
  std::vector<Bytes> names;
  for (std::size_t i = 0; i < 1500; i += step)
    names.push_back(fmt::format("{}{}", kMemberPrefix, i));
  return names;
}

TEST(GangsInFaults, OverlappingOnesAreAllGrantedInTurnThoughServersAndAHolderDie) {
  Cluster cluster;
  cluster.world().network.set_weather({.loss = 0.01});
  std::vector<ClientHost*> clients;
  std::vector<CallPtr> leases;
  std::vector<CallPtr> gangs;
  for (std::size_t i = 0; i < 4; ++i) {
    ClientHost& client = *clients.emplace_back(&cluster.add_client());
    leases.push_back(
        cluster.await(client.acquire(fmt::format("job/{}", i), {.ttl = 3s, .auto_renew = true})));
    gangs.push_back(client.acquire_gang(leases.back()->holding(), every_member(i + 1),
                                        {.wait = client::kForever}));
    cluster.run_for(1s);
  }
  for (std::size_t i = 0; i < gangs.size(); ++i) {
    EXPECT_EQ(cluster.await(gangs[i])->gang.value().tokens.size(), every_member(i + 1).size());
    cluster.run_for(4s);
    for (std::size_t later = i + 1; later < gangs.size(); ++later)
      EXPECT_FALSE(gangs[later]->ended());
    if (i == 0) {
      clients[i]->restart();
      continue;
    }
    cluster.await(clients[i]->release(leases[i]->holding()));
    if (i == 1) cluster.leader().crash();
    if (i == 2) cluster.sequencer().crash();
  }
}

TEST(GangsInFaults, OneThatPassesOnBeforeItsCallHasEndedIsNotReportedAsNeverGranted) {
  Cluster cluster;
  ClientHost& ada = cluster.add_client();
  ClientHost& bob = cluster.add_client();
  const CallPtr lease = cluster.await(ada.acquire("job", {.ttl = 1h}));
  const CallPtr gang = ada.acquire_gang(lease->holding(), every_member(1), {});
  const auto stage = [&] {
    return cluster.await(bob.read(leases::ReadGang{"job"}))->as<leases::GangPage>()->stage;
  };
  while (stage() != leases::GangStage::kGranting) ASSERT_FALSE(gang->ended());
  ada.transfer(lease->holding(), {7});
  EXPECT_EQ(cluster.await(gang)->reply->outcome, client::Outcome::kUnknown);
  cluster.run_for(100ms);
  EXPECT_EQ(stage(), leases::GangStage::kHeld);
}

TEST(GangsInFaults, AWaitThatEndsLeavesEveryLine) {
  Cluster cluster;
  ClientHost& ada = cluster.add_client();
  ClientHost& bob = cluster.add_client();
  cluster.await(bob.acquire("g/700", {.ttl = 1h}));
  const CallPtr lease = cluster.await(ada.acquire("job", {.ttl = 1h}));
  for (const leases::Millis wait : {0ms, 1ms, 500ms}) {
    EXPECT_TRUE(cluster.await(ada.acquire_gang(lease->holding(), every_member(1), {.wait = wait}))
                    ->as<leases::Busy>());
    EXPECT_EQ(cluster.await(bob.read(leases::List{"g/"}))->as<leases::Page>()->leases.size(), 1);
  }
}

}  // namespace
}  // namespace tidelock::sim
