// P7 and P8 while a runner floods, or the group is slow.
#include "sim/flooder.h"
#include "sim/holders.h"
#include "support/known_issue.h"

namespace tidelock::sim {
namespace {

using client::Standing;
using enum Flood::Kind;

void slow_all_disks(Cluster& cluster, Duration extra) {
  for (ReplicaHost& replica : cluster.replicas()) replica.slow_disk(extra);
}

// A principal has a rate of 1,000, and its holder needs 470. A runner calls every proxy.
struct SharedRate : testing::Test {
  Flood flood(Flood::Kind kind) {
    return {.datagrams_per_second = 400,
            .targets = addresses_of_proxies(cluster),
            .connections = 8,
            .credential = key,
            .kind = kind};
  }

  Cluster cluster{{.proxies = 8}};
  nopaxos::Credential key = add_principal(cluster, {.rate = 1000});
  Keeper keeper{cluster, 450, key};
};

TEST_F(SharedRate, AnotherHostsOrdinaryCallsLeaveAHolderSafe) {
  const Flooder flooder(cluster, flood(kNewCalls));
  cluster.run_for(10s);
  EXPECT_EQ(keeper.worst_standing(), Standing::kHeld);
}

TEST_F(SharedRate, AnotherHostsUrgentCallsLeaveAHolderSafe) {
  const Flooder flooder(cluster, flood(kFalselyUrgent));
  cluster.run_for(3s);
  const std::uint64_t before = requests_run(cluster);
  cluster.run_for(7s);
  EXPECT_EQ(keeper.worst_standing(), Standing::kHeld);
  EXPECT_LE(requests_run(cluster) - before, 7 * 1000);
}

TEST_F(SharedRate, AnotherHostsUrgentCallsAtAnyOneProxyLeaveAHolderSafe) {
  Flood one = flood(kFalselyUrgent);
  one.host = &cluster.add_client();
  for (const Address proxy : addresses_of_proxies(cluster)) {
    one.targets = {proxy};
    const Flooder flooder(cluster, one);
    cluster.run_for(4s);
  }
  EXPECT_EQ(keeper.worst_standing(), Standing::kHeld);
}

TEST(SharedRateOfAFleet, AnotherHostsUrgentCallsLeaveItSafeThoughItNeedsMostOfTheRate) {
  Cluster cluster({.proxies = 4});
  const nopaxos::Credential key = add_principal(cluster, {.rate = 1000});
  std::deque<Keeper> keepers;
  while (keepers.size() < 8) keepers.emplace_back(cluster, 100, key);
  const Flooder flooder(cluster, {.datagrams_per_second = 400,
                                  .targets = addresses_of_proxies(cluster),
                                  .credential = key,
                                  .kind = kFalselyUrgent});
  cluster.run_for(10s);
  for (const Keeper& keeper : keepers) EXPECT_EQ(keeper.worst_standing(), Standing::kHeld);
}

TEST(SharedRateOfAFleet, OneHostAtOneProxyDoesNotCountForAsMuchAsAllHostsAtAnother) {
  Cluster cluster({.proxies = 2});
  const nopaxos::Credential key = add_principal(cluster, {.rate = 250});
  std::deque<Keeper> keepers;
  while (keepers.size() < 20) keepers.emplace_back(cluster, 10, key);
  const Flooder flooder(cluster, {.datagrams_per_second = 100,
                                  .targets = {cluster.sequencer().address()},
                                  .credential = key,
                                  .kind = kFalselyUrgent});
  cluster.run_for(15s);
  for (const Keeper& keeper : keepers) EXPECT_EQ(keeper.worst_standing(), Standing::kHeld);
}

// Each of the three hosts gets a third.
TEST(SharedRateOfOneHolder, UrgentCallsFromTwoAddressesLeaveItSafeThoughItNeedsMostOfTheRate) {
  Cluster cluster({.proxies = 4});
  const nopaxos::Credential key = add_principal(cluster, {.rate = 1000});
  const Keeper keeper(cluster, 850, key);
  const Flood flood{.datagrams_per_second = 200,
                    .targets = addresses_of_proxies(cluster),
                    .credential = key,
                    .kind = kFalselyUrgent};
  const Flooder one(cluster, flood), other(cluster, flood);
  cluster.run_for(14s);
  ASSERT_GT(one.datagrams_received(), 0);
  KNOWN_ISSUE(keeper.worst_standing() < Standing::kLapsed);
}

// The renewals use up the write numbers behind a batch of revokes, and must then wait for it.
TEST(RateOfOneHolder, ItsOwnCostlyWritesLeaveItSafe) {
  Cluster cluster;
  const Keeper keeper(cluster, 100, add_principal(cluster, {.connection_rate = 400}));
  ASSERT_EQ(keeper.worst_standing(), Standing::kHeld);
  for (int i = 0; i < 256; ++i) keeper.host().write(leases::Revoke{fmt::format("free/{}", i), {}});
  cluster.run_for(18s);
  EXPECT_LT(keeper.worst_standing(), Standing::kLapsed);
}

TEST(RateOfOneHolder, ItsOwnPlainWritesLeaveItSafeThoughTheRateIsTiny) {
  Cluster cluster;
  const Keeper keeper(cluster, 20, add_principal(cluster, {.connection_rate = 30}));
  ASSERT_EQ(keeper.worst_standing(), Standing::kHeld);
  for (int i = 0; i < 256; ++i) keeper.host().acquire(fmt::format("free/{}", i), {.ttl = 1min});
  cluster.run_for(18s);
  KNOWN_ISSUE(keeper.worst_standing() < Standing::kLapsed);
}

bool is_safe_beside_long_writes(Keeper::Renewals renewals) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    Cluster cluster({.seed = seed});
    const Keeper keeper(cluster, 100, add_principal(cluster, {.connection_rate = 150}), renewals);
    for (int i = 0; i < 256; ++i) {
      keeper.host().acquire(fmt::format("free/{:0200}", i),
                            {.ttl = 1min, .value = std::string(256, 'v')});
    }
    cluster.run_for(18s);
    if (keeper.worst_standing() >= Standing::kLapsed) return false;
  }
  return true;
}

