// An idle group slows down, and is none the worse for it when a client comes.
#include "sim/story.h"

namespace tidelock::sim {
namespace {

using namespace nopaxos;

struct Dozing : testing::Test {
  Dozing() { cluster.run_for(2s); }

  // How many packets of a kind are sent in the coming `time`.
  std::size_t count_for(Duration time, const Filter& kind) {
    std::size_t count = 0;
    Trap& counter = cluster.trap(kind && Filter{[&](const Packet&) { return ++count == 0; }});
    cluster.run_for(time);
    counter.lift();
    return count;
  }

  Cluster cluster;
};

TEST_F(Dozing, AnIdleGroupSaysLessUntilARequestComes) {
  const Filter routine = carrying<Sync>() || carrying<Heartbeat>() || carrying<SessionRequest>();
  const std::size_t dozing = count_for(3 * Settings().doze_after, routine);
  cluster.await(cluster.add_client().read(leases::Get{"printer"}));

  EXPECT_GT(count_for(Settings().doze_after, routine), dozing);
}

TEST_F(Dozing, NobodyIsSuspectedForFallingAsleepOrForWaking) {
  const View view = cluster.leader().status().standing.promised;
  const Trap& suspicion = cluster.trap(carrying<Suspicion>());
  ClientHost& client = cluster.add_client();
  for (Duration pause = 90ms; pause < 400ms; pause += 7ms) {
    cluster.await(client.read(leases::Get{"printer"}));
    cluster.run_for(pause);
  }
  EXPECT_FALSE(suspicion.sprung());
  EXPECT_EQ(cluster.leader().status().standing.promised, view);
}

TEST_F(Dozing, LeaseTimeKeepsItsPace) {
  const CallPtr ada = cluster.await(cluster.add_client().acquire("printer", {.ttl = 10s}));
  ClientHost& bob = cluster.add_client();
  cluster.run_for(10s);
  EXPECT_TRUE(cluster.await(bob.acquire("printer"))->granted());
}

TEST_F(Dozing, ARequestBringsBackTheUsualTimeout) {
  const ReplicaHost& leader = cluster.leader();
  ClientHost& client = cluster.add_client();
  cluster.run_for(2s);
  cluster.trap(touching(leader));
  const CallPtr call = client.read(leases::Get{"printer"});

  cluster.run_for(2 * Settings().failure_timeout);
  EXPECT_NE(&cluster.leader(), &leader);
}

TEST_F(Dozing, AFailedSequencerIsStillReplaced) {
  SequencerHost& failed = cluster.sequencer();
  cluster.trap(touching(failed));
  cluster.run_for(2 * kDozeFactor * Settings().failure_timeout);
  EXPECT_NE(&cluster.sequencer(), &failed);
}

TEST_F(Dozing, AReplicaThatRestartsWakesTheGroup) {
  ReplicaHost& follower = cluster.follower(0);
  cluster.trap(to(follower) && carrying<Sync>());
  follower.crash();
  follower.start();
  cluster.run_for(200ms);
  EXPECT_FALSE(cluster.sequencer().status().dozing);
}

}  // namespace
}  // namespace tidelock::sim
