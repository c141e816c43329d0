// An offer must not depend on how many others wait.
#include "sim/holders.h"

namespace tidelock::sim {
namespace {

constexpr client::Settings kPatient{.retry_for = 1h};

std::vector<CallPtr> hold_all(Cluster& cluster, ClientHost& holder, std::string_view prefix,
                              int count) {
  std::vector<CallPtr> calls;
  for (int i = 0; i < count; ++i)
    calls.push_back(holder.acquire(fmt::format("{}{}", prefix, i), {.ttl = 1h}));
  cluster.run_until("all are held", [&] { return calls.back()->granted(); });
  return calls;
}

// The crowd makes every waiter pause for 1 s, and the notices die with the sequencer's frontend.
std::ptrdiff_t waiters_passed_in_a_failover(nopaxos::ClusterVersion version) {
  Cluster cluster({.disks_version = version});
  ClientHost& holder = cluster.add_client(kPatient);
  hold_all(cluster, holder, "crowd/", 10'000);
  ClientHost& crowd = cluster.add_client(kPatient);
  for (int i = 0; i < 10'000; ++i) crowd.acquire(fmt::format("crowd/{}", i), {.wait = 1h});
  cluster.run_for(2s);
  const std::vector<CallPtr> held = hold_all(cluster, holder, "job/", 20);
  std::vector<CallPtr> waits;
  for (int i = 0; i < 20; ++i, cluster.run_for(50ms)) {
    waits.push_back(
        cluster.add_client(kPatient).acquire(fmt::format("job/{}", i), {.ttl = 1h, .wait = 1h}));
  }
  cluster.run_for(2s);
  ClientHost& rival = cluster.add_client(kPatient);
  cluster.sequencer().crash();
  for (const CallPtr& call : held) cluster.await(holder.release(call->holding()));
  for (int round = 0; round < 60; ++round, cluster.run_for(25ms)) {
    for (int i = 0; i < 20; ++i) rival.acquire(fmt::format("job/{}", i), {.ttl = 1h});
  }
  return 20 - std::ranges::count_if(waits, &Call::granted);
}

TEST(CrowdedOffers, NoCallerPassesAWaiterWhoseFrontendHasJustDied) {
  ASSERT_GT(waiters_passed_in_a_failover(nopaxos::kVersion3), 0);
  EXPECT_EQ(waiters_passed_in_a_failover(nopaxos::kVersion4), 0);
}

// A thousand waiting gangs pause for 100 ms between their Confirms.
int gangs_granted_late(nopaxos::ClusterVersion version) {
  Cluster cluster({.disks_version = version});
  ClientHost& holder = cluster.add_client(kPatient);
  const Bytes prefix = fmt::format("{}m", kMemberPrefix);
  const std::vector<CallPtr> held = hold_all(cluster, holder, prefix, 1000);
  std::vector<CallPtr> gangs;
  for (int i = 0; i < 1000; ++i) {
    ClientHost& scheduler = i % 50 == 0 ? cluster.add_client(kPatient) : cluster.clients().back();
    const CallPtr job = cluster.await(scheduler.acquire(fmt::format("job/{}", i), {.ttl = 1h}));
    gangs.push_back(
        scheduler.acquire_gang(job->holding(), {fmt::format("{}{}", prefix, i)}, {.wait = 1h}));
  }
  int late = 0;
  for (int i = 0; i < 1000; i += 50) {
    EXPECT_FALSE(gangs[i]->ended());
    cluster.await(holder.release(held[i]->holding()));
    cluster.run_for(25ms);
    late += gangs[i]->gang ? 0 : 1;
  }
  return late;
}

TEST(CrowdedOffers, AGangIsToldOfAReleaseBeforeItsNextPoll) {
  ASSERT_GT(gangs_granted_late(nopaxos::kVersion3), 0);
  EXPECT_EQ(gangs_granted_late(nopaxos::kVersion4), 0);
}

}  // namespace
}  // namespace tidelock::sim
