// P7 and P8 while proxies are dead or lossy.
#include "sim/holders.h"
#include "support/known_issue.h"

namespace tidelock::sim {
namespace {

using client::Standing;

// Only the clients that exist already may call the sequencers.
void firewall_the_sequencers(Cluster& cluster) {
  const Filter later_clients{[first = cluster.clients().size()](const Packet& packet) {
    return packet.from.kind == Address::Kind::kClient && packet.from.index >= first;
  }};
  for (const SequencerHost& each : cluster.sequencers()) cluster.trap(later_clients && to(each));
}

Filter at_random(Cluster& cluster, std::uint64_t percent) {
  return {
      [&cluster, percent](const Packet&) { return cluster.world().random.below(100) < percent; }};
}

// The holders can reach only the proxies, and those are paused. A visitor can reach the sequencers.
struct TotalProxyOutage : testing::Test {
  TotalProxyOutage() {
    cluster.await(visitor.acquire("gauge", {.ttl = 1h}));
    firewall_the_sequencers(cluster);
    holders.emplace(cluster, 20);
    left_before = left_of_the_gauge();
    doubt_before = cluster.world().invariants.time_in_doubt();
    for (ProxyHost& proxy : cluster.proxies()) proxy.pause();
    cluster.run_for(1s);
  }

  Duration left_of_the_gauge() {
    const CallPtr call = cluster.await(visitor.read(leases::Get{"gauge"}));
    return call->as<leases::Lease>()->holders.at(0).remaining;
  }
  Standing worst_standing_afterwards() {
    for (ProxyHost& proxy : cluster.proxies()) proxy.resume();
    cluster.run_for(3s);
    return holders->worst_standing();
  }

