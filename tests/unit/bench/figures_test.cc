#include "bench/report/figures.h"

#include <gtest/gtest.h>

#include "unit/bench/notebook.h"

namespace tidelock::bench {
namespace {

// A second of warm-up and a measured second, with an operation each millisecond that takes one.
class Figures : public testing::Test {
 protected:
  Figures() {
    for (int ms = -1000; ms < 1000; ++ms) offers_.push_back({at(ms), at(ms), at(ms + 1)});
  }

  Offer& due_at(int ms) { return offers_.at(ms + 1000); }
  void stall(int from, int to) {
    for (int ms = from; ms < std::min(to, 1000); ++ms) due_at(ms).completed = at(to);
  }
  LoadFigures measure(const std::vector<Strike>& strikes = {}) {
    return measure_load({{.start = at(0), .ended = at(3000)}, archive_of(offers_, at(0))}, 1s,
                        strikes);
  }

 private:
  std::vector<Offer> offers_;
};

TEST_F(Figures, TheWarmUpIsNotMeasured) {
  stall(-500, -100);
  const LoadFigures figures = measure();
  EXPECT_EQ(figures.latency.count, 1000);
  EXPECT_EQ(figures.latency.max, 1ms);
  EXPECT_EQ(figures.longest_stall, 1ms);
}

TEST_F(Figures, LatencyRunsFromWhenAnOperationWasDueHoweverLateItWasSent) {
  due_at(10) = {at(10), at(50), at(51)};
  EXPECT_EQ(measure().latency.max, 41ms);
  EXPECT_EQ(measure().lateness.max, 40ms);
}

TEST_F(Figures, RowsAndTheLibraryBesideThemAreAlsoCountedApart) {
  due_at(1) = {.due = at(1), .began = at(1), .completed = at(8), .carrier = Carrier::kRow};
  due_at(2) = {.due = at(2), .began = at(2), .carrier = Carrier::kWitness};
  const LoadFigures figures = measure();
  EXPECT_EQ(figures.latency.count, 1000);
  EXPECT_EQ(figures.rows.completed, 1);
  EXPECT_EQ(figures.rows.latency.max, 7ms);
  EXPECT_EQ(figures.witnesses.completed, 0);
  EXPECT_EQ(figures.witnesses.latency.count, 1);
}

TEST_F(Figures, AnOperationThatNeverCompletesCountsUntilTheRunEnded) {
  for (int ms = 0; ms < 11; ++ms) due_at(ms * 10).completed = kNever;
  const LoadFigures figures = measure();
  EXPECT_EQ(figures.completed, 989);
  EXPECT_EQ(figures.latency.p50, 1ms);
  EXPECT_EQ(figures.latency.p99, 2900ms);
  EXPECT_EQ(figures.latency.max, 3000ms);
}

TEST_F(Figures, AStallIsNotCutShortByTheEndOfTheMeasuredTime) {
  stall(200, 260);
  EXPECT_EQ(measure().longest_stall, 60ms);
  stall(990, 1500);
  EXPECT_EQ(measure().longest_stall, 510ms);
}

TEST_F(Figures, InFlightAtAFaultAreThoseBegunAndNotYetCompleted) {
  stall(200, 260);
  due_at(10).completed = kNever;
  due_at(240).began = at(255);
  EXPECT_EQ(measure({{.at = 250ms}}).in_flight.at(250ms), 51);
}

TEST_F(Figures, RecoveryLastsThroughARelapseButNotIntoTheNextFault) {
  const std::vector<Strike> strikes{{.at = 100ms}, {.at = 700ms}, {.at = 900ms}};
  stall(100, 150);
  stall(310, 350);
  stall(700, 790);
  const std::vector<Window> timeline = measure().timeline;
  EXPECT_EQ(recovery_from(strikes[0], strikes, timeline), 300ms);
  EXPECT_EQ(recovery_from(strikes[1], strikes, timeline), 100ms);
  EXPECT_EQ(recovery_from(strikes[2], strikes, timeline), 0ms);
}

TEST_F(Figures, OperationsInFlightAtTheNextFaultAreNoRelapse) {
  const std::vector<Strike> strikes{{.at = 100ms}, {.at = 700ms}};
  stall(100, 150);
  stall(695, 750);
  EXPECT_EQ(recovery_from(strikes[0], strikes, measure().timeline), 100ms);
}

TEST_F(Figures, AWindowThatEndsWellBeforeTheNextFaultIsARelapse) {
  const std::vector<Strike> strikes{{.at = 100ms}, {.at = 750ms}};
  stall(600, 650);
  EXPECT_EQ(recovery_from(strikes[0], strikes, measure().timeline), 600ms);
}

TEST_F(Figures, SlowTimeIsThatOfAllSlowWindows) {
  stall(100, 260);
  stall(500, 530);
  stall(800, 810);
  EXPECT_EQ(slow_time(measure().timeline), 300ms);
}

TEST_F(Figures, SlowWindowsInARowAreOneInterval) {
  stall(100, 260);
  stall(500, 540);
  stall(800, 860);
  const std::vector<SlowInterval> slow = slow_intervals(measure().timeline);
  ASSERT_EQ(slow.size(), 2);
  EXPECT_EQ(slow[0].from, 100ms);
  EXPECT_EQ(slow[0].to, 300ms);
  EXPECT_EQ(slow[0].worst_p99, 159ms);
  EXPECT_EQ(slow[1].from, 800ms);
}

TEST_F(Figures, TheWorstWindowHasTheMostDatagramsForEachOperationDue) {
  std::vector<std::uint64_t> datagrams(10, 100);
  datagrams[3] = 440;
  EXPECT_DOUBLE_EQ(worst_datagrams_per_op(measure().timeline, datagrams), 4.4);
}

TEST(Drained, IsAtTheFirstWholeSecondWhoseP99IsNormal) {
  std::vector<Window> timeline(50, {.latency = {.count = 100}});
  timeline[10].slow_operations = 100;
  timeline[15].slow_operations = 11;  // The calm before it is no whole second.
  timeline[22].slow_operations = 10;  // One in a hundred of a second.
  EXPECT_EQ(drained_after(950ms, timeline), 650ms);
  EXPECT_EQ(drained_after(3s, timeline), 0ms);
  timeline[42].slow_operations = 100;
  EXPECT_EQ(drained_after(3500ms, timeline), 1500ms);
  EXPECT_EQ(drained_after(6s, timeline), 0ms);
}

TEST(Footprint, GrowsOnlyIfItsLatePeakIsAboveItsMiddleOne) {
  EXPECT_EQ(growth_of({10, 20, 30, 40, 50, 30, 50, 30, 50, 30}), 0);
  EXPECT_EQ(growth_of({10, 20, 30, 40, 50, 51, 52, 53, 54, 55}), 3);
}

}  // namespace
}  // namespace tidelock::bench
