#include "monitor/history.h"

#include <gmock/gmock.h>

namespace tidelock::monitor {
namespace {

using nopaxos::Event;
using Phase = nopaxos::ReplicaStatus::Phase;

class Surveys : public testing::Test {
 protected:
  Surveys() {
    status.replicas.assign(3, server::ReplicaReport{.status = {.voting = true}});
    status.replicas[0]->status.phase = Phase::kLeading;
    status.sequencers = {server::SequencerReport{.status = {.active = true}}};
    survey();
  }

  void survey(Duration after = 1s) { history.add(status, now += after, {}); }
  server::SequencerReport& sequencer() { return *status.sequencers[0]; }

  server::ClusterStatus status;
  Instant now;
  History history;
};

TEST_F(Surveys, RatesAndQuantilesAreOfTheLastIntervalAlone) {
  for (int i = 0; i < 1000; ++i) sequencer().frontend.stats.latencies.add(2s);
  survey();
  EXPECT_EQ(history.samples().back().median, 1s);  // The highest that can be told.

  sequencer().status.events.count(Event::kRequestStamped, 100);
  for (int i = 0; i < 98; ++i) sequencer().frontend.stats.latencies.add(50us);
  for (int i = 0; i < 2; ++i) sequencer().frontend.stats.latencies.add(15ms);
  survey(2s);
  EXPECT_EQ(history.samples().back().requests, 50);
  EXPECT_LT(history.samples().back().median, 100us);
  EXPECT_EQ(history.samples().back().p99, 15ms);

  survey();
  EXPECT_EQ(history.samples().back().p99, std::nullopt);
}

TEST_F(Surveys, LatencyIncludesTheProxies) {
  status.proxies = {server::ProxyReport{}};
  survey();
  status.proxies[0]->frontend.stats.latencies.add(2s);
  survey();
  EXPECT_EQ(history.samples().back().median, 1s);
}

TEST_F(Surveys, AServerThatMissedASurveyBringsNoSpike) {
  server::SequencerReport report = *std::exchange(status.sequencers[0], std::nullopt);
  survey();
  report.status.events.count(Event::kRequestStamped, 1'000'000);
  status.sequencers[0] = report;
  survey();
  EXPECT_EQ(history.samples().back().requests, 0);
}

TEST_F(Surveys, ALeaderThatChangedDuringAnOutageIsAFailover) {
  status.replicas[0].reset();
  survey();
  status.replicas[1]->status.phase = Phase::kLeading;
  for (const int index : {1, 2}) {
    status.replicas[index]->status.hard_state.last_normal = {.number = {2}, .leader = 1};
  }
  survey();

  std::vector<std::string> told;
  for (const Incident& incident : history.incidents()) told.push_back(incident.text);
  EXPECT_THAT(told, testing::ElementsAre("replica 0 fell silent", "the cluster stopped serving",
                                         "the cluster is serving again",
                                         "replica 1 took the lead from replica 0, in view 2"));
}

TEST_F(Surveys, ItRemembersOnlySoMuch) {
  for (int i = 0; i < 1000; ++i) {
    ++sequencer().process.pid;
    survey();
  }
  EXPECT_EQ(history.samples().size(), History::kMaxSamples);
  EXPECT_EQ(history.incidents().size(), History::kMaxIncidents);
}

}  // namespace
}  // namespace tidelock::monitor
