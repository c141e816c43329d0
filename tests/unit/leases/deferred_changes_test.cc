// The machine does some of a request's work in later slots. No client should be able to tell.
#include <deque>

#include "leases/streams.h"
#include "unit/leases/gangs.h"

namespace tidelock::leases {
namespace {

class DeferredChanges : public Gangs {
 protected:
  // Another principal's gangs, which share no name with those of the test.
  void grant_large_gangs() {
    for (std::size_t i = 0; i < 4; ++i) {
      Job& job = large.emplace_back(neighbour, fmt::format("large/{}", i),
                                    machines(kMaxGang, i * kMaxGang));
      job.ask(0ms);
      ASSERT_EQ(stage(job), kHeld);
    }
  }
  void adopt_large_gangs() {
    for (const Job& job : large) {
      ASSERT_TRUE(is<HandedOff>(neighbour.write(HandOff{job.lease})));
      ASSERT_TRUE(is<Adopted>(neighbour.write(Adopt{job.lease, neighbour.new_secret()})));
    }
  }
  // It throws if the name's last change is not a release.
  Actor releaser_of(const Bytes& name) {
    const auto piece = as<Piece>(service.send(ReadRange{Subject::kChanges, name, position_of({})}));
    std::optional<Actor> by;
    for_each_record(piece.records, [&](ByteView record) {
      const auto decoded = decode_change(record).value();
      by.reset();
      if (event_of(decoded.change) == Event::kReleased) by = decode_actor(decoded.who);
    });
    return by.value();
  }
  Revision newest() { return as<Changes>(service.send(Watch{})).through; }
  // What a watcher learns of one token, up to the newest revision.
  std::vector<Event> events_of(const Bytes& name, Token token, Revision after) {
    std::vector<Event> all;
    for (Changes page{.through = after, .more = true}; page.more;) {
      page = as<Changes>(service.send(Watch{name, page.through}));
      for (const Change& change : page.changes) {
        if (change.token == token) all.push_back(event_of(change));
      }
    }
    return all;
  }

