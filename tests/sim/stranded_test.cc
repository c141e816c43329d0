// Faults of the stamping sequencer that only frontends and their clients can see.
#include "sim/lasting_faults.h"
#include "sim/story.h"

namespace tidelock::sim {
namespace {

using namespace nopaxos;

// Makes the fault, and expects that a holder of 200 leases stays safe.
void expect_holder_safe(Cluster& cluster, const std::function<Filter()>& lost) {
  ClientHost& holder = cluster.add_client();
  std::vector<CallPtr> leases;
  for (int i = 0; i < 200; ++i) {
    leases.push_back(holder.acquire(fmt::format("job/{}", i), {.ttl = 3s, .auto_renew = true}));
  }
  cluster.run_for(2s);
  cluster.trap(lost());
  cluster.run_for(6s);
  const auto is_safe = [](const CallPtr& call) {
    return call->worst_standing < client::Standing::kLapsed;
  };
  EXPECT_EQ(std::ranges::count_if(leases, is_safe), 200);
}

std::vector<CallPtr> hold(ClientHost& holder, int leases) {
  std::vector<CallPtr> calls;
  for (int i = 0; i < leases; ++i) {
    calls.push_back(holder.acquire(fmt::format("job/{}/{}", holder.address().index, i),
                                   {.ttl = 3s, .auto_renew = true}));
  }
  return calls;
}

auto count_worse(const std::vector<CallPtr>& leases, client::Standing than) {
  return std::ranges::count_if(leases,
                               [&](const CallPtr& call) { return call->worst_standing > than; });
}

// It can send, but hears nothing. So it searches for as long as it has something to ask.
ClientHost& add_deaf_client(Cluster& cluster) {
  ClientHost& deaf = cluster.add_client();
  cluster.trap(to(deaf));
  for (Duration at = 0s; at < 10min; at += 1s) {
    cluster.world().timeline.after(at, [&deaf] { deaf.read(leases::List{"job/"}); });
  }
  return deaf;
}

void expect_kept(Cluster& cluster, const std::vector<CallPtr>& leases, Duration length,
                 std::size_t sessions) {
  const std::uint64_t before = cluster.count(Event::kSessionOpened);
  cluster.run_for(length);
  EXPECT_LE(cluster.count(Event::kSessionOpened) - before, sessions);
  cluster.calm();
  cluster.run_for(2s);
  EXPECT_EQ(count_worse(leases, client::Standing::kInDoubt), 0) << "lapsed";
  EXPECT_EQ(count_worse(leases, client::Standing::kLapsed), 0) << "expired";
}

TEST(Stranded, WithoutProxiesASequencerThatGetsNoLargeDatagramsIsReplaced) {
  Cluster cluster;
  expect_holder_safe(cluster, [&] { return to(cluster.sequencer()) && larger_than(900); });
}

TEST(Stranded, WithoutProxiesASequencerThatReachesOnlyReplicasCostsNoLease) {
  Cluster cluster;
  expect_holder_safe(cluster, [&] {
    return touching(cluster.sequencer()) && (with_clients() || touching(cluster.standby()));
  });
}

TEST(Stranded, ACutBetweenTheSequencersAloneCausesNoFailover) {
  Cluster cluster({.settings = {.sequencer_hosts = 2}, .weather = {.loss = 0.01}});
  const NoFailover no_failover(cluster);
  expect_holder_safe(cluster,
                     [&] { return touching(cluster.sequencer()) && touching(cluster.standby()); });
  for (int i = 0; i < 20; ++i) expect_large_calls(cluster, "the cut", 1s);
}

TEST(Stranded, ClientsAreServedThoughTheWindowIsFullOfCallsThatOthersLeftBehind) {
  Cluster cluster({.settings = {.sequencer_hosts = 2}});
  for (int i = 0; i < 400; ++i) cluster.add_client();
  cluster.trap(touching(cluster.sequencer()) && touching(cluster.standby()));
  // Half of them try the standby first.
  for (ClientHost& client : cluster.clients()) {
    for (int i = 0; i < 3; ++i) client.read(leases::List{"job/"});
  }
  cluster.run_for(15s);
  expect_holder_safe(cluster, [&] { return touching(cluster.sequencer()) && with_clients(); });
}

TEST(Stranded, ADeafClientAndABrokenStandbyCauseNoFailover) {
  for (const std::uint8_t sequencers : {2, 3}) {
    for (std::uint8_t place = 1; place < sequencers; ++place) {
      SCOPED_TRACE(fmt::format("{} sequencers, standby {}", sequencers, place));
      Cluster cluster({.settings = {.sequencer_hosts = 1}, .sequencers = sequencers});
      const std::vector leases = hold(cluster.add_client(), 200);
      const std::size_t broken = (cluster.sequencer().address().index + place) % sequencers;
      cluster.trap(to(cluster.sequencers()[broken]) && larger_than(900) &&
                   !from(cluster.sequencers()[broken]));
      cluster.run_for(3s);
      add_deaf_client(cluster);
      expect_kept(cluster, leases, 10s, /*sessions=*/0);
    }
  }
}

TEST(Stranded, ADeafClientAndACutBetweenTheSequencersCostNoLease) {
  Cluster cluster({.settings = {.sequencer_hosts = 2}});
  const std::vector leases = hold(cluster.add_client(), 200);
  cluster.trap(touching(cluster.sequencer()) && touching(cluster.standby()));
  cluster.run_for(3s);
  add_deaf_client(cluster);
  expect_kept(cluster, leases, 30s, /*sessions=*/0);
}

TEST(Stranded, OneClientBeyondACutDoesNotCostTheOthersTheirLeases) {
  Cluster cluster({.settings = {.sequencer_hosts = 2}});
  ClientHost& near = cluster.add_client();
  ClientHost& far = cluster.add_client();
  const std::vector leases = hold(near, 200);
  hold(far, 1);
  cluster.run_for(2s);
  cluster.trap(touching(cluster.sequencer(), near) && touching(cluster.standby(), far));
  expect_kept(cluster, leases, 30s, /*sessions=*/0);
}

TEST(Stranded, OneClientBesideASequencerThatIsCutOffDoesNotCostTheOthersTheirLeases) {
  Cluster cluster({.settings = {.sequencer_hosts = 2}});
  ClientHost& near = cluster.add_client();
  std::vector leases = hold(near, 200);
  for (int i = 0; i < 10; ++i) leases.push_back(hold(cluster.add_client(), 1).front());
  cluster.run_for(2s);
  ASSERT_EQ(count_worse(leases, client::Standing::kInDoubt), 0);
  cluster.trap(touching(cluster.standby()) && touching(cluster.sequencer(), near));
  cluster.trap(touching(cluster.sequencer()) && with_clients() && !touching(near));
  expect_kept(cluster, leases, 10s, /*sessions=*/0);
}

TEST(Stranded, ClientsAreServedByAStandbyThatIsCutOffFromTheLeaderAndTheSequencer) {
  Cluster cluster({.settings = {.sequencer_hosts = 2}});
  ClientHost& client = cluster.add_client({.retry_for = 1h});
  ASSERT_TRUE(cluster.await(client.acquire("first", {}))->granted());
  cluster.trap(touching(cluster.standby()) && touching(cluster.leader(), cluster.sequencer()));
  cluster.trap(touching(cluster.sequencer()) && with_clients());
  const CallPtr call = client.acquire("second", {});
  cluster.run_for(kProgressBound);
  EXPECT_TRUE(call->ended());
}

TEST(Stranded, ALeaderThatCannotHearThatThereIsNoDetourStepsDown) {
  Cluster cluster({.settings = {.sequencer_hosts = 2}});
  const std::vector leases = hold(cluster.add_client(), 40);
  cluster.run_for(1s);
  cluster.trap(touching(cluster.standby()) && touching(cluster.leader()));
  cluster.trap(touching(cluster.sequencer()) && with_clients());
  cluster.trap(to(cluster.sequencer()) && larger_than(900));
  expect_kept(cluster, leases, 10s, /*sessions=*/1);
}

// The old sequencer has not been restarted, and the clients know only it.
TEST(Stranded, ASequencerThatTheOtherDoesNotListCausesNoFailover) {
  for (const bool new_one_stamps : {false, true}) {
    Cluster cluster({.settings = {.sequencer_hosts = 2}});
    SequencerHost& old = cluster.sequencers()[0];
    SequencerHost& added = cluster.sequencers()[1];
    old.crash();
    old.list_sequencers(1);
    old.start();
    cluster.run_for(1s);
    SequencerHost& stamper = new_one_stamps ? added : old;
    if (!stamper.active()) stamper.take_over(stamper.status().session.number);
    cluster.eventually("it stamps", [&] { return stamper.active(); });
    cluster.trap(touching(added) && with_clients());
    const std::vector leases = hold(cluster.add_client(), 40);
    cluster.run_for(1s);
    cluster.trap(touching(old) && touching(added));
    expect_kept(cluster, leases, 10s, /*sessions=*/0);
  }
}

// The session goes to the sequencer that no client reaches, and may not go back for 3.2 s.
TEST(Stranded, NoLeaseExpiresWhileAFrontendWithoutADetourWaitsForTheFailover) {
  Cluster cluster({.settings = {.sequencer_hosts = 2}});
  SequencerHost& near = cluster.sequencer();
  SequencerHost& far = cluster.standby();
  cluster.trap(touching(far) && with_clients());
  const std::vector leases = hold(cluster.add_client({.retry_for = 1h}), 40);
  cluster.run_for(1s);
  cluster.trap(touching(near) && touching(far));
  for (SequencerHost* other : {&near, &far}) {
    cluster.trap(to(other == &near ? far : near) && carrying<Detoured>([other](const auto& passed) {
                   return passed.sequencer == other->address().index;
                 }));
  }
  cluster.eventually("the session moves", [&] { return far.active(); });
  cluster.eventually("it moves back", [&] { return !far.active(); });
  cluster.calm();
  cluster.run_for(2s);
  EXPECT_EQ(count_worse(leases, client::Standing::kLapsed), 0) << "expired";
}

TEST(Stranded, ADetourMovesToWhicheverReplicaReachesBothSequencers) {
  Cluster cluster({.settings = {.sequencer_hosts = 2}});
  const std::vector leases = hold(cluster.add_client(), 200);
  cluster.run_for(1s);
  const NoFailover no_failover(cluster);
  cluster.trap(touching(cluster.sequencer()) && (with_clients() || touching(cluster.standby())));
  for (const ReplicaHost& only : cluster.replicas()) {
    Trap& others = cluster.trap(touching(cluster.standby()) && !with_clients() && !touching(only));
    for (int i = 0; i < 5; ++i) expect_large_calls(cluster, "a detour", 2s);
    others.lift();
  }
  expect_kept(cluster, leases, 3s, /*sessions=*/0);
}

TEST(Stranded, LeasesAreKeptAndPassOnWhileTheOnlyProxyTakesADetour) {
  Cluster cluster({.settings = {.sequencer_hosts = 2}, .proxies = 1});
  cluster.trap(touching(cluster.sequencer(), cluster.standby()) && with_clients());
  ClientHost& client = cluster.add_client({.retry_for = 1h});
  const std::vector leases = hold(client, 200);
  cluster.run_for(2s);
  const NoFailover no_failover(cluster);
  cluster.trap(touching(cluster.proxies()[0]) && !with_clients() && !touching(cluster.standby()));
  ASSERT_TRUE(cluster.await(client.acquire("printer", {.ttl = 1s}))->granted());
  cluster.run_for(1500ms);
  EXPECT_TRUE(cluster.await(cluster.add_client().acquire("printer", {}))->granted());
  expect_kept(cluster, leases, 5s, /*sessions=*/0);
}

TEST(Stranded, ProxiesOnBothSidesOfACutDoNotMakeTheSequencersTakeTurns) {
  for (const std::uint8_t beyond : {1, 2, 3}) {
    SCOPED_TRACE(fmt::format("{} of four proxies beyond the cut", beyond));
    Cluster cluster({.settings = {.sequencer_hosts = 2}, .proxies = 4});
    std::vector<CallPtr> leases;
    for (int i = 0; i < 20; ++i) leases.push_back(hold(cluster.add_client(), 1).front());
    cluster.run_for(1s);
    cluster.trap(touching(cluster.sequencer()) && touching(cluster.standby()));
    for (std::uint8_t index = 0; index < 4; ++index) {
      const SequencerHost& unreached = index < beyond ? cluster.sequencer() : cluster.standby();
      cluster.trap(touching(cluster.proxies()[index]) && touching(unreached));
    }
    expect_kept(cluster, leases, 15s, /*sessions=*/beyond > 2 ? 1 : 0);
  }
}

TEST(Stranded, AnOperatorCanReplaceOrStopEitherSequencerDuringADetour) {
  for (const std::string_view order : {"failover", "stop the sequencer", "stop the standby"}) {
    SCOPED_TRACE(order);
    Cluster cluster({.settings = {.sequencer_hosts = 3}, .sequencers = 3});
    ClientHost& far = cluster.add_client();
    const std::vector leases = hold(far, 200);
    cluster.run_for(1s);
    SequencerHost& first = cluster.sequencer();
    SequencerHost& standby = cluster.standby();
    cluster.trap(touching(first) && touching(standby, far));
    cluster.run_for(2s);
    ASSERT_EQ(&cluster.sequencer(), &first);
    if (order == "failover") {
      standby.take_over(first.status().session.number, Reason::kFailover);
    } else {
      (order == "stop the standby" ? standby : first).retire();
    }
    expect_kept(cluster, leases, 8s, /*sessions=*/order == "stop the standby" ? 0 : 1);
  }
}

TEST(Stranded, ADeafClientCausesNoFailoverThoughTheCutKeepsHealing) {
  Cluster cluster({.settings = {.sequencer_hosts = 2}});
  const std::vector leases = hold(cluster.add_client(), 40);
  cluster.trap(touching(cluster.sequencer()) && touching(cluster.standby()) &&
               Filter{[&](const Packet&) { return cluster.world().now() % 8s < 6s; }});
  add_deaf_client(cluster);
  expect_kept(cluster, leases, 40s, /*sessions=*/0);
}

TEST(Stranded, ClientsThatLoseDatagramsCauseNoFailoverUnderACut) {
  Cluster cluster({.settings = {.sequencer_hosts = 2}});
  std::vector<CallPtr> leases;
  for (int i = 0; i < 100; ++i) leases.push_back(hold(cluster.add_client(), 1).front());
  cluster.run_for(1s);
  const NoFailover no_failover(cluster);
  cluster.trap(touching(cluster.sequencer()) && touching(cluster.standby()));
  cluster.trap(with_clients() &&
               Filter{[&](const Packet&) { return cluster.world().random.chance(0.2); }});
  cluster.run_for(30s);
  EXPECT_EQ(count_worse(leases, client::Standing::kLapsed), 0);
}

TEST(Stranded, OneRunnerCausesNoFailoverHoweverLongTheCutLasts) {
  Cluster cluster({.settings = {.sequencer_hosts = 2}});
  const std::vector leases = hold(cluster.add_client(), 1);
  cluster.trap(touching(cluster.sequencer()) && touching(cluster.standby()));
  add_deaf_client(cluster);
  expect_kept(cluster, leases, 150s, /*sessions=*/0);
}

TEST(Stranded, ADeafClientDoesNotBringBackASequencerThatLosesLargeDatagrams) {
  Cluster cluster({.settings = {.sequencer_hosts = 2}});
  const std::vector leases = hold(cluster.add_client(), 200);
  add_deaf_client(cluster);
  cluster.run_for(2s);
  cluster.trap(to(cluster.sequencer()) && larger_than(900));
  expect_kept(cluster, leases, 10s, /*sessions=*/1);
}

TEST(Stranded, ADeafClientUnderALongCutDoesNotStrandTheOthersLater) {
  Cluster cluster({.settings = {.sequencer_hosts = 2}});
  cluster.trap(touching(cluster.sequencer()) && touching(cluster.standby()));
  const ClientHost& deaf = add_deaf_client(cluster);
  cluster.run_for(70s);
  cluster.trap(from(deaf));
  expect_holder_safe(cluster, [&] { return touching(cluster.sequencer()) && with_clients(); });
}

TEST(Stranded, ClientsLeaveADetourIfTheyCan) {
  Cluster cluster({.settings = {.sequencer_hosts = 2}});
  std::vector<CallPtr> leases;
  for (int i = 0; i < 20; ++i) leases.push_back(hold(cluster.add_client(), 1).front());
  cluster.run_for(1s);
  cluster.trap(touching(cluster.sequencer()) && touching(cluster.standby()));
  cluster.run_for(5s);
  const Trap& calls = cluster.trap(to(cluster.standby()) && with_clients());
  expect_kept(cluster, leases, 5s, /*sessions=*/0);
  EXPECT_FALSE(calls.sprung());
}

TEST(Stranded, ADetourEndsOnceTheCutHasHealed) {
  Cluster cluster({.settings = {.sequencer_hosts = 2}});
  ClientHost& near = cluster.add_client();
  ClientHost& far = cluster.add_client();
  hold(near, 200);
  hold(far, 1);
  cluster.run_for(2s);
  Trap& cut = cluster.trap(touching(cluster.sequencer(), near) && touching(cluster.standby(), far));
  cluster.run_for(5s);
  ASSERT_EQ(cluster.count(Reason::kSequencerUnreachable), 0);
  EXPECT_FALSE(cluster.standby().stats().in_service);
  cut.lift();
  cluster.run_for(2s);
  EXPECT_TRUE(cluster.standby().stats().in_service);
  expect_holder_safe(cluster, [&] { return to(cluster.sequencer()) && larger_than(900); });
}

TEST(Stranded, AHolderIsServedInEachNewFault) {
  Cluster cluster;
  const std::vector leases = hold(cluster.add_client(), 200);
  for (int fault = 0; fault < 4; ++fault) {
    cluster.run_for(2s);
    cluster.trap(touching(cluster.sequencer()) && (with_clients() || touching(cluster.standby())));
    expect_kept(cluster, leases, 4s, /*sessions=*/1);
  }
}

TEST(Stranded, AHolderIsServedIfAnOperatorBringsBackASequencerThatWasReplaced) {
  Cluster cluster;
  const std::vector leases = hold(cluster.add_client(), 200);
  cluster.run_for(1s);
  SequencerHost& cut_off = cluster.sequencer();
  cluster.trap(touching(cut_off) && (with_clients() || touching(cluster.standby())));
  cluster.trap(to(cut_off) && larger_than(900));
  cluster.run_for(5s);
  ASSERT_NE(&cluster.sequencer(), &cut_off);
  cut_off.take_over(cluster.sequencer().status().session.number, Reason::kFailover);
  expect_kept(cluster, leases, 6s, /*sessions=*/2);
}

TEST(Stranded, ALeaderThatCannotWorkWithTheClientsSequencerStepsDown) {
  Cluster cluster({.settings = {.sequencer_hosts = 2}});
  const std::vector leases = hold(cluster.add_client(), 40);
  cluster.run_for(1s);
  cluster.trap(from(cluster.standby()) && to(cluster.sequencer()));
  cluster.trap(touching(cluster.standby()) && with_clients());
  cluster.trap(touching(cluster.leader()) && touching(cluster.sequencer()) && larger_than(100));
  for (int i = 0; i < 20; ++i) expect_large_calls(cluster, "the three faults", kProgressBound);
  expect_kept(cluster, leases, 3s, /*sessions=*/0);
}

// A compact message counts as the plain one, which is the first of its variant.
Filter with_body(bool upstream, std::size_t body) {
  if (upstream) {
    return carrying<Upstream>([=](const Upstream& up) {
      return (std::holds_alternative<nopaxos::CompactForward>(up.body) ? 0 : up.body.index()) ==
             body;
    });
  }
  return carrying<Downstream>([=](const Downstream& down) {
    return (std::holds_alternative<nopaxos::CompactAnswers>(down.body) ? 0 : down.body.index()) ==
           body;
  });
}

TEST(Stranded, ASequencerThatLosesOneKindOfItsFrontendsMessagesCostsNoLease) {
  for (const std::uint8_t proxies : {0, 1, 3}) {
    for (const auto& [upstream, body] :
         {std::pair(true, 0), {true, 1}, {false, 0}, {false, 1}, {false, 2}, {false, 3}}) {
      SCOPED_TRACE(fmt::format("{} proxies, upstream {}, body {}", proxies, upstream, body));
      Cluster cluster({.settings = {.sequencer_hosts = 2}, .proxies = proxies});
      ClientHost& client = cluster.add_client();
      // It has no frontend but the others, as behind a firewall.
      cluster.trap(touching(client) &&
                   (proxies == 0 ? touching(cluster.sequencer())
                                 : touching(cluster.sequencer(), cluster.standby())));
      const std::vector leases = hold(client, 20);
      cluster.run_for(2s);
      cluster.trap(touching(cluster.sequencer()) && with_body(upstream, body));
      const CallPtr call = client.acquire("printer", {});
      cluster.eventually(
          "a call ends", [&] { return call->ended(); }, kBackWithin);
      expect_kept(cluster, leases, 4s, /*sessions=*/1);
    }
  }
}

TEST(Stranded, ASequencerThatLosesMostOfItsDatagramsIsReplacedOnce) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    Cluster cluster({.seed = seed, .settings = {.sequencer_hosts = 2}});
    const std::vector leases = hold(cluster.add_client(), 200);
    // Busy, so that it is never silent for long.
    for (int i = 0; i < 100; ++i) {
      ClientHost& client = cluster.add_client();
      for (Duration at = i * 500us; at < 3s; at += 50ms) {
        cluster.world().timeline.after(at, [&client] { client.read(leases::Get{"printer"}); });
      }
    }
    cluster.run_for(1s);
    const SequencerHost& lossy = cluster.sequencer();
    const std::uint64_t sessions = cluster.count(Event::kSessionOpened);
    Random& random = cluster.world().random;
    cluster.trap(to(lossy) && !with_clients() &&
                 Filter{[&](const Packet&) { return random.chance(0.7); }});
    cluster.run_for(kBackWithin);
    EXPECT_NE(&cluster.sequencer(), &lossy);
    expect_kept(cluster, leases, 5s, /*sessions=*/0);
    EXPECT_EQ(cluster.count(Event::kSessionOpened), sessions + 1);
  }
}

