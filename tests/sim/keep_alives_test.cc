// P7 and P8 for clients that use keep-alives. contention_test.cc has plain renewals.
#include "sim/flooder.h"
#include "sim/holders.h"

namespace tidelock::sim {
namespace {

using client::Standing;

// The rate is the connection's, and then the principal's.
TEST(KeepAlives, AreNotHeldBackByTheirClientsBacklogOverATinyRate) {
  for (const auto [rate, leases, length] : {std::array{30, 20, 1}, {150, 100, 200}}) {
    const auto units = static_cast<std::uint32_t>(rate);
    for (const leases::Quota quota : {leases::Quota{.connection_rate = units}, {.rate = units}}) {
      Cluster cluster;
      const Keeper keeper(cluster, leases, add_principal(cluster, quota), Keeper::kKeepAlives);
      for (int i = 0; i < 256; ++i) {
        keeper.host().acquire(fmt::format("free/{:0{}}", i, length),
                              {.ttl = 1min, .value = Bytes(length, 'v')});
      }
      cluster.run_for(18s);
      EXPECT_EQ(keeper.worst_standing(), Standing::kHeld) << rate;
    }
  }
}

// Otherwise a restart would have minutes of them to replay.
TEST(KeepAlives, MakeASnapshotDueByTheLeasesThatTheyRenewAndNotByTheirBytes) {
  const auto snapshots_with = [](int leases) {
    Cluster cluster({.settings = {.tick_interval = 100ms, .snapshot_after_bytes = 256 << 10}});
    const Keeper keeper(cluster, leases, add_principal(cluster, {}), Keeper::kKeepAlives);
    cluster.run_for(3s);
    const std::uint64_t before = cluster.count(Event::kSnapshotTaken);
    cluster.run_for(10s);
    return cluster.count(Event::kSnapshotTaken) - before;
  };
  EXPECT_GT(snapshots_with(8000), 2 * snapshots_with(1));
}

// A renewal by handle is urgent.
TEST(KeepAlives, OvertakeTheirClientsUrgentCallsOverARate) {
  for (const leases::Quota quota : {leases::Quota{.connection_rate = 30}, {.rate = 30}}) {
    Cluster cluster;
    const Keeper keeper(cluster, 20, add_principal(cluster, quota), Keeper::kKeepAlives);
    for (std::uint64_t i = 1; i <= 1000; ++i) keeper.host().write(leases::Renew{{{i}}});
    cluster.run_for(12s);
    EXPECT_EQ(keeper.worst_standing(), Standing::kHeld);
  }
}

TEST(KeepAlives, FitTheShareOfARateThatUrgentFloodsFromManyAddressesLeave) {
  Cluster cluster({.proxies = 8});
  const nopaxos::Credential key = add_principal(cluster, {.rate = 1000});
  const Keeper keeper(cluster, 850, key, Keeper::kKeepAlives);
  std::deque<Flooder> flooders;
  for (const Address proxy : addresses_of_proxies(cluster)) {
    flooders.emplace_back(cluster, Flood{.datagrams_per_second = 50,
                                         .targets = {proxy},
                                         .connections = 8,
                                         .credential = key,
                                         .kind = Flood::Kind::kFalselyUrgent});
  }
  cluster.run_for(10s);
  ASSERT_GT(flooders.front().datagrams_received(), 0);
  EXPECT_EQ(keeper.worst_standing(), Standing::kHeld);
}

// The seat was filled with the old secret, but its identity has shown the new one.
TEST(KeepAlives, ALateOneRevivesNoValidityOfAClientThatAdoptedItsOwnLease) {
  Cluster cluster;
  ClientHost& ada = cluster.add_client();
  const CallPtr old = cluster.await(ada.acquire("printer", {.ttl = 3s, .auto_renew = true}));
  cluster.run_for(2s);
  Trap& keep_alive = cluster.trap(from(ada));
  run_until_sprung(cluster, keep_alive);
  ada.hand_off(old->holding());
  const CallPtr adoption = ada.adopt(old->holding().handle(), {});
  keep_alive.lift();  // Its next copy shares their datagram, and is executed after them.
  ASSERT_TRUE(cluster.await(adoption)->granted());
  EXPECT_EQ(adoption->holding().handle().token, old->holding().handle().token);
  EXPECT_FALSE(ada.is_valid(*old));

  cluster.run_for(3100ms);
  EXPECT_TRUE(cluster.await(cluster.add_client().acquire("printer"))->granted());
}

TEST(KeepAlives, ExpireNoLeaseHoweverSlowTheDisksAre) {
  for (const Duration sync : {120ms, 400ms, 1200ms}) {
    Cluster cluster;
    const Keeper keeper(cluster, 2000, kDefaultCredential, Keeper::kKeepAlives);
    for (ReplicaHost& replica : cluster.replicas()) replica.slow_disk(sync);
    cluster.run_for(10s);
    cluster.calm();
    cluster.run_for(3s);
    EXPECT_LT(keeper.worst_standing(), sync < 200ms ? Standing::kInDoubt : Standing::kLost);
  }
}

TEST(KeepAlives, GoOnThroughFailoversAndARestartOfAllReplicas) {
  Cluster cluster;
  const Keeper keeper(cluster, 1000, kDefaultCredential, Keeper::kKeepAlives);
  const std::uint64_t calls = keeper.host().calls_begun();
  cluster.leader().crash();
  cluster.run_for(2s);
  cluster.sequencer().crash();
  cluster.run_for(2s);
  for (ReplicaHost& replica : cluster.replicas()) replica.crash();
  cluster.run_for(500ms);
  cluster.heal();
  cluster.run_for(5500ms);
  EXPECT_EQ(keeper.worst_standing(), Standing::kHeld);
  EXPECT_LE(keeper.host().calls_begun() - calls, 4 * 12);
}

// The outages come at different times of the leases' period of 1.6 s.
TEST(KeepAlives, KeepAHundredThousandLeasesOfOneClientThroughOutagesOfASecond) {
  Cluster cluster({.settings = {.group = {3}}, .weather = {.delay = 500us, .loss = 0.01}});
  ClientHost& holder = cluster.add_client();
  std::vector<CallPtr> calls;
  while (calls.size() < 100'000) {
    calls.push_back(holder.acquire(std::to_string(calls.size()), {.ttl = 5s, .auto_renew = true}));
    if (calls.size() % 10'000 == 0) cluster.await(calls.back());
  }
  cluster.run_for(100ms);
  for (ReplicaHost& replica : cluster.replicas()) replica.pause();
  cluster.run_for(1s);
  cluster.calm();
  cluster.run_for(1400ms);
  for (SequencerHost& sequencer : cluster.sequencers()) sequencer.crash();
  cluster.run_for(1s);
  cluster.heal();
  cluster.run_for(3s);
  EXPECT_TRUE(std::ranges::all_of(calls, [&](const CallPtr& call) {
    return holder.is_valid(*call) && call->worst_standing == Standing::kHeld;
  }));
}

TEST(KeepAlives, OfThousandsOfWaitsDelayNoHandover) {
  Cluster cluster;
  ClientHost& holder = cluster.add_client({.retry_for = 1h});
  ClientHost& waiter = cluster.add_client({.retry_for = 1h});
  for (int i = 0; i < 3000; ++i) holder.acquire(fmt::format("busy/{}", i), {.ttl = 1min});
  cluster.run_for(500ms);
  for (int i = 0; i < 3000; ++i) waiter.acquire(fmt::format("busy/{}", i), {.wait = 1h});
  cluster.run_for(1s);
  const std::uint64_t calls = waiter.calls_begun();
  EXPECT_TRUE(Handover(cluster).is_done_within(20ms));
  EXPECT_LE(waiter.calls_begun() - calls, 12 * 11);
}

}  // namespace
}  // namespace tidelock::sim
