// Two copies of one disk, each with a marker of its own. See
// journal/bugs/copies-that-voted-twice.md.
#include "sim/story.h"
#include "sim/trusting.h"

namespace tidelock::sim {
namespace {

using namespace nopaxos;

void run_the_twin(ReplicaHost& replica) {
  replica.change_machine();
  replica.start();
}

void run_a_clone(ReplicaHost& replica) {
  replica.clone_machine();
  run_the_twin(replica);
}

void reboot(ReplicaHost& replica) {
  replica.cut_power();
  replica.start();
}

bool forms_a_view(Cluster& cluster) {
  const View view = cluster.world().invariants.newest_view();
  cluster.run_for(2s);
  return cluster.world().invariants.newest_view() != view;
}

void run_until_it_installs_a_view(Cluster& cluster, const ReplicaHost& replica) {
  const View before = replica.status().hard_state.last_normal;
  cluster.run_until("it installs a view",
                    [&] { return replica.status().hard_state.last_normal > before; });
}

void expect_that_the_original_does_not_outvote_its_clone(Cluster& cluster, ReplicaHost& cloned) {
  cluster.settle();
  std::vector<ReplicaHost*> others;
  for (ReplicaHost& replica : cluster.replicas()) {
    if (&replica != &cloned && &replica != &cluster.leader()) others.push_back(&replica);
  }
  if (others.size() == 3) others.push_back(&cluster.leader());

  // Only the clone and two others know of Ada. Then those two fall silent.
  Trap& ignorance = cluster.trap(touching(*others[0], *others[1]));
  const CallPtr ada = cluster.await(cluster.add_client().acquire("printer", {.ttl = 1h}));
  others[2]->pause();
  others[3]->pause();
  cluster.trap(stamp_of("printer"));
  ignorance.lift();

  run_the_twin(cloned);
  ASSERT_EQ(cloned.status().hard_state.trust, Trust::kVerified);
  EXPECT_FALSE(forms_a_view(cluster));

  cluster.heal();
  cluster.settle();
  EXPECT_TRUE(still_held(cluster, ada));
}

TEST(Copies, TheOriginalDoesNotOutvoteWhatItsCloneHelpedToCommit) {
  Cluster cluster;
  ReplicaHost& cloned = cluster.follower(1);
  run_a_clone(cloned);
  expect_that_the_original_does_not_outvote_its_clone(cluster, cloned);
}

TEST(Copies, NorDoesItIfTheCloneWasVerifiedAfterAPowerCutToAllOthers) {
  Cluster cluster;
  ReplicaHost& cloned = cluster.follower(1);
  run_a_clone(cloned);
  for (ReplicaHost& replica : cluster.replicas()) reboot(replica);
  expect_that_the_original_does_not_outvote_its_clone(cluster, cloned);
}

TEST(Copies, TheOriginalStopsVotingWhenItLearnsOfItsClone) {
  Cluster cluster;
  ReplicaHost& cloned = cluster.follower(1);
  run_a_clone(cloned);
  cluster.settle();
  run_the_twin(cloned);
  run_until_it_installs_a_view(cluster, cloned);
  EXPECT_EQ(cloned.status().hard_state.trust, Trust::kUnproven);
  cluster.settle();
}

// The two that have not heard of the clone could still form a view with the original.
TEST(Copies, ACloneIsNotVerifiedOneWitnessShort) {
  Cluster cluster;
  ReplicaHost& cloned = cluster.follower(1);
  Trap& news = cluster.trap(carrying<StartView>() && to(cluster.follower(2), cluster.follower(3)));
  run_a_clone(cloned);
  run_until_it_installs_a_view(cluster, cloned);
  cluster.run_for(40ms);
  EXPECT_EQ(cloned.status().hard_state.trust, Trust::kUnproven);

  news.lift();
  cluster.settle();
}

// Three reboot, and the two that do not are the witnesses. Returns one of them that does not lead.
ReplicaHost& reboot_three_and_keep_a_witness_waiting(Cluster& cluster) {
  const std::array rebooted{&cluster.leader(), &cluster.follower(0), &cluster.follower(1)};
  ReplicaHost& witness = cluster.follower(3);
  cluster.trap(carrying<Suspicion>() && to(witness));
  cluster.trap(carrying<StartView>() && to(witness) &&
               Filter{[&witness, run = witness.status().incarnation](const Packet&) {
                 return witness.up() && witness.status().incarnation == run;
               }});
  for (ReplicaHost* replica : rebooted) reboot(*replica);
  run_until_it_installs_a_view(cluster, *rebooted[1]);
  cluster.run_for(40ms);
  for (const ReplicaHost* replica : rebooted) {
    EXPECT_EQ(replica->status().hard_state.trust, Trust::kUnproven);
  }
  return witness;
}

// Two of the three may be clones, whose originals could form a view with the one that has not
// heard.
TEST(Copies, WithoutAVerifiedMajorityEveryVerifiedReplicaIsAWitness) {
  Cluster cluster;
  reboot_three_and_keep_a_witness_waiting(cluster);
  cluster.heal();
  cluster.settle();
}

TEST(Copies, AViewWhoseWitnessRebootsGivesWayToAnother) {
  Cluster cluster;
  const CallPtr ada = cluster.await(cluster.add_client().acquire("printer", {.ttl = 1h}));
  for (Server& sequencer : cluster.sequencers()) sequencer.crash();
  reboot(reboot_three_and_keep_a_witness_waiting(cluster));
  cluster.eventually("all are verified", [&] {
    return std::ranges::all_of(cluster.replicas(), [](auto& it) { return it.status().voting; });
  });
  cluster.heal();
  EXPECT_TRUE(still_held(cluster, ada));
}

// No view is witnessed until it has a snapshot, and the leaders give up on it again and again.
TEST(Copies, TheGroupResumesOnceAWitnessThatIsFarBehindHasCaughtUp) {
  Cluster cluster({.settings = {.snapshot_after_bytes = 16 << 10,
                                .log_tail_bytes = 0,
                                .catch_up_bytes_per_second = 50 << 10}});
  const std::array rebooted{&cluster.leader(), &cluster.follower(0), &cluster.follower(1)};
  ReplicaHost& witness = cluster.follower(3);
  witness.crash();
  ClientHost& ada = cluster.add_client();
  CallPtr last;
  for (int i = 0; i < 200; ++i) {
    const std::string name = fmt::format("job/{}", i);
    last = cluster.await(ada.acquire(name, {.ttl = 1h, .value = Bytes(200, 'v')}));
  }
  for (ReplicaHost* replica : rebooted) reboot(*replica);
  witness.start();
  cluster.run_until("it fetches", [&] { return witness.status().phase == Phase::kCatchingUp; });
  cluster.settle();
  EXPECT_TRUE(still_held(cluster, last));
}

// The two empty disks use up all that may be forgotten, so the rebooted one must count in full.
TEST(Copies, APowerCutAtAnyMomentOfAVerificationCostsNoDisk) {
  for (Duration delay = 0ms; delay < 12ms; delay += 500us) {
    Cluster cluster;
    const CallPtr ada = cluster.await(cluster.add_client().acquire("printer", {.ttl = 1h}));
    cluster.settle();
    const std::array emptied{&cluster.follower(1), &cluster.follower(2)};
    reboot(cluster.follower(0));
    run_until_counted(cluster, Event::kViewRenewed);
    cluster.run_for(delay);
    for (ReplicaHost& replica : cluster.replicas()) replica.cut_power();
    for (ReplicaHost* replica : emptied) replica->wipe();
    cluster.heal();
    ASSERT_TRUE(trust_disks_if_needed(cluster));
    EXPECT_TRUE(still_held(cluster, ada));
  }
}

// A place has one process here, so the twin is only its reports: one after each of the voter's.
TEST(Copies, ATwinThatRunsBesideAVoterCausesNoView) {
  for (const Trust trust : {Trust::kUnproven, Trust::kLost}) {
    Cluster cluster;
    cluster.run_for(1s);
    const NoFailover no_failover(cluster);
    const auto echo = [&](const Packet& packet) {
      auto report = std::get<SyncReply>(*wire::decode<Message>(*packet.bytes));
      if (report.trust != Trust::kVerified) return false;
      report.incarnation = {1};
      report.trust = trust;
      report.vote.reset();
      const auto bytes = std::make_shared<const Bytes>(wire::encode(Message(report)));
      cluster.world().timeline.after(1ms, [&cluster, bytes, packet] {
        cluster.world().network.send({packet.from, packet.to, bytes});
      });
      return false;
    };
    cluster.trap(from(cluster.follower(0)) && carrying<SyncReply>() && Filter{echo});
    cluster.run_for(2s);
  }
}

// The leader has last heard an unproven twin in that place, and so names it as the next copy.
TEST(Copies, AVoterThatItsTwinsLastReportUnverifiesIsVerifiedAgain) {
  Cluster cluster;
  ReplicaHost& leader = cluster.leader();
  ReplicaHost& voter = cluster.follower(0);
  const CallPtr ada = cluster.await(cluster.add_client().acquire("printer", {.ttl = 1h}));
  cluster.run_for(1s);
  cluster.world().invariants.excuse_history();  // They expect no such loss of trust.
  std::shared_ptr<const Bytes> twins;
  const auto in_its_stead = [&](const Packet& packet) {
    if (packet.bytes == twins) return false;
    Message message = *wire::decode<Message>(*packet.bytes);
    auto* report = std::get_if<SyncReply>(&message);
    if (report == nullptr) return true;
    report->incarnation = {1};
    report->trust = Trust::kUnproven;
    report->vote.reset();
    twins = std::make_shared<const Bytes>(wire::encode(message));
    cluster.world().timeline.after(1us, [&cluster, bytes = twins, packet] {
      cluster.world().network.send({packet.from, packet.to, bytes});
    });
    return true;
  };
  Trap& unheard = cluster.trap(from(voter) && to(leader) && Filter{in_its_stead});
  cluster.run_until("it is unproven",
                    [&] { return voter.status().hard_state.trust == Trust::kUnproven; });

  unheard.lift();
  cluster.run_until("it votes again", [&] { return voter.status().voting; });
  EXPECT_TRUE(still_held(cluster, ada));
}

}  // namespace
}  // namespace tidelock::sim
