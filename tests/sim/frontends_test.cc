// Clients and their frontends, when the links of either fail and when frontends come and go.
#include <gmock/gmock.h>

#include "sim/holders.h"

namespace tidelock::sim {
namespace {

using namespace nopaxos;
using client::Standing;

const Filter kWithClients{[](const Packet& packet) { return !packet.between_servers(); }};

TEST(Frontends, ClientsThatCannotReachTheStampingSequencerKeepTheirLeases) {
  for (const std::uint8_t hosts : {1, 2}) {
    Cluster cluster({.settings = {.sequencer_hosts = hosts}});
    const NoFailover no_failover(cluster);
    const Holders holders(cluster, 20);
    cluster.trap(touching(cluster.sequencer()) && kWithClients);
    cluster.run_for(30s);

    EXPECT_EQ(holders.worst_standing(), Standing::kHeld);
    EXPECT_TRUE(cluster.await(cluster.add_client().acquire("printer"))->granted());
  }
}

TEST(Frontends, ClientsThatCannotReachAnyProxyKeepTheirLeases) {
  Cluster cluster({.proxies = 4});
  const NoFailover no_failover(cluster);
  const Holders holders(cluster, 20);
  for (const ProxyHost& proxy : cluster.proxies()) cluster.trap(touching(proxy) && kWithClients);
  cluster.run_for(30s);
  EXPECT_EQ(holders.worst_standing(), Standing::kHeld);
}

TEST(Frontends, ClientsLeaveAProxyThatIsCutOffFromTheSequencers) {
  for (const auto direction : {to<ProxyHost>, from<ProxyHost>}) {
    Cluster cluster({.proxies = 2});
    const NoFailover no_failover(cluster);
    const Holders holders(cluster, 40);
    const ProxyHost& proxy = cluster.proxies()[0];
    ASSERT_GT(holders.at(proxy), 0);
    cluster.trap(direction(proxy) && !kWithClients);
    cluster.run_for(10s);

    EXPECT_EQ(holders.at(proxy), 0);
    EXPECT_EQ(holders.worst_standing(), Standing::kHeld);
  }
}

TEST(Frontends, ClientsLeaveADeposedSequencerThatDoesNotKnowIt) {
  Cluster cluster;
  const Holders holders(cluster, 40);
  const SequencerHost& deposed = cluster.sequencer();
  ASSERT_EQ(holders.at(deposed), 40);
  cluster.trap(touching(deposed) && !kWithClients);
  cluster.run_for(10s);

  EXPECT_TRUE(deposed.active());
  EXPECT_EQ(holders.at(deposed), 0);
  EXPECT_EQ(holders.worst_standing(), Standing::kHeld);
}

// Its small calls still pass.
TEST(Frontends, AProxyWhoseLargeDatagramsAreLostDelaysNobodyForLong) {
  const Filter large{[](const Packet& packet) { return packet.bytes->size() > 400; }};
  for (const auto direction : {to<ProxyHost>, from<ProxyHost>}) {
    Cluster cluster({.proxies = 2});
    const NoFailover no_failover(cluster);
    const Holders holders(cluster, 40);
    const ProxyHost& proxy = cluster.proxies()[0];
    const Bytes name(200, 'n');
    const Wish wish{.ttl = 1h, .value = Bytes(leases::kMaxValue, 'v')};
    cluster.await(cluster.add_client().acquire(name, wish));

    for (int round = 0; round < 3; ++round) {
      cluster.eventually("it has clients", [&] { return holders.at(proxy) > 0; });
      Trap& trap = cluster.trap(direction(proxy) && large && !kWithClients);
      for (int calls = 0; holders.at(proxy) > 0; ++calls) {
        ASSERT_LT(calls, 40) << "a client that has left does not come back";
        const CallPtr refused = holders.one_at(proxy).acquire(name, wish);  // Large both ways.
        cluster.eventually(
            "the call ends", [&] { return refused->ended(); }, 1s);
      }
      for (int i = 0; i < 60; ++i, cluster.run_for(100ms)) ASSERT_EQ(holders.at(proxy), 0);
      trap.lift();
    }
    EXPECT_EQ(holders.worst_standing(), Standing::kHeld);
  }
}

TEST(Frontends, ClientsStayAndSendFewCopiesDuringAFailover) {
  for (const bool of_the_leader : {false, true}) {
    Cluster cluster({.proxies = 2});
    const Holders holders(cluster, 600, 1s);  // With fewer, chance would decide.
    const std::uint64_t before = holders.extra_datagrams();
    const std::vector<Address> frontends = holders.frontends();
    const std::uint64_t earlier_calls = holders.calls_begun();
    const View view = cluster.world().invariants.newest_view();
    of_the_leader ? cluster.leader().pause() : cluster.sequencer().pause();
    cluster.run_until("a view begins",
                      [&] { return cluster.world().invariants.newest_view() > view; });
    const std::uint64_t delayed_calls = holders.calls_begun() - earlier_calls;
    cluster.run_for(2s);

    EXPECT_GT(cluster.proxies()[0].stats().deferrals, 0);
    // Only the calls that come before the delay is plain are sent again: about one in three.
    EXPECT_LT(holders.extra_datagrams() - before, delayed_calls * 3 / 4);
    EXPECT_EQ(holders.frontends(), frontends);
    EXPECT_EQ(holders.worst_standing(), Standing::kHeld);
  }
}

TEST(Frontends, AWaiterHearsOfItsOfferThroughAnyFrontend) {
  Cluster cluster({.sequencers = 3, .proxies = 2});
  ClientHost& ada = cluster.add_client();
  for (const Server* frontend : cluster.servers()) {
    if (frontend->address().kind == Address::Kind::kReplica) continue;
    const CallPtr held = cluster.await(ada.acquire("printer"));
    ClientHost& bob = cluster.add_client();
    cluster.trap(touching(bob) && !touching(*frontend));
    const CallPtr waiting = bob.acquire("printer", {.wait = 1h});
    cluster.run_for(2s);
    const std::uint64_t calls = bob.calls_begun();
    cluster.run_until("Bob polls", [&] { return bob.calls_begun() > calls; });
    cluster.run_for(10ms);

    ada.release(held->holding());
    cluster.run_for(client::Settings().poll_interval / 10);
    ASSERT_TRUE(waiting->granted()) << describe(frontend->address());
    cluster.await(bob.release(waiting->holding()));
  }
}

TEST(Frontends, ANewProxyTakesItsShareOfTheClientsAndMovesNoOthers) {
  Cluster cluster({.proxies = 4});
  const NoFailover no_failover(cluster);
  ProxyHost& newcomer = cluster.proxies()[3];
  newcomer.crash();
  cluster.run_for(1s);
  const Holders holders(cluster, 400);
  const std::vector<Address> before = holders.frontends();
  newcomer.start();
  cluster.run_for(2s);

  EXPECT_NEAR(holders.at(newcomer), 100, 50);
  const std::vector<Address> after = holders.frontends();
  for (std::size_t i = 0; i < after.size(); ++i) {
    EXPECT_THAT(after[i], testing::AnyOf(before[i], newcomer.address()));
  }
}

TEST(Frontends, ADrainedProxyIsLeftWithoutAnyRetry) {
  Cluster cluster({.proxies = 3});
  const NoFailover no_failover(cluster);
  const Holders holders(cluster, 100);
  ProxyHost& proxy = cluster.proxies()[0];
  ASSERT_GT(holders.at(proxy), 0);
  const std::uint64_t before = holders.extra_datagrams();
  proxy.drain();
  cluster.run_for(2s);
  EXPECT_EQ(holders.at(proxy), 0);

  proxy.crash();
  cluster.run_for(2s);
  EXPECT_EQ(holders.extra_datagrams(), before);
}

// While no frontend hears a sequencer, clients try every frontend, and stay with the first that
// answers.
TEST(Frontends, ClientsReturnToTheProxiesSoonAfterAnOutage) {
  Cluster cluster({.proxies = 2});
  const Holders holders(cluster, 100);
  const std::vector<Address> before = holders.frontends();
  cluster.trap(carrying<Downstream>());
  cluster.run_for(2s);
  ASSERT_GT(holders.at(cluster.sequencer()), 0);
  cluster.calm();
  cluster.run_for(2s);
  EXPECT_EQ(holders.frontends(), before);
}

// The list of frontends is the same before and after, so only its digest tells that clients
// strayed.
TEST(Frontends, ClientsReturnToTheirOwnProxiesSoonAfterAllSequencersWerePaused) {
  Cluster cluster({.proxies = 2});
  const Holders holders(cluster, 100);
  const std::vector<Address> before = holders.frontends();
  for (SequencerHost& sequencer : cluster.sequencers()) sequencer.pause();
  cluster.run_for(2s);
  ASSERT_NE(holders.frontends(), before);
  cluster.calm();
  cluster.run_for(2s);
  EXPECT_EQ(holders.frontends(), before);
}

TEST(Frontends, ClientsStayWhereTheyAreWhileTheReplicasAreDown) {
  Cluster cluster({.proxies = 2});
  const Holders holders(cluster, 100);
  const std::vector<Address> before = holders.frontends();
  for (ReplicaHost& replica : cluster.replicas()) replica.pause();
  cluster.run_for(2s);
  EXPECT_EQ(holders.frontends(), before);
}

// A frontend with no other call cannot know yet that this call will be late.
TEST(Frontends, ASearchEndsAtTheFirstLiveFrontendThoughTheReplicasAreDown) {
  Cluster cluster({.proxies = 4});
  cluster.run_for(1s);
  ClientHost& ada = cluster.add_client();
  cluster.await(ada.read(leases::Get{"printer"}));
  cluster.run_for(1s);
  for (ProxyHost& proxy : cluster.proxies()) {
    if (proxy.address() == ada.frontend()) cluster.trap(touching(ada) && touching(proxy));
  }
  for (ReplicaHost& replica : cluster.replicas()) replica.pause();
  ada.read(leases::Get{"printer"});
  cluster.run_for(1s);

  const auto has_the_call = [](const ProxyHost& proxy) { return proxy.stats().in_flight > 0; };
  EXPECT_EQ(std::ranges::count_if(cluster.proxies(), has_the_call), 1);
}

// The group goes on committing ticks, so only the proxies' silence shows that holders cannot renew.
TEST(Frontends, NoLeaseExpiresWhileAllProxiesArePausedForThreeTtls) {
  Cluster cluster({.proxies = 2});
  const NoFailover no_failover(cluster);
  for (const SequencerHost& each : cluster.sequencers())
    cluster.trap(touching(each) && kWithClients);
  const Holders holders(cluster, 20);
  for (ProxyHost& proxy : cluster.proxies()) proxy.pause();
  cluster.run_for(9s);
  for (ProxyHost& proxy : cluster.proxies()) proxy.resume();
  cluster.run_for(3s);
  EXPECT_EQ(holders.worst_standing(), Standing::kLapsed);
}

// Meanwhile the sequencer lists its own frontends, which these clients cannot reach.
TEST(Frontends, AProxyThatReturnsDoesNotSendItsClientsToTheSequencers) {
  Cluster cluster({.proxies = 2});
  for (const SequencerHost& each : cluster.sequencers())
    cluster.trap(touching(each) && kWithClients);
  const Holders holders(cluster, 20);
  for (ProxyHost& proxy : cluster.proxies()) proxy.pause();
  cluster.run_for(2s);
  const Trap& sent_away = cluster.trap(
      to(cluster.proxies()[0], cluster.proxies()[1]) &&
      carrying<Downstream>([&](const Downstream& message) {
        const auto* list = std::get_if<InService>(&message.body);
        return list != nullptr &&
               std::ranges::count(list->frontends, cluster.sequencer().address().endpoint()) > 0;
      }));
  for (ProxyHost& proxy : cluster.proxies()) proxy.resume();
  cluster.run_for(2s);
  EXPECT_FALSE(sent_away.sprung());
}

// This is the order in which a cluster may return from a power cut.
TEST(Frontends, NoLeaseExpiresIfTheSequencersRestartLongBeforeTheProxies) {
  Cluster cluster({.proxies = 2});
  for (const SequencerHost& each : cluster.sequencers())
    cluster.trap(touching(each) && kWithClients);
  const Holders holders(cluster, 20);
  for (ProxyHost& proxy : cluster.proxies()) proxy.crash();
  for (SequencerHost& sequencer : cluster.sequencers()) sequencer.crash();
  for (SequencerHost& sequencer : cluster.sequencers()) sequencer.start();
  cluster.run_for(9s);
  for (ProxyHost& proxy : cluster.proxies()) proxy.start();
  cluster.run_for(3s);
  EXPECT_EQ(holders.worst_standing(), Standing::kLapsed);
}

TEST(Frontends, ProxiesThatHearTheStandbyFirstAfterAPauseDeposeNobody) {
  Cluster cluster({.proxies = 2});
  const Holders holders(cluster, 20);
  const NoFailover no_failover(cluster);
  for (ProxyHost& proxy : cluster.proxies()) proxy.pause();
  cluster.run_for(2s);
  Trap& late =
      cluster.trap(from(cluster.sequencer()) && to(cluster.proxies()[0], cluster.proxies()[1]));
  for (ProxyHost& proxy : cluster.proxies()) proxy.resume();
  cluster.run_for(35ms);
  late.lift();
  cluster.run_for(1s);
}

TEST(Frontends, ANewSequencerSendsNoClientBackToTheDeadOne) {
  Cluster cluster({.settings = {.sequencer_hosts = 2}});
  const Holders holders(cluster, 200, 1s);
  SequencerHost& dead = cluster.sequencer();
  std::vector<bool> has_left(holders.frontends().size());
  dead.crash();
  for (int step = 0; step < 1000; ++step, cluster.run_for(1ms)) {
    const std::vector<Address> now = holders.frontends();
    for (std::size_t i = 0; i < now.size(); ++i) {
      ASSERT_FALSE(has_left[i] && now[i] == dead.address()) << "after " << step << " ms";
      has_left[i] = now[i] != dead.address();
    }
  }
  EXPECT_EQ(holders.at(dead), 0);
}

// An outage must not teach a client to retry slowly. Loss alone can lapse so short a local
// validity.
TEST(Frontends, ShortLeasesSurviveHeavyLossAfterAnOutage) {
  Cluster cluster;
  const Holders holders(cluster, 50, 1s);
  for (ReplicaHost& replica : cluster.replicas()) replica.pause();
  cluster.run_for(3s);
  cluster.calm();
  cluster.world().network.set_weather({.loss = 0.1});
  cluster.run_for(5s);
  EXPECT_LT(holders.worst_standing(), Standing::kLost);
}

// The followers get their stamps from the leader. They vote, but acknowledge no sequencer.
TEST(Frontends, StayInServiceWhileAMajorityVotesWithoutHearingTheSequencer) {
  Cluster cluster({.settings = {.group = {3}}});
  const NoFailover no_failover(cluster);
  const SequencerHost& sequencer = cluster.sequencer();
  cluster.trap(from(sequencer) && to(cluster.follower(0), cluster.follower(1)));
  cluster.trap(touching(cluster.standby()));
  cluster.run_for(1s);

  EXPECT_TRUE(sequencer.stats().in_service);
  EXPECT_TRUE(cluster.await(cluster.add_client().acquire("printer"))->granted());
}

}  // namespace
}  // namespace tidelock::sim
