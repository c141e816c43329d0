// However the lanes are run, a log must give the same outputs, fingerprints, snapshots and state.
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

#include "server/replica/lane_threads.h"
#include "support/shuffled_crew.h"
#include "unit/lanes/recording.h"

namespace tidelock::leases {
namespace {

using nopaxos::Job;

// Runs a recording's jobs in bursts, as a leader and a follower by turns, and takes snapshots.
class Replay {
 public:
  Replay(const Recording& recording, const Setting& setting, Crew* crew, std::uint64_t seed)
      : machine(setting.limits, {kSpreadFrom, crew, /*batches_per_meeting=*/0}),
        recording_(recording),
        random_(seed) {}

  static constexpr std::size_t kSpreadFrom = 10;

  void run(std::size_t first, std::size_t end) {
    for (std::size_t next = first; next < end && !testing::Test::HasFailure();) {
      const bool leads = random_() % 4 > 0;
      committed_ = {random_() % 2 * 1'000'000};  // A follower that far behind uses the crew.
      const std::size_t stop = std::min(end, next + 1 + random_() % (leads ? 120 : 800));
      while (next < stop || stage_.has_work()) {
        for (; next < stop && stage_.jobs().room() >= 2; submit(recording_.jobs[next++], leads))
          submit_snapshots_job(next);
        if (!stage_.has_work()) collect();
        if (!stage_.has_work()) continue;
        stage_.work();
        if (random_() % 16 == 0) collect();
      }
      collect();
    }
  }

  LeaseMachine machine;
  std::map<std::size_t, Bytes> snapshots;  // By the number of the jobs before each.

 private:
  void submit(const RecordedJob& recorded, bool leads) {
    stage_.jobs().submit([&](Job& job) {
      job.kind = recorded.kind;
      job.entry = recorded.entry;
      job.piece = recorded.reads;
      job.awaited = leads;
      job.committed = committed_;
    });
    expected_.push_back(&recorded);
  }

  void submit_snapshots_job(std::size_t jobs_before) {
    const bool begins = !draft_of_ && random_() % 500 == 0;
    if (!begins && (!draft_of_ || random_() % 8 > 0)) return;
    if (begins) draft_of_ = jobs_before;
    stage_.jobs().submit([&](Job& job) {
      job.kind = begins ? Job::Kind::kBeginSnapshot : Job::Kind::kContinueSnapshot;
      job.pieces.assign(1, {});
      job.epoch = *draft_of_;
    });
  }

  void collect() {
    std::ignore = machine.census();  // A server does that while the lanes run.
    stage_.report();
    stage_.jobs().collect([&](const Job& job) {
      if (job.kind == Job::Kind::kBeginSnapshot) return;
      if (job.kind == Job::Kind::kContinueSnapshot) return take_piece(job);
      const RecordedJob& expected = *expected_.front();
      const auto number = &expected - recording_.jobs.data();
      expected_.pop_front();
      EXPECT_EQ(outputs_of(job), job.awaited ? expected.outputs : "") << "job " << number;
      if (job.kind != Job::Kind::kApply || !job.fingerprint) return;
      EXPECT_EQ(job.fingerprint, expected.fingerprint) << "job " << number;
    });
  }

  void take_piece(const Job& job) {
    if (job.epoch != draft_of_) return;
    draft_ += job.pieces.front();
    if (!job.last) return;
    snapshots[job.epoch] = std::exchange(draft_, {});
    draft_of_.reset();
  }

  const Recording& recording_;
  nopaxos::Slot committed_;
  std::mt19937_64 random_;
  nopaxos::ExecutionStage stage_{machine};
  std::deque<const RecordedJob*> expected_;
  std::optional<std::size_t> draft_of_;
  Bytes draft_;
};

class AnyCrew : public testing::TestWithParam<Setting> {
 protected:
  // It also goes on from one of the snapshots that were taken while the lanes ran.
  void expect_the_same_from(Crew& crew, std::uint64_t seed) {
    const Recording recording(GetParam(), seed, Replay::kSpreadFrom);
    const std::size_t end = recording.jobs.size();
    Replay whole(recording, GetParam(), &crew, seed);
    whole.run(0, end);
    EXPECT_EQ(whole.machine.fingerprint(), recording.machine.fingerprint());

    const auto snapshot = whole.snapshots.lower_bound(end / 3);
    ASSERT_NE(snapshot, whole.snapshots.end());
    Replay rest(recording, GetParam(), &crew, ~seed);
    ASSERT_TRUE(rest.machine.restore(snapshot->second) && rest.machine.finish_restore());
    rest.run(snapshot->first, end);
    EXPECT_EQ(rest.machine.fingerprint(), recording.machine.fingerprint());
  }
};

TEST_P(AnyCrew, ThatShufflesTheLanesChangesNothing) {
  for (std::uint64_t seed = 1; seed <= 3 && !HasFailure(); ++seed) {
    support::ShuffledCrew crew(seed);
    expect_the_same_from(crew, seed);
    EXPECT_GT(crew.runs, 100);
  }
}

TEST_P(AnyCrew, OfOneTwoOrFourThreadsChangesNothing) {
  const server::CrashReporter reporter("test");
  for (const std::size_t count : {1, 2, 4}) {
    server::LaneThreads threads(count, reporter);
    expect_the_same_from(threads, 10 + count);
  }
}

INSTANTIATE_TEST_SUITE_P(, AnyCrew, testing::ValuesIn(all_settings()),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace tidelock::leases