TEST(RateOfOneHolder, ItsOwnLongWritesLeaveItSafeThoughItRenewsByHand) {
  KNOWN_ISSUE(is_safe_beside_long_writes(Keeper::kPlain));
}

TEST(RateOfOneHolder, WithKeepAlivesItsOwnLongWritesLeaveItSafe) {
  EXPECT_TRUE(is_safe_beside_long_writes(Keeper::kKeepAlives));
}

TEST_F(SharedRate, UrgentCallsFromManyAddressesLeaveAHolderSafe) {
  std::deque<Flooder> flooders;
  for (const Address proxy : addresses_of_proxies(cluster)) {
    Flood one = flood(kFalselyUrgent);
    one.datagrams_per_second = 50;
    one.targets = {proxy};
    flooders.emplace_back(cluster, one);
  }
  cluster.run_for(10s);
  ASSERT_GT(flooders.front().datagrams_received(), 0);
  KNOWN_ISSUE(keeper.worst_standing() == Standing::kHeld);
}

TEST(UrgentFlood, OfOneHostAtEveryProxyStaysWithinItsPrincipalsRate) {
  constexpr std::uint32_t kRate = 1000;
  Cluster cluster({.proxies = 8});
  const Flooder flooder(cluster, {.datagrams_per_second = 400,
                                  .targets = addresses_of_proxies(cluster),
                                  .connections = 8,
                                  .credential = add_principal(cluster, {.rate = kRate}),
                                  .kind = kFalselyUrgent});
  cluster.run_for(3s);
  const std::uint64_t before = requests_run(cluster);
  cluster.run_for(4s);
  // Half of the calls are renewals, and half are Gets, which cost 2.
  const double cost = 1.5 * (requests_run(cluster) - before);
  EXPECT_NEAR(cost / 4, kRate, kRate / 10);
}

