#include "sequencer/commit_tracker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

namespace tidelock::nopaxos {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A CommitTracker with four committed slots.
class CommittedSlots : public testing::Test, Network, Courier {
 protected:
  CommittedSlots() {
    for (int i = 0; i < 4; ++i) commit_tracker_.open({1}, now_);
    for (const ReplicaIndex replica : {0, 1, 2}) {
      commit_tracker_.receive(replica, Votes{kView, {}, Slot{1}, std::vector<Digest>(4)}, now_);
    }
  }

  // Answers the slots so far, and then commits one more, which takes `time`.
  std::uint64_t commit_another(Duration time) {
    const Slot slot = commit_tracker_.stamped().next();
    for (std::uint64_t earlier = 1; earlier < slot.value; ++earlier) results_come(earlier);
    commit_tracker_.open({1}, now_ - time);
    for (const ReplicaIndex replica : {0, 1, 2}) {
      commit_tracker_.receive(replica, Votes{kView, {}, slot, {Digest{}}}, now_);
    }
    return slot.value;
  }

  void results_come(std::uint64_t slot) {
    commit_tracker_.receive(Results{kView, {}, Slot{slot}}, now_);
  }

  std::vector<std::uint64_t> asked_after(Duration time) {
    asked_.clear();
    agenda_.set_time(now_ += time);
    commit_tracker_.ask(*this, agenda_, events_);
    return asked_;
  }

 private:
  static constexpr View kView{{1}};

  void send(Node /*to*/, const Message& message) override { multicast(message); }
  void multicast(const Message& message) override {
    for_each_item(std::get<ResultsRequest>(message).slots,
                  [&](std::uint64_t slot) { asked_.push_back(slot); });
  }
  void deliver(const Certificate& /*certificate*/, ByteView /*outputs*/) override {}

  Settings settings_;
  CommitTracker commit_tracker_{settings_, Session{}, *this};
  Instant now_{1h};
  Agenda agenda_;
  Events events_;
  std::vector<std::uint64_t> asked_;
};

TEST(CommitTracker, OldVotesForASlotThatItsStampDidNotFillDoNotProlongTheSession) {
  struct : Courier {
    void deliver(const Certificate& /*certificate*/, ByteView /*outputs*/) override {}
  } courier;
  const View view{{1}};
  const Instant stamped_at(9s);
  for (const std::uint16_t parts : {0, 1}) {
    const Settings settings;
    CommitTracker commit_tracker(settings, Session{}, courier);
    commit_tracker.open({1}, stamped_at);
    for (const ReplicaIndex replica : {0, 1, 2}) {
      commit_tracker.receive(replica, Votes{view, {}, Slot{1}, {Digest{}}}, stamped_at);
    }
    commit_tracker.receive(Results{view, {}, Slot{1}, 0, parts}, stamped_at);
    ASSERT_EQ(commit_tracker.answered(), Slot{1});
    EXPECT_EQ(commit_tracker.upheld_at(), parts == 0 ? Instant{} : stamped_at);
  }
}

TEST_F(CommittedSlots, ALeaderThatIsWorkingThroughThemIsLeftInPeace) {
  for (const std::uint64_t slot : {1, 2, 3}) {
    results_come(slot);
    EXPECT_THAT(asked_after(400us), IsEmpty());
  }
}

TEST_F(CommittedSlots, ALeaderThatFallsSilentIsAskedForAllThatIsMissing) {
  results_come(1);
  EXPECT_THAT(asked_after(1ms), ElementsAre(2, 3, 4));
}

TEST_F(CommittedSlots, ADistantLeaderMayPauseForAsLongAsACommitTakes) {
  std::uint64_t last = 0;
  for (int i = 0; i < 100; ++i) last = commit_another(4ms);
  EXPECT_THAT(asked_after(3ms), IsEmpty());
  EXPECT_THAT(asked_after(2ms), ElementsAre(last));
}

TEST_F(CommittedSlots, ResultsThatWerePassedOverAreAskedForAtOnce) {
  results_come(2);
  EXPECT_THAT(asked_after(0us), ElementsAre(1));
}

struct Delivered : Courier {
  void deliver(const Certificate& /*certificate*/, ByteView outputs) override {
    all.emplace_back(outputs);
  }
  std::vector<Bytes> all;
};

// The later view may have committed another entry in the slot.
TEST(CommitTracker, OneViewsVotesDoNotCertifyAnothersResults) {
  constexpr View kOld{{1}, 0};
  constexpr View kNew{{2}, 1};
  const Settings settings;
  Delivered delivered;
  CommitTracker commit_tracker(settings, Session{}, delivered);
  commit_tracker.open({1}, {});
  commit_tracker.receive(Results{kOld, {}, Slot{1}, 0, 1, "speculated"}, {});
  for (const ReplicaIndex replica : {1, 2, 3}) {
    commit_tracker.receive(replica, Votes{kNew, {}, Slot{1}, std::vector<Digest>(1)}, {});
  }
  EXPECT_THAT(delivered.all, IsEmpty());

  commit_tracker.receive(Results{kNew, {}, Slot{1}, 0, 1, "saved"}, {});
  EXPECT_THAT(delivered.all, ElementsAre("saved"));
}

}  // namespace
}  // namespace tidelock::nopaxos