  Cluster cluster{{.proxies = 2}};
  ClientHost& visitor = cluster.add_client();
  std::optional<Holders> holders;
  Duration left_before{};
  Duration doubt_before{};
};

TEST_F(TotalProxyOutage, TakesATenthOfASecondFromALeaseAtMostButForASecondInDoubt) {
  cluster.run_for(40s);
  for (ProxyHost& proxy : cluster.proxies()) proxy.resume();
  const TrueTime resumed = cluster.world().now();
  const Duration taken = left_before - left_of_the_gauge();
  const Duration since = cluster.world().now() - resumed;
  EXPECT_LE(taken - since, 1s + 100ms);
  EXPECT_LE(taken - since - (cluster.world().invariants.time_in_doubt() - doubt_before), 100ms);
  EXPECT_EQ(worst_standing_afterwards(), Standing::kLapsed);
}

TEST_F(TotalProxyOutage, ExpiresNoLeaseThoughOneCallReachesASequencer) {
  left_of_the_gauge();
  cluster.run_for(40s);
  EXPECT_EQ(worst_standing_afterwards(), Standing::kLapsed);
}

TEST_F(TotalProxyOutage, ExpiresNoLeaseThoughAKeyThatIsNotInForceKeepsCalling) {
  visitor.use_key(nopaxos::Credential{99});
  for (int i = 0; i < 80; ++i, cluster.run_for(500ms)) visitor.read(leases::Get{"gauge"});
  EXPECT_EQ(worst_standing_afterwards(), Standing::kLapsed);
}

TEST_F(TotalProxyOutage, ExpiresNoLeaseInAMinuteThoughAnotherClientIsServedThroughout) {
  for (int i = 0; i < 57; ++i, cluster.run_for(1s)) left_of_the_gauge();
  EXPECT_EQ(worst_standing_afterwards(), Standing::kLapsed);
}

TEST(ProxyOutage, NoLeaseExpiresThoughAClientCallsInVainWhileTheReplicasAreDownToo) {
  const auto worst_standing = [](bool calls) {
    Cluster cluster({.proxies = 3});
    ClientHost& visitor = cluster.add_client({.retry_for = 1s});
    firewall_the_sequencers(cluster);
    const Holders holders(cluster, 20);
    for (ProxyHost& proxy : cluster.proxies()) proxy.crash();
    for (ReplicaHost& replica : cluster.replicas()) replica.crash();
    for (int i = 0; i < 35; ++i, cluster.run_for(1s)) {
      if (calls) visitor.read(leases::Get{"printer"});
    }
    cluster.run_for(3s);
    for (ReplicaHost& replica : cluster.replicas()) replica.start();
    cluster.run_for(6s);
    for (ProxyHost& proxy : cluster.proxies()) proxy.start();
    cluster.run_for(3s);
    return holders.worst_standing();
  };
  ASSERT_EQ(worst_standing(false), Standing::kLapsed);
  EXPECT_EQ(worst_standing(true), Standing::kLapsed);
}

TEST(ProxyOutage, NoLeaseExpiresThoughAClientCallsInVainWhileTheReplicasCommitNothing) {
  const auto worst_standing = [](bool calls) {
    Cluster cluster({.proxies = 3});
    ClientHost& visitor = cluster.add_client({.retry_for = 1s});
    firewall_the_sequencers(cluster);
    const Holders holders(cluster, 20);
    for (ProxyHost& proxy : cluster.proxies()) proxy.crash();
    for (ReplicaHost& replica : cluster.replicas()) replica.slow_disk(1h);
    for (int i = 0; i < 35; ++i, cluster.run_for(1s)) {
      if (calls) visitor.read(leases::Get{"printer"});
    }
    cluster.run_for(3s);
    for (ReplicaHost& replica : cluster.replicas()) replica.slow_disk(0s);
    cluster.run_for(15s);
    for (ProxyHost& proxy : cluster.proxies()) proxy.start();
    cluster.run_for(3s);
    return holders.worst_standing();
  };
  ASSERT_EQ(worst_standing(false), Standing::kLapsed);
  EXPECT_EQ(worst_standing(true), Standing::kLapsed);
}

TEST(ProxyOutage, OfUnderHalfAMinuteExpiresNoLeaseThoughTheProxiesFellSilentOnceBefore) {
  const auto worst_standing = [](Duration silence) {
    Cluster cluster({.proxies = 3});
    ClientHost& visitor = cluster.add_client();
    firewall_the_sequencers(cluster);
    const Holders holders(cluster, 20);
    cluster.run_for(30s);
    for (ProxyHost& proxy : cluster.proxies()) proxy.pause();
    cluster.run_for(silence);
    for (ProxyHost& proxy : cluster.proxies()) proxy.resume();
    cluster.run_for(14s);
    for (ProxyHost& proxy : cluster.proxies()) proxy.crash();
    for (int i = 0; i < 23; ++i, cluster.run_for(1s)) visitor.read(leases::Get{"printer"});
    for (ProxyHost& proxy : cluster.proxies()) proxy.start();
    cluster.run_for(3s);
    return holders.worst_standing();
  };
  ASSERT_EQ(worst_standing(10ms), Standing::kLapsed);
  EXPECT_EQ(worst_standing(500ms), Standing::kLapsed);
}

TEST(ProxyOutage, NoLeaseExpiresIfOneProxyReturnsFromAPowerCutLongBeforeTheOthers) {
  Cluster cluster({.proxies = 16});
  firewall_the_sequencers(cluster);
  const Holders holders(cluster, 100);
  cluster.trap(to(cluster.proxies()[0]) && with_clients() && at_random(cluster, 50));
  for (ProxyHost& proxy : cluster.proxies()) proxy.crash();
  for (SequencerHost& sequencer : cluster.sequencers()) sequencer.crash();
  for (SequencerHost& sequencer : cluster.sequencers()) sequencer.start();
  cluster.run_for(3s);
  cluster.proxies()[0].start();
  cluster.run_for(5s);
  for (ProxyHost& proxy : cluster.proxies()) proxy.start();
  cluster.run_for(3s);
  EXPECT_EQ(holders.worst_standing(), Standing::kLapsed);
}

TEST(ProxyOutage, NoLeaseExpiresAfterAPowerCutThoughTheSequencersFilesLackTheProxies) {
  const auto worst_standing_if_listed = [](std::uint8_t listed) {
    Cluster cluster({.proxies = 3});
    firewall_the_sequencers(cluster);
    const Holders holders(cluster, 20);
    for (ProxyHost& proxy : cluster.proxies()) proxy.crash();
    for (SequencerHost& sequencer : cluster.sequencers()) sequencer.crash();
    cluster.run_for(1s);
    for (SequencerHost& sequencer : cluster.sequencers()) {
      sequencer.list_proxies(listed);
      sequencer.start();
    }
    cluster.run_for(5s);
    for (ProxyHost& proxy : cluster.proxies()) proxy.start();
    cluster.run_for(3s);
    return holders.worst_standing();
  };
  ASSERT_EQ(worst_standing_if_listed(3), Standing::kLapsed);
  EXPECT_EQ(worst_standing_if_listed(0), Standing::kLapsed);
}

// The sequencers stop before they have missed a heartbeat.
TEST(ProxyOutage, NoLeaseExpiresIfTheProxiesWakeLastFromALongPauseOfAllServers) {
  Cluster cluster({.proxies = 3});
  firewall_the_sequencers(cluster);
  const Holders holders(cluster, 20);
  for (ProxyHost& proxy : cluster.proxies()) proxy.pause();
  cluster.run_for(20ms);
  for (SequencerHost& sequencer : cluster.sequencers()) sequencer.pause();
  for (ReplicaHost& replica : cluster.replicas()) replica.pause();
  cluster.run_for(35s);
  for (SequencerHost& sequencer : cluster.sequencers()) sequencer.resume();
  for (ReplicaHost& replica : cluster.replicas()) replica.resume();
  cluster.run_for(5s);
  for (ProxyHost& proxy : cluster.proxies()) proxy.resume();
  cluster.run_for(3s);
  EXPECT_EQ(holders.worst_standing(), Standing::kLapsed);
}

TEST(ProxyOutage, NoLeaseExpiresWhenNearlyHalfOfManyProxiesDieSideBySide) {
  Cluster cluster({.proxies = 32});
  firewall_the_sequencers(cluster);
  const Holders holders(cluster, 300);
  for (int i = 0; i < 15; ++i) cluster.proxies()[i].crash();
  cluster.run_for(6s);
  EXPECT_LT(holders.worst_standing(), Standing::kLost);
}

// Every client gets 5 ms of CPU between its stalls.
void keep_stalling(Cluster& cluster, Duration stall) {
  for (int turn = 0; turn < 15; ++turn, cluster.run_for(5ms)) {
    for (ClientHost& client : cluster.clients()) client.pause();
    cluster.run_for(stall);
    for (ClientHost& client : cluster.clients()) client.resume();
  }
  cluster.run_for(2s);
}

// Each copy of a call, and each step of a search, then waits for a turn of the holder's own.
TEST(ProxyOutage, NoLeaseExpiresThoughItsHolderStallsDuringTheSearch) {
  Cluster cluster({.proxies = 32});
  firewall_the_sequencers(cluster);
  const Holders holders(cluster, 100);
  keep_stalling(cluster, 400ms);
  ASSERT_EQ(holders.worst_standing(), Standing::kHeld);
  for (int i = 0; i < 15; ++i) cluster.proxies()[2 * i].crash();
  keep_stalling(cluster, 400ms);
  EXPECT_LT(holders.worst_standing(), Standing::kLost);
}

TEST(ProxyOutage, NoLeaseExpiresThoughItsHolderHasOnlyThreeTurnsForTheLongestSearch) {
  for (const Duration stall : {200ms, 400ms, 600ms}) {
    SCOPED_TRACE(fmt::format("stalls of {} ms", stall / 1ms));
    Cluster cluster({.proxies = 32});
    firewall_the_sequencers(cluster);
    const Holders holders(cluster, 300);
    const std::vector<Address> before = holders.frontends();
    keep_stalling(cluster, stall);
    ASSERT_EQ(holders.worst_standing(), Standing::kHeld);
    EXPECT_EQ(holders.frontends(), before);
    for (int i = 0; i < 15; ++i) cluster.proxies()[i].crash();
    keep_stalling(cluster, stall);
    EXPECT_LT(holders.worst_standing(), Standing::kLost);
  }
}

// Bob is first in the wait queue and Cat second. The holder is dead, and its lease ends just after
// an outage.
TEST(ProxyOutage, AFirstWaiterThatStillSearchesAfterAnOutageKeepsItsOffer) {
  const auto offers_lost = [](std::uint64_t seed, Duration left_of_the_lease) {
    Cluster cluster({.seed = seed, .proxies = 3});
    firewall_the_sequencers(cluster);
    std::vector<std::pair<CallPtr, CallPtr>> lines;
    ClientHost& dead = cluster.add_client();
    for (int i = 0; i < 24; ++i) {
      EXPECT_TRUE(cluster.await(dead.acquire(fmt::format("job/{}", i), {.ttl = 3s}))->granted());
    }
    const TrueTime outage_at = cluster.world().now() + 3s - left_of_the_lease;
    for (int i = 0; i < 24; ++i) {
      const auto wait = [&] {
        CallPtr call = cluster.add_client({.retry_for = 1h})
                           .acquire(fmt::format("job/{}", i), {.ttl = 1h, .wait = 1h});
        cluster.run_for(20ms);
        return call;
      };
      const CallPtr bobs = wait();
      lines.emplace_back(bobs, wait());
    }
    cluster.run_for(outage_at - cluster.world().now());
    Trap& outage = cluster.trap({[](const Packet&) { return true; }});
    cluster.proxies()[0].crash();
    cluster.run_for(3s + seed * 170ms);
    outage.lift();
    cluster.run_for(5s);
    int lost = 0;
    for (const auto& [bobs, cats] : lines) {
      EXPECT_NE(bobs->granted(), cats->granted());
      lost += cats->granted() ? 1 : 0;
    }
    return lost;
  };
  int lost = 0;
  for (std::uint64_t seed = 1; seed <= 6; ++seed) lost += offers_lost(seed, 120ms);
  ASSERT_EQ(offers_lost(5, 1500ms), 0);
  EXPECT_EQ(lost, 0);
}

TEST(ProxyOutage, AWaiterWhoseProxyDiesJustBeforeItsOfferHoldsInTime) {
  bool in_time = true;
  for (Duration offset{}; offset < 200ms; offset += 25ms) {
    Cluster cluster({.proxies = 3});
    ASSERT_TRUE(cluster.await(cluster.add_client().acquire("orphan", {.ttl = 3s}))->granted());
    cluster.run_for(offset);
    ClientHost& bob = cluster.add_client();
    const CallPtr bobs = bob.acquire("orphan", {.wait = 1h});
    cluster.run_for(3s - offset - 20ms);
    for (ProxyHost& proxy : cluster.proxies()) {
      if (proxy.address() == bob.frontend()) proxy.crash();
    }
    cluster.run_for(120ms);
    in_time &= bobs->granted();
    ASSERT_TRUE(cluster.await(bobs)->granted());
  }
  KNOWN_ISSUE(in_time);
}

// Whether a waiter holds within 100 ms of a dead holder's deadline, if `fault` hits the link from
// the waiter's proxy to the sequencers `lead` before it. The other proxies are sound.
bool waiter_holds_in_time(const std::function<void(Cluster&, const Filter& link)>& fault,
                          Duration lead = 100ms) {
  Cluster cluster({.proxies = 3});
  cluster.run_for(1s);
  ClientHost& bob = cluster.add_client();
  cluster.await(bob.read(leases::Get{"orphan"}));
  EXPECT_TRUE(cluster.await(cluster.add_client().acquire("orphan", {.ttl = 3s}))->granted());
  const CallPtr bobs = bob.acquire("orphan", {.wait = 1h});
  cluster.run_for(3s - lead);
  EXPECT_EQ(bob.frontend().kind, Address::Kind::kProxy);
  fault(cluster, from(cluster.proxies()[bob.frontend().index]) && !with_clients());
  cluster.run_for(lead + 100ms);
  const bool in_time = bobs->granted();
  EXPECT_TRUE(cluster.await(bobs)->granted());
  return in_time;
}

// The proxy still answers its clients with deferrals, so they have no reason to leave it.
TEST(ProxyOutage, AWaiterWhoseProxySlowsJustBeforeItsOfferHoldsInTime) {
  const auto delay_by = [](Duration delay) {
    return
        [=](Cluster& cluster, const Filter& link) { cluster.world().network.delay(link, delay); };
  };
  ASSERT_TRUE(waiter_holds_in_time(delay_by(20ms)));
  KNOWN_ISSUE(waiter_holds_in_time(delay_by(200ms)));
}

TEST(ProxyOutage, AWaiterWhoseProxyIsCutOffJustBeforeItsOfferHoldsInTime) {
  ASSERT_TRUE(waiter_holds_in_time([](Cluster&, const Filter&) {}));
  const auto cut_off = [](Cluster& cluster, const Filter& link) { cluster.trap(link); };
  ASSERT_TRUE(waiter_holds_in_time(cut_off)) << "its poll's second copy goes to another proxy";
  bool in_time = true;
  for (Duration lead = 20ms; in_time && lead < 300ms; lead += 20ms) {
    in_time = waiter_holds_in_time(cut_off, lead);
  }
  KNOWN_ISSUE(in_time);
}

// So it is when a zone is lost.
TEST(ProxyOutage, AHolderThatDiesWithItsProxyDelaysNoHandover) {
  Cluster cluster({.proxies = 3});
  cluster.run_for(1s);
  ClientHost& holder = cluster.add_client();
  cluster.await(holder.read(leases::Get{"orphan"}));
  ASSERT_TRUE(cluster.await(holder.acquire("orphan", {.ttl = 3s}))->granted());
  ASSERT_EQ(holder.frontend().kind, Address::Kind::kProxy);
  cluster.proxies()[holder.frontend().index].crash();
  const CallPtr waiting = cluster.add_client({.retry_for = 1h}).acquire("orphan", {.wait = 1h});
  cluster.run_for(3s + 100ms);
  EXPECT_TRUE(waiting->granted());
}

TEST(ProxyOutage, ASearchAmongManyProxiesSendsEachSequencerLittle) {
  Cluster cluster({.proxies = 64});
  ClientHost& ada = cluster.add_client({.retry_for = 1h});
  int sent = 0;
  cluster.trap(from(ada) && to(cluster.sequencer()) &&
               Filter{[&](const Packet&) { return ++sent < 0; }});
  cluster.trap(to(ada));
  ada.read(leases::Get{"printer"});
  cluster.run_for(5s);
  EXPECT_GT(sent, 0);
  EXPECT_LE(sent, 10);
}

// Three proxies serve holders that cannot reach the sequencers.
struct DrainedProxies : testing::Test {
  DrainedProxies() {
    firewall_the_sequencers(cluster);
    holders.emplace(cluster, 30);
  }
  void stop(std::initializer_list<int> proxies) {
    for (const int index : proxies) cluster.proxies()[index].drain();
    cluster.run_for(1s);
    for (const int index : proxies) cluster.proxies()[index].crash();
  }
  Standing worst_standing_after_an_outage() {
    for (int i = 0; i < 10; ++i, cluster.run_for(1s)) visitor.read(leases::Get{"printer"});
    for (ProxyHost& proxy : cluster.proxies()) proxy.start();
    cluster.run_for(3s);
    return holders->worst_standing();
  }