TEST(Stranded, ProbesDoNotKeepAReplacedSequencersFrontendInService) {
  Cluster cluster({.settings = {.sequencer_hosts = 3}, .sequencers = 3});
  cluster.run_for(1s);
  SequencerHost& replaced = cluster.sequencer();
  const SequencerHost& deaf = cluster.sequencers()[(replaced.address().index + 2) % 3];
  cluster.trap(from(replaced) || to(deaf) || (from(cluster.standby()) && to(replaced)));
  cluster.run_for(2s);
  ASSERT_NE(&cluster.sequencer(), &replaced);
  EXPECT_FALSE(replaced.stats().in_service);
}

TEST(Stranded, AProxyThatLosesMostDatagramsGetsNoClientsThoughAnotherIsFarAway) {
  Cluster cluster({.proxies = 3});
  std::vector<CallPtr> leases;
  for (int i = 0; i < 20; ++i) {
    std::ranges::copy(hold(cluster.add_client(), 10), std::back_inserter(leases));
  }
  cluster.run_for(1s);
  cluster.world().network.delay(touching(cluster.proxies()[2]) && !with_clients(), 275ms);
  cluster.trap(touching(cluster.proxies()[1]) && !with_clients() &&
               Filter{[&](const Packet&) { return cluster.world().random.chance(0.7); }});
  expect_kept(cluster, leases, 30s, /*sessions=*/0);
}

