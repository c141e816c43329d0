// A zone with the standby returns from a partition, but not all of its links at once.
#include "sim/story.h"

namespace tidelock::sim {
namespace {

bool keeps_the_sequencer(Duration stagger) {
  Cluster cluster({.proxies = 6});
  cluster.run_for(1s);
  const SequencerHost& standby = cluster.standby();
  const auto& proxies = cluster.proxies();
  const Filter leaves =
      from(standby, cluster.follower(0), cluster.follower(1), proxies[0], proxies[1]);
  const Filter enters =
      to(standby, cluster.follower(0), cluster.follower(1), proxies[0], proxies[1]);
  const Filter crosses = (leaves && !enters) || (enters && !leaves);
  const Filter replicas = touching(cluster.leader(), cluster.follower(2), cluster.follower(3));
  const std::uint64_t sessions = cluster.count(Event::kSessionOpened);
  Trap& first = cluster.trap(crosses && replicas);
  cluster.trap(crosses && (!replicas || (to(standby) && larger_than(1000))));
  cluster.run_for(1500ms);
  EXPECT_EQ(cluster.count(Event::kSessionOpened), sessions);
  first.lift();
  cluster.run_for(stagger);
  cluster.calm();
  cluster.run_for(1s);
  return cluster.count(Event::kSessionOpened) == sessions;
}

TEST(ReturningZone, ReplacesNoSequencerThoughTheStandbysFirstProbesAreLost) {
  EXPECT_TRUE(keeps_the_sequencer(0s));
  EXPECT_TRUE(keeps_the_sequencer(50ms));
}

}  // namespace
}  // namespace tidelock::sim