  User neighbour = user_with({{{Right::kHold, ""}}});
  std::deque<Job> large;
};

TEST_F(DeferredChanges, AGangKeepsItsTurnThoughOthersAreAtWork) {
  ASSERT_NO_FATAL_FAILURE(grant_large_gangs());
  const Handle held = cat.hold("a", {1min});
  Job early(ada, "early", {"a", "b"});
  ASSERT_NO_FATAL_FAILURE(adopt_large_gangs());
  early.ask();
  const Handle later = bob.queue("a");
  ASSERT_EQ(stage(early), kWaiting);
  ASSERT_TRUE(is<Queued>(bob.write(Confirm{later})));
  cat.release(held);
  EXPECT_TRUE(is<Queued>(bob.write(Confirm{later})) && stage(early) == kHeld);
}

TEST_F(DeferredChanges, ADeadHoldersGangPassesOnInTimeBesideAdoptions) {
  ASSERT_NO_FATAL_FAILURE(grant_large_gangs());
  const Duration deadline = service.clock + 1s;
  Job dead(ada, "dead", {"a", "b"}, 1s);
  ASSERT_EQ(win(dead, "dead").size(), 2);
  Job next(bob, "next", {"a", "b"});
  next.ask();
  service.pass(deadline - 1ms - service.clock);
  ASSERT_EQ(next.confirm(), kWaiting);
  ASSERT_NO_FATAL_FAILURE(adopt_large_gangs());
  service.pass(1ms);
  while (next.confirm() != kHeld) {
    ASSERT_LT(service.clock, deadline + 30s);
    service.pass(5ms);
  }
  EXPECT_TRUE(service.clock <= deadline + 100ms);
}

TEST_F(DeferredChanges, AGangOfFreeNamesDoesNotWaitForAnotherPrincipalsAdoptions) {
  ASSERT_NO_FATAL_FAILURE(grant_large_gangs());
  ASSERT_NO_FATAL_FAILURE(adopt_large_gangs());
  const Duration asked = service.clock;
  Job small(ada, "small", {"a", "b"});
  ASSERT_EQ(win(small, "small").size(), 2);
  EXPECT_TRUE(service.clock <= asked + 100ms);
}

TEST_F(DeferredChanges, ANameIsFreeOnceTheGangsThatHeldAndAwaitedItHaveEnded) {
  Job holder(ada, "holder", machines(5000));
  Job waiter(bob, "waiter", machines(5000));
  ASSERT_EQ(win(holder, "holder").size(), 5000);
  waiter.ask();
  ASSERT_EQ(stage(waiter), kWaiting);
  ASSERT_TRUE(is<Released>(ada.write(Release{holder.lease})));
  ASSERT_TRUE(is<Released>(bob.write(Release{waiter.lease})));
  const Result result = cat.try_acquire("m/999");
  ASSERT_FALSE(is<Failed>(result));
  EXPECT_TRUE(is<Granted>(result));
}

// A mirror's sync waits for the newest revision, and for nothing else.
TEST_F(DeferredChanges, TheNewestRevisionCoversAReleaseThatAReadHasShown) {
  Job job(ada, "job", machines(5000));
  const Token member = win(job, "job").at("m/999");
  const Revision before = newest();
  ada.release(job.lease);
  ASSERT_EQ(service.get("m/999").holder_count, 0);
  const std::vector synced = events_of("m/999", member, before);
  service.pass(1s);
  const std::vector in_the_end = events_of("m/999", member, before);
  ASSERT_THAT(in_the_end, ElementsAre(Event::kReleased));
  EXPECT_TRUE(synced == in_the_end);
}

TEST_F(DeferredChanges, AMembersReleaseHasTheDateOfItsGangs) {
  const WallTime date = std::chrono::sys_days(std::chrono::year(2027) / 1 / 8);
  service.machine.note_date(date);
  Job job(ada, "job", machines(5000));
  ASSERT_EQ(win(job, "job").size(), 5000);
  ada.release(job.lease);
  ASSERT_EQ(service.get("m/999").holder_count, 0);
  service.machine.note_date(date + 20ms);
  service.pass(1s);
  ASSERT_EQ(releaser_of("job").time, date);
  EXPECT_TRUE(releaser_of("m/999").time == date);
}

TEST_F(DeferredChanges, AMembersReleaseNamesWhoeverReleasedItsGang) {
  Job job(neighbour, "job", {"a", "b"});
  ASSERT_EQ(win(job, "job").size(), 2);
  ada.release(job.lease);
  service.pass(1s);
  ASSERT_EQ(releaser_of("job").principal, "operator");
  EXPECT_TRUE(releaser_of("a").principal == "operator");
}

TEST_F(DeferredChanges, EveryMemberOfARevokedGangShowsAsRevoked) {
  Job job(ada, "job", {"a", "b"});
  ASSERT_EQ(win(job, "job").size(), 2);
  ASSERT_TRUE(is<Revoked>(cat.write(Revoke{"a"})));
  service.pass(2s);
  ASSERT_TRUE(service.get("job").holders.at(0).revoked);
  EXPECT_TRUE(service.get("b").holders.at(0).revoked);
}

TEST_F(DeferredChanges, ARevokedSharerThatReleasesAtOnceIsShownAsRevoked) {
  Handle last;
  for (int i = 0; i < kShared; ++i) last = User(service).hold("pool", {1min, kShared});
  const Revision before = newest();
  ASSERT_EQ(as<Revoked>(ada.write(Revoke{"pool"})).holders, kShared);
  ada.release(last);
  service.pass(1s);
  const std::vector told = events_of("pool", last.token, before);
  ASSERT_THAT(told, testing::Contains(Event::kReleased));
  EXPECT_TRUE(told.front() == Event::kRevoked);
}

TEST_F(DeferredChanges, AWaitingGangLeavesItsLinesWhenItsLeaseIsHandedOff) {
  bob.hold("a", {1min});
  Job job(ada, "job", {"a", "b"});
  job.ask();
  ASSERT_EQ(stage(job), kWaiting);
  ASSERT_TRUE(is<HandedOff>(ada.write(HandOff{job.lease})));
  ASSERT_EQ(reason(job.step(GangStep::Confirm{})), Reason::kGone);
  job.step(GangStep::Cancel{});
  service.pass(100ms);
  EXPECT_TRUE(is<Granted>(cat.try_acquire("b")));
}

}  // namespace
}  // namespace tidelock::leases
