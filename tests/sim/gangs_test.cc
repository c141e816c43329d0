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

std::vector<Bytes> largest_gang(std::string_view group) {
  std::vector<Bytes> names(leases::kMaxGang);
  for (std::size_t i = 0; i < names.size(); ++i)
    names[i] = fmt::format("{}{}/{:05}", kMemberPrefix, group, i);
  return names;
}

TEST(QueuedGangs, ALaterWaiterPassesNoneThoughAnotherIsBeingEnded) {
  Cluster cluster;
  ClientHost& ada = cluster.add_client();
  ClientHost& bob = cluster.add_client();
  ClientHost& cat = cluster.add_client();
  const CallPtr large = cluster.await(ada.acquire("large", {.ttl = 1h}));
  cluster.await(ada.acquire_gang(large->holding(), largest_gang("large"), {}));
  const CallPtr held = cluster.await(ada.acquire("g/1", {.ttl = 1h}));
  const CallPtr job = cluster.await(bob.acquire("job", {.ttl = 1h}));
  cluster.await(ada.release(large->holding()));
  const CallPtr gang = bob.acquire_gang(job->holding(), {"g/1", "g/2"}, {.wait = 10s});
  cluster.run_for(20ms);
  const CallPtr lone = cat.acquire("g/1", {.ttl = 1h, .wait = 10s});
  cluster.run_for(200ms);
  ada.release(held->holding());
  EXPECT_TRUE(cluster.await(gang)->gang);
  EXPECT_FALSE(lone->ended());
}

TEST(QueuedGangs, ANameIsNotBusyOnceItsGangsHaveEnded) {
  Cluster cluster;
  ClientHost& ada = cluster.add_client();
  ClientHost& bob = cluster.add_client();
  const std::vector names = largest_gang("large");
  const CallPtr holder = cluster.await(ada.acquire("holder", {.ttl = 1h}));
  const CallPtr waiter = cluster.await(ada.acquire("waiter", {.ttl = 1h}));
  cluster.await(ada.acquire_gang(holder->holding(), names, {}));
  ada.acquire_gang(waiter->holding(), names, {.wait = 10s});
  cluster.run_for(1s);
  const CallPtr member = cluster.await(bob.read(leases::Get{names.back()}));
  ASSERT_EQ(member->as<leases::Lease>()->holder_count, 1);
  cluster.await(ada.release(holder->holding()));
  cluster.await(ada.release(waiter->holding()));
  EXPECT_TRUE(cluster.await(bob.acquire(names.back(), {}))->as<leases::Granted>());
}

TEST(QueuedGangs, TwoThatEachComeFirstToSomeNamesDoNotDeadlock) {
  using leases::GangStep;
  Cluster cluster;
  ClientHost& ada = cluster.add_client();
  leases::GangPlan plan;
  ASSERT_FALSE(plan_gang(every_member(15), plan));
  ASSERT_EQ(plan.parts.size(), 2);
  const CallPtr early = cluster.await(ada.acquire("early", {.ttl = 1h}));
  const CallPtr late = cluster.await(ada.acquire("late", {.ttl = 1h}));
  const auto send = [&](const CallPtr& lease, decltype(GangStep::step) step) {
    const GangStep request{lease->holding().handle(), plan.digest, std::move(step)};
    return cluster.await(ada.write(request))->as<leases::GangState>()->stage;
  };
  for (const CallPtr& lease : {early, late}) send(lease, GangStep::Begin{plan.size, 10s});
  send(late, plan.parts[0]);
  send(early, plan.parts[1]);
  send(late, plan.parts[1]);
  send(early, plan.parts[0]);
  do {
    cluster.run_for(100ms);
    ASSERT_EQ(send(late, GangStep::Confirm{}), leases::GangStage::kWaiting);
  } while (send(early, GangStep::Confirm{}) == leases::GangStage::kWaiting);
  cluster.run_for(100ms);
  EXPECT_EQ(send(early, GangStep::Confirm{}), leases::GangStage::kHeld);
}

TEST(QueuedGangs, ThoseThatAskAtOnceAreNeverAllStuckOrAllBusy) {
  for (const leases::Millis wait : {0ms, 20'000ms}) {
    Cluster cluster;
    cluster.world().network.set_weather({.loss = 0.05});
    std::vector<ClientHost*> clients;
    std::vector<CallPtr> leases;
    std::vector<CallPtr> gangs;
    for (std::size_t i = 0; i < 3; ++i) {
      ClientHost& client = *clients.emplace_back(&cluster.add_client());
      leases.push_back(cluster.await(client.acquire(fmt::format("job/{}", i), {.ttl = 1h})));
    }
    gangs.reserve(clients.size());
    for (std::size_t i = 0; i < clients.size(); ++i) {
      gangs.push_back(
          clients[i]->acquire_gang(leases[i]->holding(), every_member(1), {.wait = wait}));
    }
    cluster.run_for(5s);
    EXPECT_EQ(std::ranges::count_if(gangs, [](auto& call) { return call->gang.has_value(); }), 1);
  }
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

TEST(GangsInFaults, AWaitThatEndsLeavesEveryQueue) {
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