// One host calls seven proxies, and another calls the eighth.
TEST(UrgentFlood, OfTwoHostsStaysWithinTheirPrincipalsRate) {
  constexpr std::uint32_t kRate = 1000;
  Cluster cluster({.proxies = 8});
  Flood flood{.datagrams_per_second = 400,
              .targets = addresses_of_proxies(cluster),
              .connections = 7,
              .credential = add_principal(cluster, {.rate = kRate}),
              .kind = kFalselyUrgent};
  const Flooder spread(cluster, flood);
  flood.targets = {flood.targets.back()};
  const Flooder other(cluster, flood);
  cluster.run_for(3s);
  const std::uint64_t before = requests_run(cluster);
  cluster.run_for(4s);
  const double rate = 1.5 * (requests_run(cluster) - before) / 4;
  EXPECT_NEAR(rate, kRate, kRate / 10);
}

// How much of its rate a principal gets while five of its hosts flood urgent calls, and one others.
double share_of_rate_in_a_mixed_flood(nopaxos::ClusterVersion version, std::uint64_t seed) {
  constexpr std::uint32_t kRate = 1000;
  Cluster cluster({.seed = seed, .proxies = 8, .disks_version = version});
  const std::vector<Address> proxies = addresses_of_proxies(cluster);
  const nopaxos::Credential key = add_principal(cluster, {.rate = kRate});
  std::deque<Flooder> flooders;
  for (const auto& [first, count] : {std::pair(0, 2), {0, 4}, {1, 3}, {1, 5}, {6, 1}, {0, 8}}) {
    flooders.emplace_back(
        cluster, Flood{.datagrams_per_second = 200,
                       .targets = {proxies.begin() + first, proxies.begin() + first + count},
                       .credential = key,
                       .kind = count == 8 ? kNewCalls : kFalselyUrgent});
  }
  cluster.run_for(3s);
  const std::uint64_t before = requests_run(cluster);
  cluster.run_for(4s);
  return 1.5 * (requests_run(cluster) - before) / 4 / kRate;
}

TEST(UrgentFlood, OfSeveralHostsBesideOrdinaryCallsStaysWithinTheirPrincipalsRate) {
  EXPECT_NEAR(share_of_rate_in_a_mixed_flood(nopaxos::kVersion3, 0), 1, 0.1);
}

TEST(UrgentFlood, BesideOrdinaryCallsIsNeverATenthOverTheRate) {
  for (const nopaxos::ClusterVersion version : {nopaxos::kVersion3, nopaxos::kVersion4}) {
    for (std::uint64_t seed = 0; seed < 10; ++seed) {
      // Seeds differ by under 0.015, so this leaves room for those that do not run.
      EXPECT_NEAR(share_of_rate_in_a_mixed_flood(version, seed), 1, 0.075) << seed;
    }
  }
}

// Each burst is a second's worth, which a frontend passes at once.
TEST(Bursts, AtOneProxyAfterAnotherStayWithinTheirPrincipalsRate) {
  constexpr std::uint32_t kRate = 1000;
  for (const Flood::Kind kind : {kNewCalls, kFalselyUrgent}) {
    Cluster cluster({.proxies = 4});
    const nopaxos::Credential key = add_principal(cluster, {.rate = kRate});
    const ClientHost& host = cluster.add_client();
    const auto requests_in = [&](int seconds) {
      const std::uint64_t before = requests_run(cluster);
      for (int i = 0; i < 4 * seconds; ++i, cluster.run_for(240ms)) {
        const Flooder flooder(cluster, {.datagrams_per_second = 3200,
                                        .targets = {cluster.proxies()[i % 4].address()},
                                        .credential = key,
                                        .kind = kind,
                                        .host = &host});
        cluster.run_for(10ms);
      }
      return requests_run(cluster) - before;
    };
    requests_in(3);
    EXPECT_LT(1.5 * requests_in(8) / 8, 1.1 * kRate);
  }
}