void expect_safe_behind_two_lossy_proxies(std::uint64_t seed) {
  SCOPED_TRACE(fmt::format("seed {}", seed));
  Cluster cluster({.seed = seed, .proxies = 3});
  std::vector<CallPtr> leases;
  for (int i = 0; i < 20; ++i) {
    std::ranges::copy(hold(cluster.add_client(), 10), std::back_inserter(leases));
  }
  cluster.run_for(1s);
  cluster.trap(touching(cluster.proxies()[1], cluster.proxies()[2]) && !with_clients() &&
               Filter{[&](const Packet&) { return cluster.world().random.chance(0.7); }});
  cluster.run_for(20s);
  cluster.calm();
  cluster.run_for(2s);
  EXPECT_EQ(count_worse(leases, client::Standing::kLapsed), 0) << "expired";
  EXPECT_EQ(count_worse(leases, client::Standing::kInDoubt), 0) << "lapsed";
}

TEST(Stranded, TwoLossyProxiesOfThreeLetNoValidityLapse) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) expect_safe_behind_two_lossy_proxies(seed);
}

void expect_safe_behind_three_full_proxies(std::uint64_t seed) {
  Cluster cluster({.seed = seed, .settings = {.sequencer_hosts = 2}, .proxies = 4});
  std::vector<CallPtr> leases;
  for (int i = 0; i < 400; ++i) leases.push_back(hold(cluster.add_client(), 1).front());
  cluster.run_for(1s);
  for (const int proxy : {1, 2, 3}) {
    cluster.world().network.set_budget(cluster.proxies()[proxy].address(), 2500);
  }
  for (int round = 0; round < 60; ++round) {
    for (ClientHost& client : cluster.clients()) client.read(leases::Get{"p"});
    cluster.run_for(100ms);
  }
  expect_kept(cluster, leases, 0s, /*sessions=*/0);
}

TEST(Stranded, ProxiesWhoseNetworksAreFullKeepTheirClientsThoughOneHasRoom) {
  for (const std::uint64_t seed : {0, 45}) expect_safe_behind_three_full_proxies(seed);
}

}  // namespace
}  // namespace tidelock::sim
