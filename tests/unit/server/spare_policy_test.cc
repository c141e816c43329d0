#include "admin/members/spare_policy.h"

#include <gtest/gtest.h>

#include "admin/members/spare.h"
#include "config/members.h"

namespace tidelock::server {
namespace {

// Replica 0 leads. The replicas' zones are a, a, b, b and c.
class SpareWatching : public testing::Test {
 protected:
  SpareWatching() {
    for (std::size_t index = 0; index < 5; ++index) config.replicas[index].zone = "aabbc"[index];
    status.replicas.assign(5, ReplicaReport{.status = {.voting = true}});
    status.replicas[0]->status.phase = nopaxos::ReplicaStatus::Phase::kLeading;
    status.sequencers = {SequencerReport{.status = {.active = true}}};
  }

  void run_spare_in(const char* zone) { policy.emplace(config::Spare{{.zone = zone}, 10s}); }

  std::optional<std::uint8_t> choice_after(Duration time) {
    std::optional choice = policy->observe(status, config, now);
    for (const Instant end = now + time; now < end;)
      choice = policy->observe(status, config, now += 1s);
    return choice;
  }

  void add_a_sixth(bool votes) {
    config.members_version = {1};
    config.replicas.push_back({net::HostPort::parse("127.0.0.1:7500")});
    status.replicas.emplace_back(votes ? status.replicas[1] : std::nullopt);
    status.listed = config::list_members(config).group;
    status.listed.voters[5] = votes;
    status.listed.learners[5] = !votes;
  }

  config::Config config = config::on_one_machine("/x", net::Address::resolve("127.0.0.1:7400"));
  ClusterStatus status;
  std::optional<SparePolicy> policy;
  Instant now{1h};
};

TEST_F(SpareWatching, ReplacesAReplicaOfItsZoneThatNobodyHasHeardForTheSetTime) {
  run_spare_in("b");
  status.replicas[2].reset();
  EXPECT_FALSE(choice_after(9s));
  status.replicas[4]->hears[2] = {7};
  EXPECT_FALSE(choice_after(1min));
  status.replicas[4]->hears[2] = {};
  EXPECT_FALSE(choice_after(9s));
  EXPECT_EQ(choice_after(1s), 2);
}

TEST_F(SpareWatching, DoesNotTakeAStrangerForTheReplica) {
  run_spare_in("b");
  status.replicas[2].reset();
  status.replicas[4]->hears[2] = {7};
  status.replicas[4]->peers.strangers = 1U << 3;
  EXPECT_FALSE(choice_after(1min));
  status.replicas[4]->peers.strangers = 1U << 2;
  EXPECT_EQ(choice_after(10s), 2);
}

TEST_F(SpareWatching, CountsNeitherAnOutageNorItsOwnPause) {
  run_spare_in("b");
  status.replicas[2].reset();
  status.sequencers[0]->status.stalled = true;
  EXPECT_FALSE(choice_after(1min));
  status.sequencers[0]->status.stalled = false;
  EXPECT_FALSE(choice_after(1s));
  now += 1h;
  EXPECT_FALSE(choice_after(1s));
}

TEST_F(SpareWatching, CrossesZonesLaterAndOnlyIntoASmallerOne) {
  status.replicas[2].reset();
  run_spare_in("a");
  EXPECT_FALSE(choice_after(1min));
  run_spare_in("c");
  EXPECT_FALSE(choice_after(19s));
  EXPECT_EQ(choice_after(1s), 2);
}

TEST_F(SpareWatching, WaitsWhileAnotherReplacementIsHalfDone) {
  run_spare_in("b");
  add_a_sixth(/*votes=*/true);
  status.replicas[2].reset();
  ASSERT_TRUE(status.serving_as_reported());
  EXPECT_FALSE(choice_after(1min));
}

TEST_F(SpareWatching, RemovesADeadLearnerOnlyIfThatIsASpare) {
  run_spare_in("b");
  add_a_sixth(/*votes=*/false);
  status.replicas[2].reset();
  EXPECT_FALSE(choice_after(1min));
  config.spares.push_back({config.replicas[5]});
  EXPECT_EQ(choice_after(1s), 5);
}

TEST_F(SpareWatching, RemovesASpareThatDiedJustAfterItsPromotion) {
  run_spare_in("b");
  add_a_sixth(/*votes=*/true);
  config.replicas[5].id = {1};
  for (const int dead : {2, 5}) status.replicas[dead].reset();
  EXPECT_FALSE(choice_after(1min)) << "an operator added it";
  config.spares.push_back({config.replicas[5]});
  EXPECT_EQ(choice_after(1s), 5);
}

TEST_F(SpareWatching, TakesNoMembersFromADamagedFile) {
  add_a_sixth(/*votes=*/true);
  const nopaxos::MemberList members = config::list_members(config);
  const Bytes file = encode_joined(members);
  ASSERT_EQ(decode_joined(file), members);
  for (std::size_t at = 0; at < file.size(); ++at) {
    Bytes damaged = file;
    damaged[at] ^= 1;
    EXPECT_EQ(decode_joined(damaged), nopaxos::MemberList{}) << at;
    EXPECT_EQ(decode_joined(file.substr(0, at)), nopaxos::MemberList{}) << at;
  }
}

}  // namespace
}  // namespace tidelock::server
