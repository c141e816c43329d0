// P8, with the real client: dead waiters are skipped, and live ones keep their places.
#include "sim/story.h"

namespace tidelock::sim {
namespace {

struct Waiters : testing::Test {
  // Ada holds the printer. Bob is first in the wait queue, and Cat second.
  void queue_up() {
    held = cluster.await(ada.acquire("printer", {.ttl = 1h}));
    bobs = bob.acquire("printer", {.ttl = 1h, .wait = 1h});
    cluster.run_for(50ms);
    cats = cat.acquire("printer", {.ttl = 1s, .wait = 1h});
    cluster.run_for(50ms);
  }
  void expect_bob_to_be_next() {
    ada.release(held->holding());
    EXPECT_TRUE(cluster.await(bobs)->granted());
    EXPECT_FALSE(cats->reply);
  }

  Cluster cluster;
  ClientHost& ada = cluster.add_client();
  ClientHost& bob = cluster.add_client();
  ClientHost& cat = cluster.add_client();
  CallPtr held;
  CallPtr bobs;
  CallPtr cats;
};

TEST_F(Waiters, TheFirstLiveOneHoldsWithinFourSecondsBehindAHundredDeadOnes) {
  cluster.await(ada.acquire("printer", {.ttl = 200ms}));
  std::vector<ClientHost*> doomed(100);
  for (ClientHost*& client : doomed) {
    (client = &cluster.add_client())->acquire("printer", {.wait = 1h});
  }
  cluster.run_for(100ms);
  for (ClientHost* client : doomed) client->pause();
  bobs = bob.acquire("printer", {.ttl = 1h, .wait = 1h});
  cluster.run_for(400ms);
  EXPECT_FALSE(bobs->reply) << "the dead are ahead";
  cluster.run_for(3700ms);
  EXPECT_TRUE(bobs->granted());
}

TEST_F(Waiters, WithNoDeadOneAheadTheFirstHoldsWithinATenthOfASecondOfTheDeadline) {
  cluster.await(ada.acquire("printer", {.ttl = 5s}));
  bobs = bob.acquire("printer", {.wait = 1h});
  cluster.run_for(5100ms);
  EXPECT_TRUE(bobs->granted());
}

TEST_F(Waiters, KeepTheirPlacesThroughALongOutage) {
  queue_up();
  for (ReplicaHost& replica : cluster.replicas()) replica.pause();
  cluster.run_for(40s);
  for (ReplicaHost& replica : cluster.replicas()) replica.resume();
  cluster.run_for(2s);
  expect_bob_to_be_next();
}

// To the service, this is also what heavy loss or a long queue in front of it looks like.
TEST_F(Waiters, KeepTheirPlacesThoughNoPollGetsThroughForTenSeconds) {
  queue_up();
  Trap& polls = cluster.trap(from(bob));
  cluster.run_for(10s);
  polls.lift();
  cluster.run_for(2s);
  expect_bob_to_be_next();
}

// A missed offer ends the waiter's activity early, so its place has the least time to spare.
TEST(WaiterWithAShortOffer, KeepsItsPlaceThoughNothingGetsThroughForThirtySeconds) {
  Cluster cluster({.limits = {.confirm_within = 10ms}});
  ClientHost& ada = cluster.add_client();
  ClientHost& bob = cluster.add_client({.retry_for = 1h});
  ClientHost& cat = cluster.add_client();
  const CallPtr held = cluster.await(ada.acquire("printer"));
  const CallPtr bobs = bob.acquire("printer", {.wait = 1h});
  cluster.run_for(50ms);
  const CallPtr cats = cat.acquire("printer", {.ttl = 1min, .wait = 1h});
  cluster.run_for(50ms);
  const CallPtr dans = cluster.add_client().acquire("printer", {.wait = 1h});
  cluster.run_for(50ms);

  Trap& requests = cluster.trap(from(bob));
  ada.release(held->holding());
  cluster.run_for(30s);
  requests.lift();
  cluster.run_for(2s);
  ASSERT_TRUE(cats->granted());
  cat.release(cats->holding());
  cluster.run_for(1s);
  EXPECT_TRUE(bobs->granted());
  EXPECT_FALSE(dans->reply);
}

TEST_F(Waiters, OneThatMissesItsOfferHasTheNext) {
  queue_up();
  const CallPtr dans = cluster.add_client().acquire("printer", {.wait = 1h});
  bob.pause();
  ada.release(held->holding());
  ASSERT_TRUE(cluster.await(cats)->granted());
  bob.resume();
  EXPECT_TRUE(cluster.await(bobs)->granted());
  EXPECT_FALSE(dans->reply);
}

}  // namespace
}  // namespace tidelock::sim
