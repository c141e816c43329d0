// Standbys that share the clients of a busy sequencer, and how stamps suit the distance.
#include <ranges>

#include "sim/story.h"

namespace tidelock::sim {
namespace {

using namespace nopaxos;

constexpr int kCrowd = 24;

Plan with_hosts(std::uint8_t hosts) {
  Plan plan;
  plan.sequencers = plan.settings.sequencer_hosts = hosts;
  plan.settings.deputies_above = 10 * kCrowd / 2;  // Half the crowd, calling within 100 ms.
  return plan;
}

void gather_crowd(Cluster& cluster) {
  for (int i = 0; i < kCrowd; ++i) cluster.add_client();
}

// Everyone calls once. Returns how many of the calls went through a deputy.
std::uint64_t all_call(Cluster& cluster) {
  const std::uint64_t before = cluster.count(Event::kRequestForwarded);
  std::vector<CallPtr> calls;
  for (ClientHost& client : cluster.clients()) calls.push_back(client.read(leases::Get{"printer"}));
  for (const CallPtr& call : calls) EXPECT_TRUE(cluster.await(call)->as<leases::Lease>());
  cluster.run_for(20ms);
  return cluster.count(Event::kRequestForwarded) - before;
}

void keep_busy(Cluster& cluster, Duration duration) {
  const auto until = cluster.world().now() + duration;
  while (cluster.world().now() < until) all_call(cluster);
}

TEST(Deputies, ABusySequencerSharesItsClientsAndTakesThemBackWhenItIsQuiet) {
  Cluster cluster(with_hosts(2));
  gather_crowd(cluster);
  keep_busy(cluster, 3s);
  const std::uint64_t sent_away = cluster.count(Event::kSentToDeputy);
  const std::uint64_t forwarded = all_call(cluster);
  EXPECT_GT(forwarded, kCrowd / 4);
  EXPECT_LT(forwarded, kCrowd);
  keep_busy(cluster, 2s);
  EXPECT_EQ(cluster.count(Event::kSentToDeputy), sent_away);  // They have all settled.

  cluster.run_for(32s);
  EXPECT_EQ(all_call(cluster), 0);
}

TEST(Deputies, NoneAreAppointedOnOneMachine) {
  Plan plan = with_hosts(2);
  plan.settings.sequencer_hosts = 1;
  Cluster cluster(plan);
  gather_crowd(cluster);
  keep_busy(cluster, 1s);
  EXPECT_EQ(cluster.count(Event::kRequestForwarded), 0);
}

TEST(Deputies, ClientsThatCannotReachTheirsAreServedAllTheSame) {
  Cluster cluster(with_hosts(2));
  gather_crowd(cluster);
  cluster.trap(to(cluster.standby()) && Filter{std::not_fn(&Packet::between_servers)});
  keep_busy(cluster, 3s);
  EXPECT_GT(cluster.count(Event::kSentToDeputy), 0);
  EXPECT_EQ(cluster.count(Event::kRequestForwarded), 0);
}

TEST(Deputies, TheOthersTakeTheShareOfOneThatFreezesAndOfASequencerThatDies) {
  Cluster cluster(with_hosts(4));
  gather_crowd(cluster);
  keep_busy(cluster, 3s);

  cluster.standby().pause();
  keep_busy(cluster, 3s);
  EXPECT_GT(all_call(cluster), kCrowd / 2);

  cluster.sequencer().crash();
  keep_busy(cluster, 3s);
  EXPECT_GT(all_call(cluster), kCrowd / 4);
}

TEST(Deputies, EveryWaiterHearsOfItsTurn) {
  Cluster cluster(with_hosts(3));
  gather_crowd(cluster);
  keep_busy(cluster, 3s);
  ClientHost& holder = cluster.clients().front();
  for (ClientHost& waiter : cluster.clients() | std::views::drop(1)) {
    const CallPtr held = cluster.await(holder.acquire("printer"));
    const CallPtr awaited = waiter.acquire("printer", {.wait = 10s});
    cluster.run_for(20ms);
    holder.release(held->holding());
    cluster.run_for(20ms);
    ASSERT_TRUE(awaited->granted());
    cluster.await(waiter.release(awaited->holding()));
  }
}

// Counts the stamps for one call every 50 us.
std::uint64_t slots_for_a_stream(Duration delay) {
  Plan plan;
  plan.weather.delay = delay;
  Cluster cluster(plan);
  ClientHost& client = cluster.add_client();
  const auto stream = [&](int calls) {
    for (int i = 0; i < calls; ++i, cluster.run_for(50us)) client.read(leases::Get{"printer"});
  };
  stream(20'000);
  const Slot before = cluster.sequencer().status().stamped;
  stream(1000);
  return lead(cluster.sequencer().status().stamped, before);
}

TEST(Linger, StampsAreFullerWhereTheReplicasAreFarAway) {
  EXPECT_LT(4 * slots_for_a_stream(1500us), slots_for_a_stream(20us));
}

}  // namespace
}  // namespace tidelock::sim
