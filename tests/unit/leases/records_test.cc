// Permanent records: their rules, their limits, and what a snapshot or a loss makes of them.
#include <random>

#include "leases/admission/cost.h"
#include "leases/operations/relay.h"
#include "leases/operations/versions.h"
#include "leases/records/record_store.h"
#include "leases/tails/tail.h"
#include "unit/leases/record_story.h"

namespace tidelock::leases {
namespace {

TEST_F(RecordStory, RevisionsAreTokensAndAKeyThatIsMadeAgainBeginsAnew) {
  const Token first = put("k");
  const Token lease = bob.hold("printer").token;
  const Token second = put("k");
  EXPECT_TRUE(first < lease && lease < second && second < cat.hold("scanner").token);
  EXPECT_EQ(wire::encode(list().at(0)), wire::encode(Record{"k", second, first, 2, "v"}));

  EXPECT_EQ(as<Committed>(erase({"k"})).deleted, 1);
  const Committed in_vain = as<Committed>(erase({"k"}));
  EXPECT_EQ(in_vain.revision, in_vain.before);
  const Token third = put("k");
  EXPECT_EQ(wire::encode(list().at(0)), wire::encode(Record{"k", third, third, 1, "v"}));
}

TEST_F(RecordStory, ASwapFailsOnceItsRecordHasChangedOrGoneOrComeBack) {
  const Token made = as<Committed>(swap("k", {})).revision;
  EXPECT_TRUE(is<GuardFailed>(swap("k", {})));
  const Token swapped = as<Committed>(swap("k", made)).revision;
  EXPECT_TRUE(is<GuardFailed>(swap("k", made)));
  erase({"k"});
  EXPECT_TRUE(is<GuardFailed>(swap("k", swapped)));
  put("k");
  EXPECT_TRUE(is<GuardFailed>(swap("k", swapped)));
}

TEST_F(RecordStory, AWriteUnderALeaseEndsWithThatLease) {
  const Handle term = bob.hold("leader");
  const RecordWrite step = steps_of("s", {.changes = {RecordPut{"k", "v"}}}, {}).back();
  const Condition held{"leader", term.token};
  EXPECT_TRUE(is<Committed>(bob.write(Conditional{held, step})));
  EXPECT_TRUE(is<Committed>(bob.write(Relay{step, {}, held})));
  service.pass(1s);
  EXPECT_EQ(reason(bob.write(Conditional{held, step})), Reason::kConditionFailed);
  EXPECT_EQ(reason(bob.write(Relay{step, {}, held})), Reason::kConditionFailed);
  EXPECT_EQ(list().at(0).version, 2);
}

TEST(RecordsBesideLanes, AWriteUnderALeaseOfASideLaneEndsWithThatLease) {
  LeaseMachine machine({}, {.spread_from = 0});
  machine.configure(first_config({}));
  Outputs outputs;
  RequestNumber number;
  const auto send = [&](const Request& request) {
    const Bytes body = wire::encode(request);
    const nopaxos::Request call{{}, {1}, body};
    machine.execute({}, {&call, 1}, outputs);
    return outputs.replies.back();
  };
  const ClientId client = as<Registered>(send(Register{})).client;
  const auto write = [&](const Operation& what) { return send(Write{client, ++number, {}, what}); };
  write(RecordWrite{"s", RecordWrite::Add{}});
  const Token term = as<Granted>(write(Acquire{"leader", {}, {1s}})).token;
  const RecordWrite step = steps_of("s", {.changes = {RecordPut{"k", "v"}}}, {}).back();
  EXPECT_GT(as<Committed>(write(Conditional{{"leader", term}, step})).revision, term);
  write(Release{{term}});
  EXPECT_EQ(reason(write(Conditional{{"leader", term}, step})), Reason::kConditionFailed);
}

TEST_F(RecordStory, ReadingNeedsTheReadRightWritingTheAdminRightAndManagingTheClusterKey) {
  const auto user = [&](const Bytes& name, Right right, const Bytes& prefix) {
    const Administer add{name, Administer::Add{{{{right, prefix}}}}};
    return User(service, as<Principal>(ada.write(add)).credential);
  };
  User holder = user("holder", Right::kHold, "s");
  User writer = user("writer", Right::kAdmin, "s");
  User stranger = user("stranger", Right::kAdmin, "sx");
  const RecordRead read{"s", RecordRead::List{{"k"}, {}, 0, 0}};
  EXPECT_TRUE(is<RecordSlice>(service.send(read, holder.caller)));
  EXPECT_EQ(reason(service.send(read, stranger.caller)), Reason::kDenied);
  EXPECT_EQ(reason(service.send(RecordRead{"", RecordRead::Describe{}}, holder.caller)),
            Reason::kDenied);
  std::vector steps = steps_of("s", {.changes = {RecordPut{"k", Bytes(1000, 'v')}}}, {1});
  steps.push_back({"s", RecordWrite::Compact{}});
  for (const RecordWrite& step : steps) {
    EXPECT_EQ(reason(holder.write(step)), Reason::kDenied);
    EXPECT_EQ(reason(stranger.write(Relay{step})), Reason::kDenied);
    EXPECT_FALSE(is<Failed>(writer.write(step)));
  }
  EXPECT_EQ(reason(writer.write(RecordWrite{"s2", RecordWrite::Add{}})), Reason::kDenied);
  EXPECT_EQ(reason(writer.write(RecordWrite{"s", RecordWrite::Set{}})), Reason::kDenied);
  EXPECT_EQ(reason(writer.write(RecordWrite{"s", RecordWrite::Remove{}})), Reason::kDenied);
}

TEST_F(RecordStory, ACommitPastALimitIsRefusedWholeAndTheLimitIsNamed) {
  for (int i = 0; i <= 1024; ++i) put(numbered(i));
  const Token before = info().revision;
  const auto refused = [&](Commit commit, const char* words) {
    commit.changes.emplace_back(RecordPut{"z", "v"});
    EXPECT_THAT(this->commit(commit), FailsAs(Reason::kInvalid, words));
  };
  refused({.changes = {RecordDelete{{"0", "1"}}}}, "at most 1024");
  refused({.guards = {{kAllKeys, 1025, before}}}, "guards 1025 records");
  refused({.changes = {RecordPut{Bytes(1025, 'k')}}}, "at most 1024");
  refused({.changes = {RecordPut{""}}}, "key is empty");
  refused({.changes = {RecordPut{"k", Bytes(65'537, 'v')}}}, "at most 65536");
  refused({.changes = {RecordPut{"a", Bytes(65'000, 'v')}, RecordPut{"b", Bytes(4700, 'v')}}},
          "at most 69632");
  refused({.changes = {RecordPut{"z"}}}, "each key once");
  refused({.changes = {RecordDelete{{"y", ""}}}}, "each key once");
  refused({.changes = {RecordDelete{{"b", "a"}}}}, "ends before it begins");
  EXPECT_THAT(ada.write(RecordWrite{"s", RecordWrite::Finish{{}, 0, "\x07"}}),
              FailsAs(Reason::kInvalid, "malformed"));
  EXPECT_EQ(info().revision, before);

  EXPECT_EQ(as<Committed>(erase({numbered(1), ""})).deleted, 1024);
  const Bytes key(kMaxRecordKey, '\xff');
  EXPECT_TRUE(is<Committed>(commit({{{{key}}}, {RecordPut{key, Bytes(kMaxRecordValue, '\0')}}})));
  EXPECT_TRUE(agrees(list(), info().revision));
}

TEST(RecordRequests, TheLargestPartTravelsInOneSmallDatagram) {
  const RecordWrite step{Bytes(kMaxSpaceName, 's'),
                         RecordWrite::Finish{{}, kMaxCommitParts, Bytes(kMaxCommitPart, 'p')}};
  const IdempotencyKey key{.date = {~0ULL >> 1}};
  const Request largest = Write{{~0ULL >> 1},
                                {~0ULL >> 8},
                                {~0ULL >> 9},
                                Relay{step, key, Condition{"", {~0ULL >> 1}}, Bytes(16, 'h')}};
  EXPECT_LE(wire::encode(largest).size(), 1040);
  EXPECT_LE(cost_of(wire::encode(largest)), kMaxRequestCost);
}

TEST_F(RecordStory, PartsAreUsedOnceAndLapse) {
  const std::vector steps = steps_of("s", {.changes = {RecordPut{"k", Bytes(2000, 'v')}}}, {7});
  const auto lacks_parts = [&] { return as<CommitDeferred>(write(steps[2])).lacks_parts; };
  write(steps[1]);
  EXPECT_TRUE(lacks_parts());
  write(steps[1]);
  write(steps[0]);
  EXPECT_TRUE(is<Committed>(write(steps[2])));
  EXPECT_TRUE(lacks_parts());
  write(steps[0]);
  write(steps[1]);
  service.pass(kPartLasts + kTick);
  EXPECT_THAT(service.machine.records().staged_parts(0), IsEmpty());
  EXPECT_TRUE(lacks_parts());
  EXPECT_EQ(list().at(0).version, 1);
}

class SmallSpace : public RecordStory {
 protected:
  SmallSpace() : RecordStory({.bytes = 64 << 10, .rate = 1'000'000'000}) {}
};

TEST_F(SmallSpace, PutsStopAtHalfOfTheQuotaButDeletesAndSmallerValuesDoNot) {
  for (int i = 0; i < 4; ++i) put(numbered(i), Bytes(7900, 'v'));
  EXPECT_THAT(commit({.changes = {RecordPut{"k", "v"}}}), FailsAs(Reason::kFull, "32768 bytes"));
  EXPECT_THAT(write({"s", RecordWrite::Set{60'000}}), FailsAs(Reason::kInvalid, "twice"));
  put(numbered(0), Bytes(7900, 'w'));
  EXPECT_TRUE(is<Committed>(
      commit({.changes = {RecordPut{"k", Bytes(7000, 'v')}, RecordDelete{{numbered(1)}}}})));
  write({"s", RecordWrite::Set{1 << 20}});
  put("l", Bytes(60'000, 'v'));
}

TEST_F(SmallSpace, UnfinishedCommitsHaveABound) {
  for (std::uint64_t upload = 1; upload < 2000; ++upload)
    write({"s", RecordWrite::Stage{{upload}, 0, Bytes(kMaxCommitPart, 'p')}});
  EXPECT_LE(service.machine.records().staged_parts(0).size() * kMaxCommitPart, 1 << 20);
  put("small");
}

TEST_F(SmallSpace, CommitsWhosePartsFindNoRoomAreDeferredAndLeaveNoneBehind) {
  const Commit large{.changes = {RecordPut{"k", Bytes(30'000, 'v')}}};
  std::vector<RecordWrite> finishes;
  for (std::uint64_t upload = 1; upload <= 40; ++upload) {
    const std::vector steps = steps_of("s", large, {upload});
    for (const RecordWrite& part : std::span(steps).first(steps.size() - 1))
      ASSERT_TRUE(is<PartStaged>(write(part)));
    finishes.push_back(steps.back());
  }
  std::size_t deferred = 0;
  for (const RecordWrite& finish : finishes) {
    const Result result = write(finish);
    if (!is<Committed>(result)) deferred += as<CommitDeferred>(result).lacks_parts ? 1 : 0;
  }
  EXPECT_TRUE(deferred > 0 && deferred < finishes.size());
  EXPECT_EQ(list().at(0).version, finishes.size() - deferred);
  EXPECT_THAT(service.machine.records().staged_parts(0), IsEmpty());
}

TEST_F(SmallSpace, ACommitWhoseConditionFailsLeavesNoPartsBehind) {
  const std::vector steps = steps_of("s", {.changes = {RecordPut{"k", Bytes(2000, 'v')}}}, {7});
  write(steps[0]);
  write(steps[1]);
  EXPECT_EQ(reason(ada.write(Conditional{{"term", {1}}, steps[2]})), Reason::kConditionFailed);
  EXPECT_THAT(service.machine.records().staged_parts(0), IsEmpty());
}

TEST_F(SmallSpace, TheQuotaRaisesTheFloorAndTimeNeverDoes) {
  const Token first = put("k");
  put("k");
  service.pass(1min);
  EXPECT_FALSE(is_gone_at(first));
  for (int i = 0; i < 1000; ++i) {
    i % 3 == 0 ? void(erase({numbered(i - 1)})) : void(put(numbered(i % 3 == 1 ? 0 : i)));
    ASSERT_LE(info().kept_bytes, 80 << 10);  // Forgetting a key's first put frees nothing.
  }
  service.pass(kTick);
  const SpaceInfo now = info();
  EXPECT_TRUE(now.kept_bytes > 60 << 10 && now.kept_bytes <= 64 << 10);
  EXPECT_TRUE(is_gone_at(now.floor.previous()) && is_gone_after(now.floor.previous()));
  EXPECT_TRUE(agrees(list(now.floor), now.floor));
  EXPECT_EQ(wire::encode(changes_after(now.floor)),
            wire::encode(ledger.changes("s", kAllKeys, now.floor, now.revision)));

  write({"s", RecordWrite::Compact{now.revision}});
  service.pass(kTick);
  EXPECT_EQ(info().kept_bytes, now.live_bytes);
  EXPECT_THAT(write({"s", RecordWrite::Compact{info().revision.next()}}),
              FailsAs(Reason::kInvalid, "above the space's"));
}

TEST_F(RecordStory, HiddenHistoryIsKeptOnlyForChangesThatNameTheirEnd) {
  const Token first = put("k");
  const Token second = put("k");
  const Token third = put("k");
  EXPECT_EQ(as<Spaces>(write({"s", RecordWrite::Hide{second}})).spaces.at(0).floor, second);
  EXPECT_TRUE(is<HistoryGone>(write({"s", RecordWrite::Hide{second}})));
  EXPECT_THAT(write({"s", RecordWrite::Hide{third.next()}}),
              FailsAs(Reason::kInvalid, "above the space's"));
  service.pass(kTick);

  const std::uint64_t fingerprint = service.machine.fingerprint();
  ASSERT_TRUE(restore_into(service.machine, snapshot_of(service.machine)));
  EXPECT_EQ(service.machine.fingerprint(), fingerprint);
  EXPECT_TRUE(is_gone_at(first) && is_gone_after(first) && !is_gone_at(second));
  const RecordRead::Changes missed{{"", 0}, first, third};
  EXPECT_EQ(records_in(page(missed).bytes).size(), 2);

  write({"s", RecordWrite::Compact{second}});
  EXPECT_TRUE(is<HistoryGone>(service.send(RecordRead{"s", missed})));
}

// Otherwise an etcd watch from the revision of a read would end as compacted.
TEST(TheRevisionOfASpace, StaysAboveItsFloorFromVersion5) {
  for (const nopaxos::ClusterVersion version : {nopaxos::kVersion4, nopaxos::kVersion5}) {
    Service service({}, version);
    User ada(service);
    const auto info = [&] {
      return as<Spaces>(service.send(RecordRead{"s", RecordRead::Describe{}})).spaces.at(0);
    };
    const std::uint64_t expected = version == nopaxos::kVersion5 ? 1 : 0;
    ada.write(RecordWrite{"s", RecordWrite::Add{}});
    ada.write(RecordWrite{"s", RecordWrite::Compact{info().revision}});
    EXPECT_EQ(lead(info().revision, info().floor), expected);
    ASSERT_TRUE(restore_into(
        service.machine,
        service.machine.successor_snapshot({.counts_from = 1'000'000}, LeaseMachine::Keys::kNew)));
    EXPECT_EQ(lead(info().revision, info().floor), expected);
  }
}

class SlowSpace : public RecordStory {
 protected:
  SlowSpace() : RecordStory({.rate = 100}) {}
};

TEST_F(SlowSpace, CommitsKeepToTheRateAndADeferredOneKeepsItsParts) {
  int done = 0;
  for (int tick = 0; tick < 100; ++tick) {
    while (is<Committed>(commit({.changes = {RecordPut{"k", "v"}}}))) ++done;
    service.pass(kTick);
  }
  EXPECT_NEAR(done, 200, 7);

  while (is<Committed>(swap("k", info().revision))) continue;
  const std::vector steps = steps_of("s", {.changes = {RecordPut{"l", Bytes(900, 'v')}}}, {7});
  write(steps[0]);
  const Relay keyed{steps[1], IdempotencyKey{.date = {1ULL << 40}}};
  const auto relayed = [&] { return *wire::decode<Result>(as<Recorded>(bob.write(keyed)).result); };
  service.pass(as<CommitDeferred>(relayed()).pause);
  const Token revision = as<Committed>(relayed()).revision;
  EXPECT_EQ(as<Committed>(relayed()).revision, revision);
  EXPECT_EQ(info().revision, revision);
}

TEST_F(RecordStory, AListIsOfOneRevisionWhateverChangesBetweenItsSlices) {
  for (int i = 0; i < 700; ++i) put(numbered(1000 * i), Bytes(i % 50 == 0 ? 3000 : 60, 'v'));
  std::mt19937 random(1);
  for (const int writes : {1, 40}) {
    const Token at = info().revision;
    const auto churn = [&] {
      for (int i = 0; i < writes; ++i) {
        const int key = static_cast<int>(random() % 700) * 1000;
        random() % 2 == 0 ? void(erase({numbered(key)})) : void(put(numbered(key + i % 3)));
      }
    };
    EXPECT_TRUE(agrees(list(at, churn), at));
  }
}

TEST_F(RecordStory, DeletedKeysDoNotSlowAListOfTheNewest) {
  for (int i = 0; i < 3000; ++i) {
    put(numbered(i));
    erase({numbered(i)});
  }
  const Token at = put("last");
  EXPECT_EQ(list().size(), 1);
  EXPECT_EQ(pages, 0);
  for (int i = 0; i < 300; ++i) put("later");
  EXPECT_TRUE(agrees(list(at), at));
}

TEST_F(RecordStory, ASpaceIsRemovedOnlyWhenEmptyAndItsSuccessorHasNoneOfItsHistory) {
  const Token old = put("k");
  EXPECT_THAT(write({"s", RecordWrite::Add{}}), FailsAs(Reason::kInvalid, "exists already"));
  EXPECT_THAT(write({"s", RecordWrite::Remove{}}), FailsAs(Reason::kInvalid, "has 1 records"));
  for (const Duration pause : {Duration{}, kTick}) {
    erase({"k"});
    write({"s", RecordWrite::Remove{}});
    service.pass(pause);
    EXPECT_THAT(erase({"k"}), FailsAs(Reason::kInvalid, "no space named s"));
    write({"s", RecordWrite::Add{}});
    EXPECT_TRUE(is_gone_at(old) && is_gone_after(old));
    put("k");
    service.pass(kTick);
    EXPECT_EQ(info().kept_bytes, info().live_bytes);
  }
  EXPECT_EQ(as<Actions>(service.send(ListActions{})).actions.back().kind, "add-space");
}

TEST_F(RecordStory, SpacesAreListedInPagesUpToTheirLimit) {
  const auto name = [](int i) { return numbered(i) + Bytes(kMaxSpaceName - 6, 'n'); };
  for (int i = 1; i < 1000; ++i) {
    ASSERT_TRUE(is<Spaces>(write({name(i), RecordWrite::Add{{8 << 20}}})));
  }
  EXPECT_THAT(write({"s", RecordWrite::Set{1 << 30}}), FailsAs(Reason::kFull, "bytes in all"));
  EXPECT_THAT(write({"t", RecordWrite::Add{}}), FailsAs(Reason::kFull, "1000 spaces"));
  int count = 0;
  for (Spaces page{{{}}, true}; page.more; count += static_cast<int>(page.spaces.size())) {
    page = as<Spaces>(service.send(RecordRead{"0", RecordRead::Describe{page.spaces.back().name}}));
  }
  EXPECT_EQ(count, 999);
}

// A replica that is restored from a snapshot, which was taken while the records changed, must stay
// the same as its donor.
TEST_F(SmallSpace, RandomCommitsAgreeWithTheLedgerAndSurviveSnapshots) {
  std::mt19937 random(2);
  const auto key = [&] {
    return Bytes(1 + random() % 2, "\0a\xff"[random() % 3]) + char(random() % 5);
  };
  const auto range = [&] {
    const auto [from, end] = std::minmax({key(), key()});
    return random() % 2 == 0 ? KeyRange{from} : KeyRange{from, random() % 8 == 0 ? "" : end};
  };
  const auto any_commit = [&] {
    Commit made;
    if (random() % 3 == 0) {
      const Token seen{info().revision.value - random() % 20};
      made.guards.push_back({range(), static_cast<std::uint32_t>(random() % 2), seen});
    }
    for (auto left = random() % 4; left > 0; --left) {
      if (random() % 5 == 0)
        made.changes.emplace_back(RecordDelete{range()});
      else
        made.changes.emplace_back(RecordPut{key(), Bytes(random() % 3000, char(random()))});
    }
    commit(made);
    if (random() % 20 == 0) write({"s", RecordWrite::Stage{{random()}, 0, "never finished"}});
    if (random() % 50 == 0) write({"s", RecordWrite::Compact{info().revision}});
    if (random() % 30 == 0) write({"s", RecordWrite::Hide{info().revision.previous()}});
    if (random() % 4 == 0) service.pass(kTick);
  };
  for (int round = 0; round < 100; ++round) {
    for (int i = 0; i < 20; ++i) any_commit();
    const std::uint64_t then = service.machine.fingerprint();
    Bytes snapshot;
    service.machine.begin_snapshot();
    do any_commit();
    while (!service.machine.continue_snapshot(snapshot));
    Service copy;
    ASSERT_TRUE(restore_into(copy.machine, snapshot, 1 + random() % 5000));
    ASSERT_EQ(copy.machine.fingerprint(), then);

    write({"s", RecordWrite::Compact{{info().revision.value - round % 2 * 3}}});
    ASSERT_TRUE(restore_into(copy.machine, snapshot_of(service.machine)));
    copy.clock = service.clock;
    for (Service* each : {&service, &copy}) each->pass(kTick);
    ASSERT_EQ(copy.machine.fingerprint(), service.machine.fingerprint());

    const SpaceInfo now = info();
    const Token at{now.floor.value + random() % (lead(now.revision, now.floor) + 1)};
    ASSERT_TRUE(agrees(list(at), at) && agrees(list(), now.revision));
    ASSERT_EQ(wire::encode(changes_after(at)),
              wire::encode(ledger.changes("s", kAllKeys, at, now.revision)));
  }
}

TEST(RecordFingerprints, DifferIfOneByteOfAValueDoes) {
  const auto fingerprint = [](const Bytes& value) {
    Service service;
    User ada(service);
    ada.write(RecordWrite{"s", RecordWrite::Add{}});
    ada.write(steps_of("s", {.changes = {RecordPut{"k", value}}}, {}).back());
    return service.machine.fingerprint();
  };
  EXPECT_EQ(fingerprint("one"), fingerprint("one"));
  EXPECT_NE(fingerprint("one"), fingerprint("onf"));
}

TEST_F(RecordStory, ALossKeepsTheRecordsAboveEveryEarlierRevision) {
  const Token created = put("kept");
  put("deleted");
  erase({"deleted"});
  const Token last = put("kept", Bytes(5000, 'v'));
  LeaseMachine backup;
  ASSERT_TRUE(backup.skim(snapshot_of(service.machine)) && backup.finish_restore());
  const Token lost = put("lost");

  const Limits after{.counts_from = 1'000'000};
  ASSERT_TRUE(
      restore_into(service.machine, backup.successor_snapshot(after, LeaseMachine::Keys::kNew)));
  const Token renewed{after.counts_from};
  EXPECT_EQ(wire::encode(list()),
            wire::encode(std::vector{Record{"kept", renewed, created, 2, Bytes(5000, 'v')}}));
  EXPECT_TRUE(is_gone_at(last) && is_gone_after(last) && is_gone_after(lost));
  User heir(service);
  const auto swap_at = [&](Token revision) {
    return heir.write(steps_of("s", {{{{"kept"}, 1, revision}}, {RecordPut{"kept"}}}, {}).back());
  };
  EXPECT_TRUE(is<GuardFailed>(swap_at(last)) && is<GuardFailed>(swap_at(lost)));
  EXPECT_GT(as<Committed>(swap_at(renewed)).revision, renewed);
  EXPECT_EQ(changes_after(renewed).size(), 1);
}

// A follower has run only the committed slots. The quota is so small that the history forgets
// changes that are not committed, and the tail also compacts, removes and adds the spaces.
TEST(RecordsOfALeader, AreAtALossAsOnAFollowerThatHasOnlyTheCommittedSlots) {
  constexpr std::uint64_t kSlots = 150;
  const auto successor = [](std::uint64_t seed, std::uint64_t slots, std::uint64_t committed) {
    Service service;
    User ada(service);
    std::mt19937_64 random(seed);
    Token newest;
    for (std::uint64_t slot = 1; slot <= slots; ++slot) {
      service.machine.begin_slot(slot, std::min(committed, slot - std::min(slot, random() % 20)));
      const Bytes space = random() % 2 == 0 ? "a" : "b";
      const Bytes key = fmt::format("k{}", random() % 6);
      const SpaceQuota quota{(1 << 20) + slot, 1'000'000'000};
      const auto commit = [&](const Commit::Change& change) {
        for (const RecordWrite& step : steps_of(space, {.changes = {change}}, {slot})) {
          const Result result = ada.write(step);
          if (is<Committed>(result)) newest = as<Committed>(result).revision;
        }
      };
      const std::uint64_t draw = random() % 20;
      if (draw < 3) ada.write(RecordWrite{space, RecordWrite::Add{quota}});
      if (draw == 3) ada.write(RecordWrite{space, RecordWrite::Set{quota.bytes}});
      if (draw == 4) ada.write(RecordWrite{space, RecordWrite::Compact{newest}});
      if (draw == 5 || draw == 6) commit(RecordDelete{kAllKeys});
      if (draw == 6) ada.write(RecordWrite{space, RecordWrite::Remove{}});
      if (draw == 7 || draw == 8) commit(RecordDelete{{key}});
      if (draw > 8)
        commit(RecordPut{key, Bytes(draw % 2 == 0 ? 60'000 : 5, char('a' + slot % 26))});
    }
    Service next;
    EXPECT_TRUE(restore_into(
        next.machine,
        service.machine.successor_snapshot({.counts_from = 1'000'000}, LeaseMachine::Keys::kInForce,
                                           {}, {}, nullptr, committed)));
    Bytes all = wire::encode(next.send(RecordRead{"", RecordRead::Describe{}}));
    all += wire::encode(next.machine.records().as_commits());
    for (const char* space :
         {"a", "b"}) {  // These show when a record was created, and its version.
      all += wire::encode(next.send(RecordRead{space, RecordRead::List{{"", 0}, {}, 0, 0}}));
    }
    return all;
  };
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    const std::uint64_t committed = kSlots - 2 * seed - 1;
    EXPECT_TRUE(successor(seed, kSlots, committed) == successor(seed, committed, committed))
        << seed;
  }
}

TEST_F(RecordStory, ALeadersTailHasTheCommittedPartsOfACommitThatItHasRun) {
  const std::vector steps = steps_of("s", {.changes = {RecordPut{"k", Bytes(2000, 'v')}}}, {7});
  write(steps[0]);
  write(steps[1]);
  service.machine.begin_slot(2, 1);
  ASSERT_TRUE(is<Committed>(write(steps.at(2))));
  EXPECT_EQ(wire::encode(service.machine.records().staged_parts(1)),
            wire::encode(std::vector{steps[0], steps[1]}));
  service.machine.begin_slot(3, 2);
  EXPECT_TRUE(service.machine.records().staged_parts(1).empty()) << "it forgets what is saved";
}

TEST_F(RecordStory, TheCommitsInTheTailsAreJoinedAndGivenOnceEach) {
  const Commit large{.changes = {RecordPut{"k", Bytes(2000, 'v')}}};
  const std::vector steps = steps_of("s", large, {7});
  write(steps[0]);
  const auto log = [](TailReader& reader, std::uint64_t number, const Operation& operation,
                      nopaxos::Credential by = kOperator) {
    const Bytes body = wire::encode<Request>(Write{{1}, {number}, {}, operation});
    reader.read(nopaxos::Request{{{}, by}, {}, body});
  };
  TailReader source(service.machine.config());
  TailReader other(service.machine.config());
  const std::size_t without_records = wire::encode(other.tail()).size();
  for (TailReader* reader : {&source, &other}) log(*reader, 1, steps[1]);
  for (TailReader* reader : {&other, &other}) log(*reader, 2, Conditional{{"n", {5}}, steps[2]});
  log(other, 3, steps_of("s", large, {8}).back());
  log(other, 4, steps[2], service.machine.principals().at(0).credential);  // It has no right.

  std::vector tails{source.tail(), wire::decode<Tail>(wire::encode(other.tail())).value()};
  tails[0].accounts = service.machine.principals();
  tails[0].records.add(service.machine.records().staged_parts(0));
  const std::vector commits = doubted_commits(tails);
  ASSERT_EQ(commits.size(), 2);
  EXPECT_EQ(wire::encode(commits[0].commit.value()), wire::encode(large));
  EXPECT_EQ(commits[0].condition.value().name, "n");
  EXPECT_FALSE(commits[1].commit);

  const Tail empty = TailReader(service.machine.config()).tail();
  EXPECT_EQ(without_records, wire::encode(empty.committed).size() + 5) << "as in release 0.4.0";
}

TEST(RecordsAtVersion3, AreMalformedAsForTheLastRelease) {
  Service service({}, nopaxos::kVersion3);
  User ada(service);
  const std::uint64_t before = service.machine.fingerprint();
  const RecordWrite add{"s", RecordWrite::Add{}};
  for (const Operation& operation : {Operation(add), Operation(Relay{add})}) {
    EXPECT_EQ(as<Failed>(ada.write(operation)).message, kMalformedRequest);
  }
  EXPECT_EQ(as<Failed>(service.send(RecordRead{"s", RecordRead::Describe{}})).message,
            kMalformedRequest);
  EXPECT_EQ(service.machine.fingerprint(), before);
}

}  // namespace
}  // namespace tidelock::leases