// The runner waits for its answers, and pauses until it seems to be within its rate.
TEST(Bursts, AtEveryProxyAfterAPauseStayWithinTheirPrincipalsRate) {
  constexpr std::uint32_t kRate = 1000;
  for (const Flood::Kind kind : {kNewCalls, kFalselyUrgent}) {
    Cluster cluster({.proxies = 6});
    Flood flood{.targets = addresses_of_proxies(cluster),
                .connections = 6,
                .credential = add_principal(cluster, {.rate = kRate}),
                .kind = kind,
                .host = &cluster.add_client()};
    const auto cost_of = [&](double datagrams_per_second, Duration length) {
      const std::uint64_t before = requests_run(cluster);
      flood.datagrams_per_second = datagrams_per_second;
      const Flooder flooder(cluster, flood);
      cluster.run_for(length);
      return 1.5 * (requests_run(cluster) - before);
    };
    cost_of(100, 4s);
    cluster.run_for(1500ms);
    const double burst = cost_of(3000, 200ms);
    EXPECT_GT(burst, kRate / 2);
    EXPECT_LT(burst, 2 * kRate);
  }
}

// A slow commit raises each host's urgent cap, and the flood must not be able to feed on that.
TEST(UrgentFlood, OfOneHostLeavesHoldersSafeWhileDisksAreSlow) {
  Cluster cluster({.proxies = 3});
  const Holders holders(cluster, 30);
  slow_all_disks(cluster, 80ms);
  const Flooder flooder(cluster, {.datagrams_per_second = 1500,
                                  .targets = addresses_of_proxies(cluster),
                                  .connections = 30,
                                  .kind = kFalselyUrgent});
  cluster.run_for(5s);
  EXPECT_GT(cluster.proxies()[0].stats().backlog, 0);
  EXPECT_EQ(holders.worst_standing(), Standing::kHeld);
}

TEST(UrgentFlood, OfOneHostDoesNotSlowLeaseTimeWhileDisksAreALittleSlow) {
  Cluster cluster({.proxies = 1});
  slow_all_disks(cluster, 55ms);
  const Flooder flooder(cluster, {.datagrams_per_second = 1000,
                                  .targets = addresses_of_proxies(cluster),
                                  .kind = kFalselyUrgent});
  cluster.run_for(2s);
  EXPECT_TRUE(Handover(cluster).is_done_within(1s));
}

// The group is slow enough for one host to fill it.
TEST(UrgentFlood, OfOneHostAtEveryProxyDoesNotSlowLeaseTime) {
  Cluster cluster({.settings = {.max_unanswered_slots = 12}, .proxies = 6});
  slow_all_disks(cluster, 4ms);
  const Flooder flooder(cluster, {.datagrams_per_second = 3000,
                                  .targets = addresses_of_proxies(cluster),
                                  .connections = 6,
                                  .kind = kFalselyUrgent});
  cluster.run_for(1s);
  EXPECT_TRUE(Handover(cluster).is_done_within(300ms));
}

// The windows are a sixty-fourth of the real ones, and so are these runners and holders.
struct SmallWindows : testing::Test {
  Cluster cluster{{.settings = {.flow = {.window = {64, 64}}}, .proxies = 1}};
};

TEST_F(SmallWindows, AnUrgentFloodFromTheHoldersOwnAddressLeavesItSafe) {
  slow_all_disks(cluster, 4ms);
  const Keeper keeper(cluster, 15);
  const Flooder flooder(cluster, {.datagrams_per_second = 1000,
                                  .targets = addresses_of_proxies(cluster),
                                  .connections = 600,
                                  .kind = kFalselyUrgent,
                                  .host = &keeper.host()});
  cluster.run_for(15s);
  ASSERT_GT(cluster.proxies()[0].stats().backlog, 0);
  KNOWN_ISSUE(keeper.worst_standing() == Standing::kHeld);
}

TEST_F(SmallWindows, AnUrgentFloodFromHundredsOfAddressesDelaysAHandoverOnlyByTheRivalsTime) {
  slow_all_disks(cluster, 20ms);
  const Handover handover(cluster);
  std::deque<Flooder> flooders;
  while (flooders.size() < 200) {
    flooders.emplace_back(cluster, Flood{.datagrams_per_second = 2,
                                         .targets = addresses_of_proxies(cluster),
                                         .connections = 1,
                                         .kind = kFalselyUrgent});
  }
  EXPECT_TRUE(handover.is_done_within(kLateInTrouble));
  EXPECT_GT(cluster.proxies()[0].stats().backlog, 0);
}

