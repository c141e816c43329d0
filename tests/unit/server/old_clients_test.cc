#include "admin/old_clients.h"

#include <gtest/gtest.h>

#include "support/known_issue.h"

namespace tidelock::server {
namespace {

TEST(HiddenOldClients, OnlyFrontendsThatAllAnswerAndHaveRunLongProveThatThereAreNone) {
  ClusterStatus status;
  status.replicas = {ReplicaReport{.status = {.phase = nopaxos::ReplicaStatus::Phase::kLeading},
                                   .peers = {.frontends_steady = true},
                                   .may_have_old_clients = true}};
  status.sequencers = {SequencerReport{}, std::nullopt};
  EXPECT_TRUE(may_hide_old_clients(status)) << "sequencer 0 is young";

  status.sequencers[0]->peers.frontends_steady = true;
  NodeBits& heard = status.sequencers[0]->peers.heard;
  EXPECT_FALSE(may_hide_old_clients(status)) << "sequencer 1 has long been down";
  heard = {0, 0b10, 0};
  EXPECT_TRUE(may_hide_old_clients(status)) << "sequencer 1 has just stopped";
  heard = {0, 0, 0b1};
  EXPECT_TRUE(may_hide_old_clients(status)) << "the file lacks a proxy";

  status.replicas[0]->may_have_old_clients = false;
  EXPECT_FALSE(may_hide_old_clients(status));
}

// That release does not report `frontends_steady`, however long it has run. A spare asks this too.
TEST(HiddenOldClients, AFrontendOfRelease03CanProveThatThereAreNone) {
  ClusterStatus status;
  status.replicas = {ReplicaReport{.status = {.phase = nopaxos::ReplicaStatus::Phase::kLeading},
                                   .peers = {.frontends_steady = true},
                                   .may_have_old_clients = true}};
  status.sequencers = {SequencerReport{.peers = {.frontends_steady = true}}};
  ASSERT_FALSE(may_hide_old_clients(status));

  status.sequencers[0] = {.process = {.build = {.release = "0.3.0", .cluster_version = 2}}};
  KNOWN_ISSUE(!may_hide_old_clients(status));
}

}  // namespace
}  // namespace tidelock::server