  Cluster cluster{{.proxies = 3}};
  ClientHost& visitor = cluster.add_client();
  std::optional<Holders> holders;
};

TEST_F(DrainedProxies, DelayNoHandoverWhileOneStays) {
  const Handover handover(cluster);
  stop({0, 1});
  EXPECT_TRUE(handover.is_done_within(100ms));
  EXPECT_EQ(holders->worst_standing(), Standing::kHeld);
}

TEST_F(DrainedProxies, AreAwaitedIfTheOneThatStaysIsOutOfService) {
  cluster.trap(to(cluster.proxies()[2]) && !with_clients());
  for (int i = 0; i < 32; ++i, cluster.run_for(1s)) visitor.read(leases::Get{"printer"});
  stop({0, 1});
  cluster.run_for(6s);
  for (const int index : {0, 1}) cluster.proxies()[index].start();
  cluster.run_for(3s);
  EXPECT_EQ(holders->worst_standing(), Standing::kLapsed);
}

TEST_F(DrainedProxies, AreAwaitedAgainIfTheOneThatStaysRunsOnlyForAMoment) {
  cluster.proxies()[2].crash();
  cluster.run_for(32s);
  cluster.proxies()[2].start();
  stop({0, 1});
  cluster.run_for(500ms);
  cluster.proxies()[2].crash();
  EXPECT_EQ(worst_standing_after_an_outage(), Standing::kLapsed);
}

TEST_F(DrainedProxies, AreAwaitedIfNoneStays) {
  stop({0, 1, 2});
  EXPECT_EQ(worst_standing_after_an_outage(), Standing::kLapsed);
}

TEST_F(DrainedProxies, TheOneThatStayedIsAwaitedIfItDies) {
  stop({0, 1});
  cluster.run_for(1s);
  cluster.proxies()[2].crash();
  EXPECT_EQ(worst_standing_after_an_outage(), Standing::kLapsed);
}

// The proxies are gone for good, and the sequencers serve every client.
struct DeadProxies : testing::Test {
  DeadProxies() {
    for (ProxyHost& proxy : cluster.proxies()) proxy.crash();
  }