TEST_F(SmallWindows, SlowDisksExpireNoLeaseOfNineKeepersBehindOneAddress) {
  const Keeper keeper(cluster, 9000 / 64);
  slow_all_disks(cluster, 80ms);
  cluster.run_for(12s);
  cluster.calm();
  cluster.run_for(2s);
  EXPECT_LT(keeper.worst_standing(), Standing::kLost);
}

TEST_F(SmallWindows, SlowDisksExpireNoLeaseOfSixtyKeepersBehindOneAddress) {
  const Keeper keeper(cluster, 60'000 / 64);
  slow_all_disks(cluster, 80ms);
  cluster.run_for(12s);
  cluster.calm();
  cluster.run_for(2s);
  KNOWN_ISSUE(keeper.worst_standing() < Standing::kLost);
}

// The frontend can read 5,000 datagrams a second.
struct FloodedSocket : testing::Test {
  Flood flood(double rate) {
    return {
        .datagrams_per_second = rate, .targets = addresses_of_proxies(cluster), .credential = {99}};
  }

  Cluster cluster{{.proxies = 1, .costs = {.receive = 200us}}};
  Holders holders{cluster, 20};
  Handover handover{cluster};
};

TEST_F(FloodedSocket, DelaysNoHandoverWhileEveryHolderIsServed) {
  const Flooder flooder(cluster, flood(5500));
  EXPECT_TRUE(handover.is_done_within(1s));
  EXPECT_EQ(holders.worst_standing(), Standing::kHeld);
}

TEST_F(FloodedSocket, ExpiresNoLeaseHoweverMuchIsDropped) {
  for (const double rate : {6000, 12'000, 60'000}) {
    {
      const Flooder flooder(cluster, flood(rate));
      cluster.run_for(6s);
    }
    cluster.run_for(2s);
  }
  EXPECT_LT(holders.worst_standing(), Standing::kLost);
}

TEST_F(FloodedSocket, StrangersDelayNoHandoverHoweverMuchTheySend) {
  Flood keyless = flood(60'000);
  keyless.credential = kStranger;
  const Flooder flooder(cluster, keyless);
  EXPECT_TRUE(handover.is_done_within(100ms));
  EXPECT_EQ(holders.worst_standing(), Standing::kHeld);
}

TEST_F(FloodedSocket, DelaysAHandoverOnlyByTheRivalsTimeThoughAThirdIsDropped) {
  const Flooder flooder(cluster, flood(7500));
  EXPECT_TRUE(handover.is_done_within(kLateInTrouble));
  EXPECT_EQ(holders.worst_standing(), Standing::kHeld);
}

// Time is in doubt from 95 ms after each commit. Two calls follow the lease's end.
TEST(SlowDisks, DelayAHandoverOnlyByTheWaitsForCommits) {
  Cluster cluster;
  const Holders holders(cluster, 60);
  slow_all_disks(cluster, 150ms);
  cluster.run_for(2s);
  EXPECT_TRUE(Handover(cluster).is_done_within(2500ms));
  EXPECT_EQ(holders.worst_standing(), Standing::kHeld);
}

TEST(SlowDisks, ThatComeAndGoDelayNoHandover) {
  Cluster cluster;
  const Holders holders(cluster, 20);
  const Handover handover(cluster, 20s);
  for (int i = 0; i < 17; ++i, cluster.run_for(300ms)) {
    slow_all_disks(cluster, 90ms);
    cluster.run_for(700ms);
    slow_all_disks(cluster, 0ms);
  }
  EXPECT_TRUE(handover.is_done_within(400ms));
  EXPECT_EQ(holders.worst_standing(), Standing::kHeld);
}

TEST(SlowDisks, ExpireNoLeaseOfAClientThatHasMoreThanItCanRenew) {
  for (const Duration sync : {120ms, 220ms, 400ms}) {
    Cluster cluster;
    const Keeper keeper(cluster, 5000);
    slow_all_disks(cluster, sync);
    cluster.run_for(10s);
    cluster.calm();
    cluster.run_for(2s);
    EXPECT_LT(keeper.worst_standing(), Standing::kLost);
  }
}

// The frontend would take four times as many calls as the client sends.
TEST(SlowDisks, ExpireNoLeaseOfAClientThatFillsOnlyItsOwnWindow) {
  Cluster cluster({.settings = {.flow = {.window = {4096, 16'384}}}});
  const Keeper keeper(cluster, 5000);
  slow_all_disks(cluster, 200ms);
  cluster.run_for(12s);
  cluster.calm();
  cluster.run_for(2s);
  EXPECT_LT(keeper.worst_standing(), Standing::kLost);
}

TEST(StarvedSequencers, DelayAHandoverOnlyByTheirPauses) {
  Cluster cluster;
  const Holders holders(cluster, 20);
  const Handover handover(cluster, 20s);
  for (int i = 0; i < 55; ++i, cluster.run_for(250ms)) {
    for (SequencerHost& sequencer : cluster.sequencers()) sequencer.pause();
    cluster.run_for(60ms);
    for (SequencerHost& sequencer : cluster.sequencers()) sequencer.resume();
  }
  EXPECT_TRUE(handover.is_done_within(55 * 60ms + 100ms));
  EXPECT_EQ(holders.worst_standing(), Standing::kHeld);
}

// The replicas execute 15,000 calls a second, so a full window of ordinary calls takes 270 ms.
TEST(OverloadedReplicas, DelayNoHandover) {
  Cluster cluster(logging_reads({.proxies = 1, .costs = {.execute = 66us}}));
  const Holders holders(cluster, 20);
  const Handover handover(cluster);
  std::deque<Flooder> runners;
  while (runners.size() < 40) {
    runners.emplace_back(
        cluster, Flood{.datagrams_per_second = 40, .targets = addresses_of_proxies(cluster)});
  }
  EXPECT_TRUE(handover.is_done_within(1s));
  EXPECT_EQ(holders.worst_standing(), Standing::kHeld);
}

// Running holders' renewals are lost with the rest, and so are the waiter's calls.
TEST(FullSequencerNetworks, DelayNoHandover) {
  Cluster cluster({.proxies = 2});
  const Holders holders(cluster, 200);
  const Handover handover(cluster);
  for (const SequencerHost& sequencer : cluster.sequencers()) {
    cluster.world().network.set_budget(sequencer.address(), 3000);
  }
  for (int round = 0; round < 40; ++round) {
    for (ClientHost& client : cluster.clients()) {
      client.read(leases::Get{"printer"});
      cluster.run_for(500us);
    }
  }
  ASSERT_LT(holders.worst_standing(), Standing::kLost);
  KNOWN_ISSUE(handover.is_done_within(1s));
}

// P8 adds the outages' length, and slow lease time after each may add as much again.
TEST(BlinkingLink, DelaysAHandoverByTwiceItsOutagesAtMost) {
  Cluster cluster;
  const Holders holders(cluster, 20);
  const TrueTime began = cluster.world().now();
  const Filter down{[&](const Packet&) { return (cluster.world().now() - began) % 1s < 150ms; }};
  cluster.trap(touching(cluster.sequencer(), cluster.standby()) && !with_clients() && down);
  cluster.run_for(3s + 500ms);
  EXPECT_TRUE(Handover(cluster).is_done_within(1500ms));
  EXPECT_EQ(holders.worst_standing(), Standing::kHeld);
}

// The link is up for 3 s in every 5, and the promise counts only the time in which calls get
// through.
TEST(BlinkingLink, DelaysAHandoverOnlyByItsOutagesAndTheRivalsTime) {
  Cluster cluster;
  const Holders holders(cluster, 20);
  const TrueTime began = cluster.world().now();
  const Filter down{[&](const Packet&) { return (cluster.world().now() - began) % 1s < 400ms; }};
  cluster.trap(touching(cluster.sequencer(), cluster.standby()) && !with_clients() && down);
  cluster.run_for(3s + 700ms);
  const Handover handover(cluster);
  const bool on_time = handover.is_done_within(kLateInTrouble * 5 / 3);
  ASSERT_TRUE(handover.is_done_within(60s));
  ASSERT_LT(holders.worst_standing(), Standing::kLost);
  EXPECT_TRUE(on_time);
}

}  // namespace
}  // namespace tidelock::sim
