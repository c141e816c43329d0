// A gang that has ended is in nobody's way, though its members have yet to be cleared away.
#include <deque>

#include "support/known_issue.h"
#include "unit/leases/gangs.h"

namespace tidelock::leases {
namespace {

using EndedGangs = Gangs;

TEST_F(EndedGangs, KeepNoNameBusyHoweverManyAwaitedIt) {
  const std::vector names = machines(1000, 1000);
  std::deque<Job> jobs;
  for (int i = 0; i < 150; ++i) jobs.emplace_front(ada, fmt::format("job/{}", i), names).ask();
  ASSERT_EQ(stage(jobs.back()), kHeld);
  for (const Job& job : jobs) ada.release(job.lease);
  EXPECT_TRUE(is<Granted>(bob.try_acquire("m/1999")));
  Job hasty(cat, "hasty", {"m/1997", "m/1998"});
  hasty.ask(0ms);
  EXPECT_FALSE(is<Busy>(settle(hasty)));
  EXPECT_EQ(members("hasty").size(), 2);
}

TEST_F(EndedGangs, AreClearedOverManySlotsAndNeverCalledBusy) {
  for (int i = 0; i < 10'000; ++i) Job(ada, fmt::format("job/{}", i), {"machine"}, 1s).ask();
  Job hasty(cat, "hasty", {"machine"});
  service.pass(1s - 1us);
  service.pass(1us);
  EXPECT_EQ(reason(bob.try_acquire("machine")), Reason::kFull);
  EXPECT_GT(service.machine.census().waiters, 8500);
  hasty.ask(0ms);
  EXPECT_EQ(hasty.confirm(), kEnded);  // Its caller begins again.
  const Handle waiter = bob.queue("machine");
  service.pass(50ms);
  EXPECT_TRUE(is<Granted>(bob.write(Confirm{waiter})));
}

struct DeadScheduler : Gangs {
  // How long after the deadline of 16 large gangs a gang of `size` of their names is held.
  Duration delay_of_a_gang(std::size_t size) {
    std::vector<Handle> leases;
    for (std::size_t i = 0; i < 16; ++i) {
      Job dead(ada, fmt::format("dead/{}", i), machines(kMaxGang, 100'000 + i * kMaxGang), 5s);
      dead.ask(0ms);
      EXPECT_EQ(stage(dead), kHeld);
      leases.push_back(dead.lease);
    }
    const Duration deadline = service.clock + 5s;
    for (const Handle lease : leases) as<Renewed>(ada.write(Renew{lease}));
    service.pass(deadline - 1ms - service.clock);
    User live = user_with({{{Right::kHold, ""}}});
    Job next(live, "next", machines(size, 100'000 + kMaxGang - size));
    next.ask();
    while (service.clock < deadline + 10s) {
      const auto state = as<GangState>(next.step(GangStep::Confirm{}));
      if (state.stage == kHeld) break;
      service.pass(state.pause);
    }
    EXPECT_GE(service.clock, deadline);
    return service.clock - deadline;
  }
};

TEST_F(DeadScheduler, ItsNamesReachASmallGangInTime) { EXPECT_LE(delay_of_a_gang(33), 100ms); }

TEST_F(DeadScheduler, ItsNamesReachAGangOfThousandsInTime) {
  EXPECT_LE(delay_of_a_gang(3000), 100ms);
}

TEST_F(DeadScheduler, ItsNamesReachTheLargestGangInTime) {
  const Duration delay = delay_of_a_gang(kMaxGang);
  ASSERT_LE(delay, 300ms);
  KNOWN_ISSUE(delay <= 100ms);
}

}  // namespace
}  // namespace tidelock::leases
