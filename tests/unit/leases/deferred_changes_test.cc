// The machine does some of a request's work in later slots. No client should be able to tell.
#include <deque>
#include <random>

#include "leases/operations/failures.h"
#include "leases/streams/streams.h"
#include "support/known_issue.h"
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
  struct Told {
    Event event;
    Bytes principal;
    WallTime time;
  };
  std::vector<Told> told_of(const Bytes& name) {
    std::vector<Told> all;
    for (Piece piece{.through = position_of({}), .more = true}; piece.more;) {
      piece = as<Piece>(service.send(ReadRange{Subject::kChanges, name, piece.through}));
      for_each_record(piece.records, [&](ByteView record) {
        const auto decoded = decode_change(record).value();
        const Actor by = decode_actor(decoded.who);
        all.push_back({event_of(decoded.change), by.principal, by.time});
      });
    }
    return all;
  }
  Told releaser_of(const Bytes& name) {
    const std::vector all = told_of(name);
    EXPECT_EQ(all.at(all.size() - 1).event, Event::kReleased);
    return all.back();
  }
  bool owes(const Bytes& prefix, Revision through) {
    return as<Piece>(service.send(ReadRange{Subject::kChanges, prefix, {}, position_of(through)}))
        .more;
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

TEST_F(DeferredChanges, AReleaseThatAReadHasShownIsOwedUntilARevisionCoversIt) {
  Job job(ada, "job", machines(5000));
  const Token member = win(job, "job").at("m/999");
  const Revision before = newest();
  ada.release(job.lease);
  ASSERT_EQ(service.get("m/999").holder_count, 0);
  const Revision began = newest();
  EXPECT_FALSE(owes("a", began));
  EXPECT_FALSE(owes("n", began));
  for (int ticks = 0; owes("m/999", began); service.pass(1ms)) ASSERT_LT(++ticks, 100);
  const std::vector synced = events_of("m/999", member, before);
  service.pass(1s);
  const std::vector in_the_end = events_of("m/999", member, before);
  ASSERT_THAT(in_the_end, ElementsAre(Event::kReleased));
  EXPECT_TRUE(synced == in_the_end);
}

TEST_F(DeferredChanges, WhatIsOwedIsPaidThoughTheGangKeepsChangingHands) {
  Job job(ada, "job", machines(5000));
  ASSERT_EQ(win(job, "job").size(), 5000);
  const auto pass_on = [&] {
    const Token ticket = as<Transferred>(ada.write(Transfer{job.lease, {9}})).ticket;
    job.lease = {as<Granted>(ada.write(Redeem{{ticket, {9}}, {10}, 1min})).token, {10}};
  };
  pass_on();
  const Revision began = newest();
  for (int ticks = 0; owes("m/", began); service.pass(1ms)) {
    ASSERT_LT(++ticks, 100);
    pass_on();
  }
  EXPECT_THAT(told_of("m/999"),
              testing::Contains(testing::Field(&Told::event, Event::kTransferred)));
}

TEST_F(DeferredChanges, EachChangeOfAMemberHasTheActorAndDateOfItsCause) {
  using testing::FieldsAre;
  const WallTime date = std::chrono::sys_days(std::chrono::year(2027) / 1 / 8);
  service.machine.note_date(date);
  Job job(neighbour, "job", machines(5000));
  ASSERT_EQ(win(job, "job").size(), 5000);
  const Bytes holder = told_of("job").at(0).principal;
  service.machine.note_date(date + 1ms);
  const Token ticket = as<Transferred>(ada.write(Transfer{job.lease, {9}})).ticket;
  service.machine.note_date(date + 2ms);
  as<Granted>(neighbour.write(Redeem{{ticket, {9}}, {10}, 1min}));
  service.machine.note_date(date + 3ms);
  as<Revoked>(ada.write(Revoke{"job"}));
  EXPECT_TRUE(service.get("m/999").holders.at(0).revoked);
  service.machine.note_date(date + 4ms);
  reload();
  service.pass(1s);
  EXPECT_THAT(told_of("m/999"), ElementsAre(FieldsAre(Event::kGranted, holder, date),
                                            FieldsAre(Event::kTransferred, "operator", date + 1ms),
                                            FieldsAre(Event::kGranted, holder, date + 2ms),
                                            FieldsAre(Event::kRevoked, "operator", date + 3ms)));
}

TEST_F(DeferredChanges, ARevokedGangThatIsReleasedAtOnceShowsEveryMemberAsRevoked) {
  Job job(ada, "job", machines(5000));
  const Token member = win(job, "job").at("m/999");
  const Revision before = newest();
  as<Revoked>(cat.write(Revoke{"m/0"}));
  ada.release(job.lease);
  service.pass(1s);
  EXPECT_THAT(events_of("m/999", member, before), ElementsAre(Event::kRevoked, Event::kReleased));
}

TEST_F(DeferredChanges, ALoneWaiterGetsTheLastNameOfADeadGangAtItsDeadline) {
  const Duration deadline = service.clock + 1s;
  Job dead(ada, "dead", machines(kMaxGang), 1s);
  ASSERT_EQ(win(dead, "dead").size(), kMaxGang);
  const Handle waiter = bob.queue("m/9999");
  service.pass(deadline - 1ms - service.clock);
  ASSERT_TRUE(is<Queued>(bob.write(Confirm{waiter})));
  service.pass(1ms);
  EXPECT_EQ(told_of("m/9999").back().event, Event::kExpired);
  EXPECT_TRUE(is<Granted>(bob.write(Confirm{waiter})));
}

TEST_F(DeferredChanges, APrincipalWithManyGangsGetsNoMoreTimeThanAnother) {
  ASSERT_NO_FATAL_FAILURE(grant_large_gangs());
  Job job(ada, "job", machines(5000, 4 * kMaxGang));
  job.ask(0ms);
  ASSERT_NO_FATAL_FAILURE(adopt_large_gangs());
  ASSERT_EQ(job.confirm(), kGranting);
  service.pass(45ms);  // Alone, it would take 20 ms.
  EXPECT_EQ(job.confirm(), kHeld);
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

TEST_F(DeferredChanges, AWaitingGangLeavesItsQueuesWhenItsLeaseIsHandedOff) {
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

TEST_F(DeferredChanges, AWatcherOfAMemberHearsOfARedeemerThatReleasesAtOnce) {
  Job job(ada, "job", machines(5000));
  ASSERT_EQ(win(job, "job").size(), 5000);
  const Token ticket = as<Transferred>(ada.write(Transfer{job.lease, {9}})).ticket;
  const Token token = as<Granted>(neighbour.write(Redeem{{ticket, {9}}, {10}, 1min})).token;
  neighbour.release({token, {10}});
  service.pass(1s);
  const auto holders_of = [&](const Bytes& name) {
    return std::ranges::count(told_of(name), Event::kGranted, &Told::event);
  };
  ASSERT_EQ(holders_of("job"), 2);
  KNOWN_ISSUE(holders_of("m/999") == 2);
}

TEST_F(DeferredChanges, AGangIsToldThatAMemberWasPreempted) {
  Job job(ada, "job", {"a", "b"});
  ASSERT_EQ(win(job, "job").size(), 2);
  bob.write(Preempt{{"b", bob.new_secret(), {1s}, 1min}});
  const Failed told = as<Failed>(ada.write(Renew{job.lease}));
  ASSERT_EQ(told.reason, Failed::Reason::kRevoked);
  KNOWN_ISSUE(is_preempted(told));
}

TEST_F(DeferredChanges, EveryAdopterOfAGangIsShownWhateverFollowsAtOnce) {
  using testing::FieldsAre;
  const WallTime date = std::chrono::sys_days(std::chrono::year(2027) / 1 / 8);
  User heir = user_with({{{Right::kHold, ""}}});
  std::size_t first = 10'000;
  for (const Event ending : {Event::kReleased, Event::kTransferred}) {
    const Bytes name = fmt::format("job/{}", first += 5000);
    const std::vector names = machines(5000, first);
    service.machine.note_date(date);
    Job job(heir, name, names);
    ASSERT_EQ(win(job, name).size(), 5000);
    const auto adopt = [&](User& user, WallTime when) {
      service.machine.note_date(when);
      as<HandedOff>(ada.write(HandOff{job.lease}));
      const Secret secret = user.new_secret();
      as<Adopted>(user.write(Adopt{job.lease, secret}));
      job.lease.secret = secret;
      return as<Inspected>(service.send(Inspect{{name}})).holders.at(0).principal;
    };
    const Bytes second = adopt(neighbour, date + 1ms);
    EXPECT_EQ(as<Inspected>(service.send(Inspect{{names.back()}})).holders.at(0).principal, second);
    const Bytes third = adopt(heir, date + 2ms);
    const Bytes& written = names.at(4998);  // Each write makes it follow, but only the first tells.
    for (int i = 0; i < 2; ++i) as<Busy>(bob.try_acquire(written));
    service.machine.note_date(date + 3ms);
    ASSERT_FALSE(is<Failed>(ending == Event::kReleased ? heir.write(Release{job.lease})
                                                       : heir.write(Transfer{job.lease, {9}})));
    service.pass(1s);
    EXPECT_EQ(told_of(written).size(), 4);
    EXPECT_THAT(told_of(names.back()), ElementsAre(FieldsAre(Event::kGranted, third, date),
                                                   FieldsAre(testing::_, second, date + 1ms),
                                                   FieldsAre(testing::_, third, date + 2ms),
                                                   FieldsAre(ending, third, date + 3ms)));
  }
}

TEST_F(DeferredChanges, AListingNamesTheAdopterOfAMemberAtOnce) {
  Job job(neighbour, "job", machines(5000));
  ASSERT_EQ(win(job, "job").size(), 5000);
  as<HandedOff>(neighbour.write(HandOff{job.lease}));
  as<Adopted>(ada.write(Adopt{job.lease, ada.new_secret()}));
  std::vector<Bytes> holders;
  for_each_record(as<Piece>(service.send(ReadRange{Subject::kNames, "m/999"})).records,
                  [&](ByteView record) {
                    holders.push_back(decode_actor(decode_holder(record).value().who).principal);
                  });
  EXPECT_THAT(holders, ElementsAre("operator"));
}

TEST_F(DeferredChanges, AMembersTransferHasItsDateThoughDozensFollowInOneLap) {
  const WallTime date = std::chrono::sys_days(std::chrono::year(2027) / 1 / 8);
  Job job(ada, "job", machines(kMaxGang));
  ASSERT_EQ(win(job, "job").size(), kMaxGang);
  for (int i = 0; i < 20; ++i) {
    // The write should make this member follow, so that the next transfer ends its token.
    if (i == 10) as<Busy>(bob.try_acquire("m/9999"));
    service.machine.note_date(date + i * 1ms);
    const Token ticket = as<Transferred>(ada.write(Transfer{job.lease, {9}})).ticket;
    job.lease = {as<Granted>(ada.write(Redeem{{ticket, {9}}, {10}, 1min})).token, {10}};
  }
  service.pass(1s);
  const std::vector told = told_of("m/9999");
  ASSERT_EQ(told.at(1).event, Event::kTransferred);
  ASSERT_EQ(told[1].time, date);
  ASSERT_EQ(told.back().time, date + 19ms);
  if (told.size() > 3) {  // The trail may omit that tenure, but it must never misdate it.
    ASSERT_EQ(told[3].event, Event::kTransferred);
    ASSERT_EQ(told[3].time, date + 10ms);
  }
}

TEST_F(DeferredChanges, EachTenureOfAMemberHasItsLengthThoughDozensFollowInOneLap) {
  const WallTime date = std::chrono::sys_days(std::chrono::year(2027) / 1 / 8);
  service.machine.note_date(date - 1ms);
  Job job(ada, "job", machines(kMaxGang, 10'000));
  ASSERT_EQ(win(job, "job").size(), kMaxGang);
  const std::vector written = machines(40, 26'000);
  for (int i = 0; i < 40; ++i) {
    as<Busy>(bob.try_acquire(written[i]));  // So a different member follows in each tenure.
    service.machine.note_date(date + i * 2ms);
    const Token ticket = as<Transferred>(ada.write(Transfer{job.lease, {9}})).ticket;
    service.machine.note_date(date + i * 2ms + 1ms);
    job.lease = {as<Granted>(ada.write(Redeem{{ticket, {9}}, {10}, 1min})).token, {10}};
    if (i == 30) reload();
  }
  ASSERT_EQ(stage(job), kHeld);
  for (const auto& [name, token] : members("job")) ASSERT_TRUE(service.validate(name, token));
  for (const Bytes& name : written) {
    const std::vector told = told_of(name);
    EXPECT_EQ(told.back().time, date + 79ms) << name;
    for (std::size_t i = 1; i < told.size(); i += 2) {  // Each tenure lasted for 1 ms.
      ASSERT_EQ(told[i].event, Event::kTransferred);
      EXPECT_EQ(told[i].time, told[i - 1].time + 1ms) << name;
    }
  }
}

TEST_F(DeferredChanges, EveryMemberReachesTheLastOfManyQuickHolders) {
  std::array heirs{user_with({{{Right::kHold, ""}}, {.leases = 301}}),
                   user_with({{{Right::kHold, ""}}, {.leases = 301}})};
  User* holder = heirs.data();
  Job job(*holder, "job", machines(300, 100));
  ASSERT_EQ(win(job, "job").size(), 300);
  std::mt19937 dice(1);
  for (int round = 0; round < 60; ++round) {
    for (auto moves = 1 + dice() % 40; moves > 0; --moves) {
      User* heir = &heirs[dice() % 2];
      const Secret secret = heir->new_secret();
      if (dice() % 2 == 0) {
        as<HandedOff>(holder->write(HandOff{job.lease}));
        job.lease = {as<Adopted>(heir->write(Adopt{job.lease, secret})).token, secret};
      } else {
        const Token ticket = as<Transferred>(holder->write(Transfer{job.lease, {9}})).ticket;
        service.pass(dice() % 3 * 40us);
        job.lease = {as<Granted>(heir->write(Redeem{{ticket, {9}}, secret, 1min})).token, secret};
      }
      holder = heir;
      as<Busy>(bob.try_acquire(fmt::format("m/{}", 100 + dice() % 300)));
      service.pass(dice() % 3 * 40us);
      if (dice() % 50 == 0) reload();
      ASSERT_EQ(reason(holder->try_acquire("one-more")), Reason::kFull);
    }
    for (int ticks = 0; members("job").empty(); service.pass(20us)) ASSERT_LT(++ticks, 150);
    const Members all = members("job");
    ASSERT_EQ(all.size(), 300);
    for (const auto& [name, token] : all) ASSERT_TRUE(service.validate(name, token)) << round;
  }
}

}  // namespace
}  // namespace tidelock::leases
