// A call for a gang is busy only if the service met an obstacle, and undoes no other call's work.
#include "sim/story.h"

namespace tidelock::sim {
namespace {

class GangCalls : public testing::Test {
 protected:
  static std::vector<Bytes> members(std::size_t count) {
    std::vector<Bytes> names(count);
    for (std::size_t i = 0; i < count; ++i) names[i] = fmt::format("{}{}", kMemberPrefix, i);
    return names;
  }

  // A call with a short wait is followed by `retrier`'s with a long one, and then by a rival.
  bool retry_keeps_its_offer(ClientHost& retrier) {
    ClientHost& bob = cluster.add_client();
    const std::vector<Bytes> names = members(3);
    const CallPtr obstacle = cluster.await(bob.acquire(names[0], {.ttl = 1min}));
    const CallPtr first = ada.acquire_gang(lease->holding(), names, {.wait = 1s});
    cluster.run_for(200ms);
    const CallPtr retry = retrier.acquire_gang(lease->holding(), names, {.wait = 20s});
    cluster.run_for(200ms);
    const CallPtr rival = cluster.add_client().acquire(names[0], {.ttl = 1min, .wait = 1min});
    EXPECT_TRUE(cluster.await(first)->as<leases::Busy>());
    cluster.run_for(1s);
    bob.release(obstacle->holding());
    cluster.run_until("one has the name", [&] { return retry->ended() || rival->granted(); });
    return retry->gang && !rival->granted();
  }

  Cluster cluster;
  ClientHost& ada = cluster.add_client({.retry_for = 1h});
  CallPtr lease = cluster.await(ada.acquire("job", {.ttl = 1min}));
};

TEST_F(GangCalls, OneOfUnusedNamesIsGrantedThoughItsCallerPausesAfterAnyRequest) {
  for (std::uint64_t requests = 1; requests <= 12; ++requests) {
    const std::uint64_t pauses_at = ada.calls_begun() + requests;
    const CallPtr call = ada.acquire_gang(lease->holding(), members(200), {});
    cluster.run_until("it is that far",
                      [&] { return call->ended() || ada.calls_begun() >= pauses_at; });
    ada.pause();
    cluster.run_for(leases::kGangSilence + 1s);
    ada.resume();
    ASSERT_TRUE(cluster.await(call)->gang) << requests;
    cluster.await(ada.release(lease->holding()));
    lease = cluster.await(ada.acquire("job", {.ttl = 1min}));
  }
}

TEST_F(GangCalls, OneThatMayWaitOutlastsItsTimeoutsAfterAnyRequest) {
  ClientHost& hasty = cluster.add_client({.retry_for = 100ms, .resolve_for = 100ms});
  for (std::uint64_t requests = 1; requests <= 12; ++requests) {
    const CallPtr own = cluster.await(hasty.acquire("own", {.ttl = 1min, .wait = 30s}));
    const std::uint64_t cut_at = hasty.calls_begun() + requests;
    const CallPtr call = hasty.acquire_gang(own->holding(), members(200), {.wait = 30s});
    cluster.run_until("it is that far",
                      [&] { return call->ended() || hasty.calls_begun() >= cut_at; });
    cluster.world().network.set_weather({.loss = 1});
    cluster.run_for(400ms);
    cluster.world().network.set_weather({});
    ASSERT_TRUE(cluster.await(call)->gang) << requests;
    cluster.await(hasty.release(own->holding()));
  }
}

TEST_F(GangCalls, OneWhoseClientWasEvictedLeavesItsQueuesAtTheEndOfItsWait) {
  ClientHost& bob = cluster.add_client();
  cluster.await(bob.acquire("g/0", {.ttl = 1min}));
  const CallPtr call = ada.acquire_gang(lease->holding(), members(2), {.wait = 1s});
  cluster.run_for(210ms);
  // The client hears of its eviction from another write than the gang's.
  ada.read(leases::Goodbye{lease->reply->client});
  cluster.await(ada.write(leases::Acquire{"other", {1}, {1s}}));
  cluster.await(ada.write(leases::Acquire{"other", {1}, {1s}}));
  ASSERT_NE(cluster.await(ada.acquire("more"))->reply->client, lease->reply->client);
  EXPECT_TRUE(cluster.await(call)->as<leases::Busy>());
  EXPECT_TRUE(cluster.await(bob.acquire("g/1"))->granted());
}

// Its answer says "ended", which the invariants must not take for the end of the gang.
TEST_F(GangCalls, AnotherClientsCancelLeavesAGangInTheWay) {
  using leases::GangStep;
  leases::GangPlan plan;
  ASSERT_FALSE(leases::plan_gang(members(2), plan));
  const auto step = [&](ClientHost& client, decltype(GangStep::step) next) {
    return cluster.await(client.write(GangStep{lease->holding().handle(), plan.digest, next}));
  };
  ClientHost& bob = cluster.add_client();
  step(ada, GangStep::Begin{plan.size, 1min});
  step(ada, plan.parts.front());
  EXPECT_EQ(step(bob, GangStep::Cancel{})->as<leases::GangState>()->stage,
            leases::GangStage::kEnded);
  const CallPtr other = cluster.await(bob.acquire("other"));
  EXPECT_TRUE(
      cluster.await(bob.acquire_gang(other->holding(), members(2), {}))->as<leases::Busy>());
}

TEST_F(GangCalls, TheEndOfOnesWaitLeavesTheSameClientsRetryInTheQueue) {
  EXPECT_TRUE(retry_keeps_its_offer(ada));
}

TEST_F(GangCalls, TheEndOfOnesWaitLeavesAnotherClientsRetryInTheQueue) {
  EXPECT_TRUE(retry_keeps_its_offer(cluster.add_client()));
}

TEST_F(GangCalls, APatientOneWaitsThoughItTookOverFromAnImpatientOne) {
  ClientHost& bob = cluster.add_client();
  const std::vector<Bytes> names = members(1000);
  const CallPtr obstacle = cluster.await(bob.acquire(names.back(), {.ttl = 1min}));
  const std::uint64_t before = ada.calls_begun();
  const CallPtr impatient = ada.acquire_gang(lease->holding(), names, {});
  cluster.run_until("it sends the names", [&] { return ada.calls_begun() > before + 1; });
  const CallPtr patient = ada.acquire_gang(lease->holding(), names, {.wait = 20s});
  EXPECT_TRUE(cluster.await(impatient)->as<leases::Busy>());
  cluster.run_for(1s);
  bob.release(obstacle->holding());
  EXPECT_TRUE(cluster.await(patient)->gang);
}

}  // namespace
}  // namespace tidelock::sim
