#include "nopaxos/health/watchdog.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <set>

namespace tidelock::nopaxos {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// One controller's two sequencers. At first sequencer 0 stamps session 1.
class Watching : public testing::Test, public Watchdog::Actions {
 protected:
  void SetUp() override { run(2); }

  void run(unsigned rounds) {
    for (; rounds > 0; --rounds) {
      watchdog.begin_round();
      for (const Node node : std::exchange(probed, {})) {
        if (node.role == Role::kReplica) {
          if (replicas_answer) watchdog.heard_replica();
        } else if (!silent.contains(node.index)) {
          watchdog.heard(node.index, {.active = node.index == session.sequencer_index,
                                      .session = session,
                                      .reaches = reaches});
        }
      }
    }
  }

  void probe(Node node) override { probed.push_back(node); }
  void order_take_over(std::uint8_t standby, SessionNumber replaces, Reason reason) override {
    deeds.push_back(
        fmt::format("{} replaces session {}: {}", standby, replaces.value, name(reason)));
  }
  void kill(std::uint8_t sequencer) override { deeds.push_back(fmt::format("kill {}", sequencer)); }

  Watchdog watchdog{Group{}, 2, std::array<std::uint8_t, 2>{0, 1}, *this};
  Session session{.number = {1}, .sequencer_index = 0};
  std::set<std::uint8_t> silent;
  ReplicaSet reaches{true, true, true};
  bool replicas_answer = true;
  std::vector<Node> probed;
  std::vector<std::string> deeds;
};

TEST_F(Watching, AnExitBringsInTheStandbyAtOnceAndTheOrderIsRepeatedUntilItWorks) {
  silent = {0};
  watchdog.exited(0);
  EXPECT_THAT(deeds, ElementsAre("1 replaces session 1: sequencer_exited"));
  run(1);
  EXPECT_EQ(deeds.size(), 2);

  session = {.number = {2}, .sequencer_index = 1};
  silent = {};
  run(1);
  deeds.clear();
  run(1000);
  EXPECT_THAT(deeds, IsEmpty());
}

TEST_F(Watching, AStandbyThatReachesNoMajorityIsNotBroughtIn) {
  reaches = {true, true};
  run(1);
  silent = {0};
  watchdog.exited(0);
  EXPECT_THAT(deeds, IsEmpty());
}

TEST_F(Watching, AStandbysExitDeposesNobody) {
  watchdog.exited(1);
  run(1000);
  EXPECT_THAT(deeds, IsEmpty());
}

TEST_F(Watching, ASilentSequencerIsReplacedFirstAndKilledLater) {
  silent = {0};
  run(Watchdog::kRoundsBeforeReplacing);
  EXPECT_THAT(deeds, IsEmpty());
  session = {.number = {2}, .sequencer_index = 1};
  run(1 + Watchdog::kRoundsBeforeKilling - Watchdog::kRoundsBeforeReplacing);
  EXPECT_THAT(deeds, ElementsAre("1 replaces session 1: sequencer_silent", "kill 0"));
}

TEST_F(Watching, AControllerThatHearsNobodyBlamesNobody) {
  silent = {0, 1};
  replicas_answer = false;
  run(1000);
  silent = {0};  // Its link comes back, and the first answers happen to be the standby's.
  run(2);
  silent = {};
  run(1000);
  EXPECT_THAT(deeds, IsEmpty());
}

TEST_F(Watching, IfTheReplicasAnswerThenSilentSequencersAreAllKilled) {
  silent = {0, 1};
  run(Watchdog::kRoundsBeforeKilling + 1);
  EXPECT_THAT(deeds, ElementsAre("kill 0", "kill 1"));
}

TEST_F(Watching, WhereKillingDoesNotHelpItIsDoneEverMoreRarely) {
  silent = {1};
  run(100 * Watchdog::kRoundsBeforeKilling);
  EXPECT_THAT(deeds, testing::Each("kill 1"));
  EXPECT_EQ(deeds.size(), 6);
}

}  // namespace
}  // namespace tidelock::nopaxos
