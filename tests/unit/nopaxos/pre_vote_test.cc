#include "nopaxos/views/pre_vote.h"

#include <gtest/gtest.h>

namespace tidelock::nopaxos {
namespace {

// After a power cut, as the empty replica 0 of five hears it. The word for place 4 decides.
class PreVotes : public testing::Test, Network {
 protected:
  PreVotes() {
    for (const ReplicaIndex peer : {1, 2, 3}) {
      pre_vote.record(peer, {.incarnation = {peer}, .trust = Trust::kUnproven});
    }
  }
  bool is_quorum_after(Incarnation process, Trust trust) {
    pre_vote.record(4, {.incarnation = process, .trust = trust});
    return pre_vote.has_heard_a_quorum({.trust = Trust::kLost});
  }

  Context context{.network = *this, .now_counting_suspend = [] { return Instant(); }};
  PreVote pre_vote{context};

 private:
  void send(Node, const Message&) override {}
  void multicast(const Message&) override {}
};

TEST_F(PreVotes, ARestartedReplicaCountsAsWhatItIsNow) {
  EXPECT_TRUE(is_quorum_after({4}, Trust::kUnproven));
  EXPECT_FALSE(is_quorum_after({5}, Trust::kLost));
  EXPECT_FALSE(is_quorum_after({5}, Trust::kLost));
}

TEST_F(PreVotes, AReplacedMachineDoesNotDrownOutItsSuccessor) {
  EXPECT_FALSE(is_quorum_after({5}, Trust::kLost));
  EXPECT_TRUE(is_quorum_after({4}, Trust::kUnproven));
  EXPECT_TRUE(is_quorum_after({5}, Trust::kLost));
  EXPECT_FALSE(is_quorum_after({6}, Trust::kLost)) << "the successor has been emptied";
  EXPECT_FALSE(is_quorum_after({5}, Trust::kLost));
}

}  // namespace
}  // namespace tidelock::nopaxos
