#include "server/replica/execution_thread.h"

#include <gtest/gtest.h>

#include <random>
#include <set>
#include <utility>

#include "base/error.h"
#include "leases/machine/lease_machine.h"
#include "wire/codec.h"

namespace tidelock::server {
namespace {

// Answers each slot with the number of slots so far. Nothing but the stage guards its members.
class CountingMachine final : public leases::LeaseMachine {
 public:
  void execute(Duration /*clock*/, std::span<const nopaxos::Request> /*requests*/,
               nopaxos::OutputSink& out) override {
    threads.insert(std::this_thread::get_id());
    may_be_held += out.may_be_held() ? 1 : 0;
    if (++slots == fails_at) throw Error("planted");
    out.emit({.call = {slots}});
  }

  std::uint64_t slots = 0;
  std::uint64_t may_be_held = 0;  // Of those.
  std::uint64_t fails_at = 0;
  std::set<std::thread::id> threads;
};

class Executing : public testing::Test {
 protected:
  Executing() { poller.watch(progress.fd()); }

  void submit(std::size_t slots) {
    for (; slots > 0 && stage.jobs().room() > 0; --slots) {
      stage.jobs().submit([&](nopaxos::Job& job) {
        job.mark.slot = ++submitted;
        job.entry = nopaxos::Stamped{wire::encode(nopaxos::BatchHeader{})};
        job.awaited = true;
      });
    }
  }
  void turn() {
    progress.clear();
    thread.dispatch();
    stage.jobs().collect([&](const nopaxos::Job& job) {
      EXPECT_EQ(job.mark.slot, ++collected);
      EXPECT_EQ(job.outputs.part(0), wire::encode(nopaxos::Output{.call = {collected.value}}));
      EXPECT_GE(observed_or_brief(), collected.value);
    });
  }
  std::uint64_t observed_or_brief() { return thread.idle() ? machine.slots : observed.load(); }
  // Like the replica's loop, it takes a turn only when it is woken.
  void finish() {
    for (turn(); collected < submitted; turn()) ASSERT_FALSE(poller.wait_for(10min).empty());
  }

  CountingMachine machine;
  nopaxos::ExecutionStage stage{machine};
  net::Poller poller;
  net::Waker progress;
  std::atomic<std::uint64_t> observed = 0;
  CrashReporter reporter{"replica-0"};
  ExecutionThread thread{stage, reporter, progress, [this] { observed = machine.slots; }};
  nopaxos::Slot submitted;
  nopaxos::Slot collected;
};

TEST_F(Executing, ALightLoadStaysOnTheLoopAndABacklogLeavesIt) {
  submit(2);
  finish();
  EXPECT_EQ(machine.threads, std::set{std::this_thread::get_id()});

  machine.threads.clear();
  submit(100);
  finish();
  thread.wait_until_idle();
  EXPECT_FALSE(machine.threads.contains(std::this_thread::get_id()));
}

TEST_F(Executing, EveryJobIsDoneOnceAndInOrderWhoeverDoesIt) {
  std::mt19937 random(1);
  for (int round = 0; round < 3000; ++round) {
    submit(1 + random() % (random() % 4 == 0 ? 100 : 6));
    random() % 3 == 0 ? finish() : turn();
  }
  finish();
  thread.wait_until_idle();
  EXPECT_EQ(machine.slots, submitted.value);
}

TEST_F(Executing, WhatTheMachineThrowsOnTheThreadReachesTheLoop) {
  machine.fails_at = 50;
  submit(100);
  EXPECT_THROW(finish(), Error);
  EXPECT_THROW(thread.wait_until_idle(), Error);
  EXPECT_EQ(machine.slots, 50);
}

TEST(Lanes, AFollowerUsesTheirThreadsOnlyWhileItServesReadsOrIsFarBehind) {
  using nopaxos::Job;
  CountingMachine machine;
  nopaxos::ExecutionStage stage(machine);
  nopaxos::Slot slot{1000};
  const auto overlaps = [&](std::int64_t behind, Job::Kind first = Job::Kind::kApply) {
    for (std::size_t i = 0; i < stage.depth(); ++i) {
      stage.jobs().submit([&](Job& job) {
        job.kind = i == 0 ? first : Job::Kind::kApply;
        job.mark.slot = ++slot;
        job.committed = {slot.value + behind};
        job.awaited = false;
        job.entry = nopaxos::Stamped{wire::encode(nopaxos::BatchHeader{})};
      });
    }
    while (stage.has_work()) stage.work();
    stage.report();
    stage.jobs().collect([](const Job&) {});
    return std::exchange(machine.may_be_held, 0) > 0;
  };
  EXPECT_FALSE(overlaps(500));
  EXPECT_TRUE(overlaps(100'000));
  EXPECT_TRUE(overlaps(-1));  // A new leader that replays its log.
  EXPECT_TRUE(overlaps(0, Job::Kind::kRead));
  overlaps(0);
  EXPECT_FALSE(overlaps(0));  // The reads have gone to another follower.
}

}  // namespace
}  // namespace tidelock::server
