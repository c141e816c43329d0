// The proxies' part is in frontend_directory_test.cc.
#include "sequencer/lease_time/doubt.h"

#include <gtest/gtest.h>

#include "protocol/client_messages.h"

namespace tidelock::nopaxos {
namespace {

struct Doubting : testing::Test {
  static constexpr std::uint64_t kTenRenewers = 0x3ff;

  Doubting() { doubt.note_new_cluster(); }

  // Returns for how long the service was not normal. Clients call if there are any renewers.
  Duration run_for(Duration length, const Doubt::Signs& signs = {}) {
    Duration in_doubt{};
    for (const Instant end = now + length; now < end; now += settings.heartbeat_interval) {
      doubt.record(*FrontendId::of(sequencer_node(0), 0),
                   {.in_service = true, .urgent_late = is_late, .has_clients = signs.renewers != 0},
                   /*is_standby=*/false, now);
      doubt.update(signs, now);
      if (doubt.service() != Service::kNormal) in_doubt += settings.heartbeat_interval;
    }
    return in_doubt;
  }

  Settings settings;
  Doubt doubt{settings};
  Instant now{1h};
  bool is_late = false;
};

TEST_F(Doubting, ACrowdThatFallsSilentIsAwaitedForAMinute) {
  EXPECT_EQ(run_for(3s, {.renewers = kTenRenewers}), 0s);
  EXPECT_EQ(run_for(1s), 0s);
  EXPECT_EQ(run_for(1h) / 1s, 60);
}

TEST_F(Doubting, AFewClientsMayHaveDiedTogether) {
  run_for(3s, {.renewers = kTenRenewers >> 1});
  EXPECT_EQ(run_for(1min), 0s);
}

TEST_F(Doubting, AFleetThatRenewsInRareBurstsLeavesNoSilenceToMind) {
  for (int burst = 0; burst < 5; ++burst) {
    EXPECT_EQ(run_for(500ms, {.renewers = kTenRenewers}) + run_for(10s), 0s);
  }
}

TEST_F(Doubting, OneLateFrontendCountsOnlyAfterAnOutageAndForTenSeconds) {
  is_late = true;
  EXPECT_EQ(run_for(5s), 0s);
  run_for(2s, {.log_is_down = true});
  EXPECT_EQ(run_for(1min), 10s);
}

TEST_F(Doubting, OnlyRepeatedStallsLeaveTimeForASearch) {
  run_for(400ms, {.log_is_down = true});
  EXPECT_LE(run_for(600ms), settings.heartbeat_interval);
  run_for(400ms, {.log_is_down = true});
  EXPECT_GE(run_for(600ms), kMaxDeferral);  // A searching client tries as often.
}

}  // namespace
}  // namespace tidelock::nopaxos
