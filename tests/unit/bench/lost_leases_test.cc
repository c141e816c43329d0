// Leases that expired although their holders had asked to renew, and then to release.
#include <gtest/gtest.h>

#include "unit/bench/notebook.h"

namespace tidelock::bench {
namespace {

// The lease has a TTL of a second, and its only renewal fails.
struct LostLease : testing::Test {
  LostLease() { notes.found_gone({300, 5000}, 7).outcome = Outcome::kNotExecuted; }

  // Lease time stands still from 200 ms to 5,000 ms, so the lease expires at 5,800 ms.
  void outage() {
    notes.serving({0, 200});
    notes.serving({5000, 9000});
  }
  void release_finds_it_gone(During when) { notes.released(when, 7).outcome = Outcome::kGone; }
  std::uint64_t lost_if_release_was_called_at(int millis) {
    grant.release_called = at(millis);
    return notes.check().live_leases_lost;
  }

  Notebook notes;
  Operation& grant = notes.granted({0, 1}, 7);
};

TEST_F(LostLease, CountsOnlyIfItExpiredBeforeReleaseWasCalled) {
  notes.serving({0, 9000});
  release_finds_it_gone({7000, 8000});
  EXPECT_EQ(lost_if_release_was_called_at(950), 0);
  EXPECT_EQ(lost_if_release_was_called_at(1050), 1);
}

TEST_F(LostLease, AnOutageKeepsItAlivePastItsDeadline) {
  outage();
  release_finds_it_gone({7000, 8000});
  EXPECT_EQ(lost_if_release_was_called_at(3000), 0);
  EXPECT_EQ(lost_if_release_was_called_at(5750), 0);
  EXPECT_EQ(lost_if_release_was_called_at(5850), 1);
}

TEST_F(LostLease, AnEarlierRenewalMovesTheExpiry) {
  outage();
  notes.renewed({100, 180}, 7);
  release_finds_it_gone({7000, 8000});
  EXPECT_EQ(lost_if_release_was_called_at(5950), 0);
  EXPECT_EQ(lost_if_release_was_called_at(6050), 1);
}

// So a service that lets lease time run through an outage is caught.
TEST_F(LostLease, CountsIfTheReleaseFindsItGoneAtOnce) {
  outage();
  release_finds_it_gone({5100, 5110});
  EXPECT_EQ(lost_if_release_was_called_at(5100), 1);
}

TEST_F(LostLease, CountsIfAReleaseFromDuringTheOutageFindsItGoneAsServiceReturns) {
  outage();
  release_finds_it_gone({3000, 5010});
  EXPECT_EQ(lost_if_release_was_called_at(3000), 1);
}

TEST_F(LostLease, CountsIfItWasSeenGoneBeforeTheCall) {
  outage();
  notes.saw_free({5010, 5020});
  release_finds_it_gone({7000, 8000});
  EXPECT_EQ(lost_if_release_was_called_at(5100), 1);
}

TEST_F(LostLease, TheCallCountsAlthoughTheReleaseNeverLeftTheClient) {
  outage();
  notes.saw_free({8000, 8001});
  EXPECT_EQ(notes.check().live_leases_lost, 1);
  EXPECT_EQ(lost_if_release_was_called_at(3000), 0);
}

}  // namespace
}  // namespace tidelock::bench