  Cluster cluster{{.proxies = 2}};
  Holders holders{cluster, 10};
};

// While they are awaited, a waiter must be heard for 4 s, of which 2 s come before the deadline.
constexpr Duration kLateInDoubt = 2500ms;

TEST_F(DeadProxies, DelayAHandoverOnlyByTheRivalsTime) {
  cluster.run_for(5s);
  const Handover handover(cluster);
  EXPECT_FALSE(handover.is_done_within(1900ms));
  EXPECT_TRUE(handover.is_done_within(kLateInDoubt));
  EXPECT_EQ(holders.worst_standing(), Standing::kHeld);
}

TEST_F(DeadProxies, AreAwaitedForAMinuteAndNotAgainAfterAFailover) {
  cluster.run_for(62s);
  ASSERT_TRUE(Handover(cluster).is_done_within(100ms));
  cluster.run_for(15s);  // The heir does not renew, so the name is free again.
  cluster.sequencer().crash();
  cluster.run_for(2s);
  EXPECT_TRUE(Handover(cluster).is_done_within(100ms));
}

TEST(DeadProxiesBeforeFinalize, DelayAHandoverByHalfAMinuteAtMost) {
  Cluster cluster({.proxies = 2, .disks_version = nopaxos::kVersion3});
  const Holders holders(cluster, 10);
  const Handover handover(cluster);
  for (ProxyHost& proxy : cluster.proxies()) proxy.crash();
  EXPECT_TRUE(handover.is_done_within(31s));
  EXPECT_EQ(holders.worst_standing(), Standing::kHeld);
}

TEST(DeadProxiesBeforeFinalize, AreNotAwaitedAgainAfterSequencersRestartInTurn) {
  Cluster cluster({.proxies = 2, .disks_version = nopaxos::kVersion3});
  const Holders holders(cluster, 10);
  for (ProxyHost& proxy : cluster.proxies()) proxy.crash();
  cluster.run_for(32s);
  for (int i = 0; i < 2; ++i, cluster.run_for(2s)) {
    SequencerHost& sequencer = cluster.sequencer();
    sequencer.crash();
    cluster.run_for(1s);
    sequencer.start();
  }
  EXPECT_TRUE(Handover(cluster).is_done_within(100ms));
}

// A sequencer that starts awaits them anew.
TEST_F(DeadProxies, DelayAHandoverNoMoreAfterSequencersRestartInTurn) {
  cluster.run_for(32s);
  for (int i = 0; i < 2; ++i, cluster.run_for(2s)) {
    SequencerHost& sequencer = cluster.sequencer();
    sequencer.crash();
    cluster.run_for(1s);
    sequencer.start();
  }
  EXPECT_TRUE(Handover(cluster).is_done_within(kLateInDoubt));
}

TEST_F(DeadProxies, DelayAHandoverNoMoreUnderAStandbyThatWasCutOffFromTheReplicas) {
  Trap& cut = cluster.trap(to(cluster.standby()) && Filter{[](const Packet& packet) {
                             return packet.from.kind == Address::Kind::kReplica;
                           }});
  cluster.run_for(62s);
  cut.lift();
  cluster.run_for(2s);
  ASSERT_TRUE(Handover(cluster).is_done_within(100ms));
  cluster.run_for(15s);  // The heir does not renew, so the name is free again.
  cluster.sequencer().crash();
  cluster.run_for(2s);
  EXPECT_TRUE(Handover(cluster).is_done_within(kLateInDoubt));
}

TEST_F(DeadProxies, DelayAHandoverNoMoreUnderAStandbyWhoseFileAloneListsThem) {
  const auto restart = [&](SequencerHost& sequencer, std::uint8_t listed) {
    sequencer.crash();
    cluster.run_for(1s);
    sequencer.list_proxies(listed);
    sequencer.start();
    cluster.run_for(2s);
  };
  for (SequencerHost& sequencer : cluster.sequencers()) restart(sequencer, 0);
  cluster.run_for(32s);
  restart(cluster.standby(), 2);
  ASSERT_TRUE(Handover(cluster).is_done_within(100ms));
  cluster.run_for(15s);  // The heir does not renew, so the name is free again.
  cluster.sequencer().crash();
  cluster.run_for(2s);
  EXPECT_TRUE(Handover(cluster).is_done_within(kLateInDoubt));
}

// A controller restarts each sequencer that stalls.
TEST_F(DeadProxies, DelayAHandoverNoMoreAfterBothSequencersRestartAtOnce) {
  cluster.run_for(62s);
  ASSERT_TRUE(Handover(cluster).is_done_within(100ms));
  cluster.run_for(15s);  // The heir does not renew, so the name is free again.
  for (SequencerHost& sequencer : cluster.sequencers()) sequencer.crash();
  for (SequencerHost& sequencer : cluster.sequencers()) sequencer.start();
  cluster.run_for(5s);
  EXPECT_TRUE(Handover(cluster).is_done_within(kLateInDoubt));
}

TEST_F(DeadProxies, DelayAHandoverNoMoreAfterOneRunsForAMoment) {
  cluster.run_for(62s);
  cluster.proxies()[0].start();
  cluster.run_for(300ms);
  cluster.proxies()[0].crash();
  cluster.run_for(2s);
  EXPECT_TRUE(Handover(cluster).is_done_within(kLateInDoubt));
}

// One try proves nothing, so the caller comes back when the answer tells it to.
TEST(DeadProxiesAndFewClients, ARareCallerThatTriesAgainGetsADeadHoldersLease) {
  Cluster cluster({.proxies = 2});
  ASSERT_TRUE(cluster.await(cluster.add_client().acquire("orphan", {.ttl = 3s}))->granted());
  for (ProxyHost& proxy : cluster.proxies()) proxy.crash();
  cluster.run_for(40s);
  ClientHost& caller = cluster.add_client();
  CallPtr call = cluster.await(caller.acquire("orphan"));
  const TrueTime heard_at = cluster.world().now();
  while (const auto* busy = call->as<leases::Busy>()) {
    ASSERT_LE(cluster.world().now() - heard_at, 3s + kLateInTrouble);
    cluster.run_for(busy->lease.holders.at(0).remaining);
    call = cluster.await(caller.acquire("orphan"));
  }
  EXPECT_TRUE(call->granted());
}

TEST(DeadProxiesAndFewClients, EachCallCountsForASecondOfTheWait) {
  Cluster cluster({.proxies = 2});
  ASSERT_TRUE(cluster.await(cluster.add_client().acquire("orphan", {.ttl = 3s}))->granted());
  for (ProxyHost& proxy : cluster.proxies()) proxy.crash();
  ClientHost& caller = cluster.add_client();
  for (int i = 0; i < 62; ++i, cluster.run_for(3s)) cluster.await(caller.read(leases::Get{"x"}));
  EXPECT_TRUE(cluster.await(caller.acquire("orphan"))->granted());
}

TEST(DeadProxiesAndFewClients, AKeysGraceEndsOnTime) {
  Cluster cluster({.proxies = 2});
  ClientHost& thief = cluster.add_client();
  thief.use_key(add_principal(cluster, {}));
  ClientHost& admin = cluster.add_client();
  admin.use_key(leases::kOperator);
  const leases::Administer rotation{"runners", leases::Administer::Rotate{.grace = 3s}};
  ASSERT_TRUE(cluster.await(admin.write(rotation))->as<leases::Principal>());
  for (ProxyHost& proxy : cluster.proxies()) proxy.crash();
  cluster.run_for(2s);
  EXPECT_TRUE(cluster.await(thief.read(leases::Get{"printer"}))->as<leases::Lease>());
  cluster.run_for(1100ms);
  EXPECT_TRUE(cluster.await(thief.read(leases::Get{"printer"}))->as<leases::Failed>());
}

TEST(DeadProxiesAndFewClients, OneWaitersPollsAreEnoughToKeepTheClockRunning) {
  Cluster cluster({.proxies = 2});
  const Handover handover(cluster);
  for (ProxyHost& proxy : cluster.proxies()) proxy.crash();
  EXPECT_TRUE(handover.is_done_within(kLateInTrouble));
}

TEST(LossyProxy, LosesItsClientsBeforeAnyValidityLapses) {
  Cluster cluster({.proxies = 3});
  const Holders holders(cluster, 300);
  cluster.trap(touching(cluster.proxies()[0]) && !with_clients() && at_random(cluster, 70));
  cluster.run_for(15s);
  EXPECT_EQ(holders.worst_standing(), Standing::kHeld);
}

TEST(LossyProxy, KeepsItsClientsIfItLosesLittle) {
  Cluster cluster({.proxies = 3});
  const Holders holders(cluster, 60);
  const std::size_t before = holders.at(cluster.proxies()[0]);
  ASSERT_GT(before, 0);
  cluster.trap(touching(cluster.proxies()[0]) && !with_clients() && at_random(cluster, 1));
  for (int i = 0; i < 100; ++i, cluster.run_for(100ms)) {
    ASSERT_EQ(holders.at(cluster.proxies()[0]), before);
  }
}

// The burst fills a Forward that the link drops, and comes back in every round.
TEST(LossyProxy, ABurstThatKeepsBeingLostTakesNoOtherCallWithIt) {
  Cluster cluster({.proxies = 1});
  const Holders holders(cluster, 200);
  ASSERT_EQ(holders.at(cluster.proxies()[0]), 200);
  ClientHost& bob = holders.one_at(cluster.proxies()[0]);
  cluster.trap(from(cluster.proxies()[0]) && !with_clients() && larger_than(300));
  for (int i = 0; i < 23; ++i) bob.read(leases::Get{fmt::format("job/{}", i)});
  cluster.run_for(50ms);
  std::vector<CallPtr> others;
  for (ClientHost& client : cluster.clients()) {
    if (&client != &bob) others.push_back(client.read(leases::Get{"printer"}));
    cluster.run_for(cluster.world().random.between(100us, 1ms));
  }
  cluster.run_for(30ms);
  const auto waits = [](const CallPtr& call) { return call->as<leases::Lease>() == nullptr; };
  EXPECT_EQ(std::ranges::count_if(others, waits), 0);
}

TEST(FullProxyNetworks, ThreeOfFourLetNoValidityLapse) {
  Standing worst = Standing::kHeld;
  for (std::uint64_t seed = 1; seed <= 8 && worst < Standing::kLapsed; ++seed) {
    Cluster cluster({.seed = seed, .settings = {.sequencer_hosts = 2}, .proxies = 4});
    const Holders holders(cluster, 400);
    for (const int proxy : {1, 2, 3}) {
      cluster.world().network.set_budget(cluster.proxies()[proxy].address(), 1500);
    }
    for (int round = 0; round < 60; ++round, cluster.run_for(100ms)) {
      for (ClientHost& client : cluster.clients()) client.read(leases::Get{"p"});
    }
    worst = holders.worst_standing();
  }
  ASSERT_LT(worst, Standing::kLost);
  KNOWN_ISSUE(worst < Standing::kLapsed);
}

TEST(AllFrontendsCutOffFromClients, NoLeaseExpires) {
  Cluster cluster;
  const Holders holders(cluster, 20);
  Trap& firewall = cluster.trap(with_clients());
  cluster.run_for(5s);
  firewall.lift();
  cluster.run_for(3s);
  EXPECT_EQ(holders.worst_standing(), Standing::kLapsed);
}

}  // namespace
}  // namespace tidelock::sim
