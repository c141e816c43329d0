#include "leases/operations/versions.h"
#include "leases/streams/streams.h"
#include "unit/leases/reloaded_story.h"

namespace tidelock::leases {
namespace {

const Bytes kSeventh("\x0a\x00\x00\x07", 4);
const Bytes kNinth("\x0a\x00\x00\x09", 4);
const Bytes kSixth = Bytes("\xfd\x00", 2) + Bytes(13, '\0') + "\x06";
constexpr WallTime kNoon = std::chrono::sys_days(std::chrono::year(2027) / 1 / 8) + 12h;

class Who : public ReloadedStory {
 protected:
  Who() { service.machine.note_date(kNoon + 250ms); }

  User user_at(const Bytes& principal, const Bytes& host, Right right = Right::kAdmin) {
    const Administer add{principal, Administer::Add{{{{right, ""}}}, fresh_serial(1, 1)}};
    User user(service, as<Principal>(ada.write(add)).credential);
    user.id = as<Registered>(service.send(RegisterFrom{{1}, {}, host}, user.caller)).client;
    return user;
  }
  static std::string words(const Actor& by) {
    return by.principal + " " + host_text(by.host) + " " + time_text(by.time).substr(11, 12);
  }
  Inspected inspect(const Bytes& name, Token after = {}, bool only_waiters = false) {
    const Result result = service.send(Inspect{{name, after}, only_waiters});
    EXPECT_LE(wire::encode(result).size(), nopaxos::kMaxOutputBody);
    return as<Inspected>(result);
  }
  std::vector<std::string> actors_of_changes() {
    const auto piece = as<Piece>(service.send(ReadRange{Subject::kChanges, "", position_of({})}));
    std::vector<std::string> all;
    for_each_record(piece.records, [&](ByteView record) {
      all.push_back(words(decode_actor(decode_change(record).value().who)));
    });
    return all;
  }
};

TEST_F(Who, HoldersAndWaitersShowTheirPrincipalHostAndSecondThroughASnapshot) {
  User runner = user_at("runners", kSeventh);
  User batch = user_at("batch", kSixth);
  runner.hold("m");
  service.machine.note_date(kNoon + 61'999ms);
  const Handle entry = batch.queue("m");
  service.send(Goodbye{runner.id}, runner.caller);
  reload();
  const Inspected found = inspect("m");
  EXPECT_EQ(words(found.holders.at(0)), "runners 10.0.0.7 12:00:00.000");
  EXPECT_EQ(words(found.waiters.at(0).by), "batch fd00::6 12:01:01.000");
  EXPECT_EQ(found.waiters.at(0).waiter, entry.token);
  batch.hold("n");
  EXPECT_EQ(words(inspect("n").holders.at(0)), "batch fd00::6 12:01:01.000");
}

TEST_F(Who, AChangeNamesWhoeverMadeItAndAnExpiryNamesTheHolder) {
  User runner = user_at("runners", kSeventh);
  User oncall = user_at("oncall", kNinth);
  runner.hold("m");
  service.machine.note_date(kNoon + 500ms);
  oncall.write(Revoke{"m"});
  service.machine.note_date(kNoon + 2s);
  service.pass(2s);
  EXPECT_THAT(actors_of_changes(),
              ElementsAre("runners 10.0.0.7 12:00:00.250", "oncall 10.0.0.9 12:00:00.500",
                          "runners 10.0.0.7 12:00:02.000"));
}

TEST_F(Who, AnAdoptionChangesTheHolderAndANewValueDoesNot) {
  User first = user_at("first", kSeventh);
  User second = user_at("second", kNinth);
  const Handle lease = first.hold("m");
  service.machine.note_date(kNoon + 1min);
  second.write(SetValue{lease, "v"});
  EXPECT_EQ(words(inspect("m").holders.at(0)), "first 10.0.0.7 12:00:00.000");
  first.write(HandOff{lease});
  second.write(Adopt{lease, second.new_secret()});
  EXPECT_EQ(words(inspect("m").holders.at(0)), "second 10.0.0.9 12:01:00.000");
}

TEST_F(Who, AGatewayCannotHideItsOwnAddress) {
  User gateway = user_at("web", kNinth);
  gateway.write(Relay{.operation = Acquire{"m", {1}, {1s}}, .host = kSixth});
  EXPECT_EQ(host_text(inspect("m").holders.at(0).host), "fd00::6 via 10.0.0.9");
  EXPECT_EQ(reason(gateway.write(Relay{.operation = Acquire{"n", {1}, {1s}}, .host = "x"})),
            Reason::kInvalid);
}

TEST_F(Who, TheLeaseOfARemovedPrincipalShowsItsNumber) {
  user_at("gone", kSeventh).hold("m");
  ada.write(Administer{"gone", Administer::Remove{}});
  EXPECT_EQ(inspect("m").holders.at(0).principal, "(number 2)");
}

TEST_F(Who, PagesShowEveryHolderAndWaiterOnceAtTheLargestSizes) {
  const Bytes name(kMaxName, 'n');
  User user = user_at(Bytes(kMaxPrincipalName, 'p'), kSixth);
  const auto claim = [&](Terms terms) {
    return user.write(Relay{.operation = Acquire{name, {1}, std::move(terms), 1h}, .host = kSixth});
  };
  std::vector<Token> holders;
  std::vector<Token> entries;
  for (std::size_t i = 0; i < 60; ++i) {
    holders.push_back(
        as<Granted>(claim({1min, kShared, Bytes(i % 20 == 0 ? kMaxValue : 0, 'v')})).token);
  }
  for (int i = 0; i < 60; ++i) {
    entries.push_back(as<Queued>(claim({1s})).waiter);
    service.pass(100ms);
    user.write(
        Confirm{{entries[i / 2], {1}}});  // So the wait queue's order is not that of arrival.
  }
  entries.push_back(as<Queued>(bob.write(Preempt{{name, {1}, {1s}, 1h}})).waiter);
  ada.write(Cordon{name, Bytes(kMaxReason, 'r')});
  std::vector<Token> seen;
  for (std::size_t before = 1; before != seen.size();) {
    before = seen.size();
    for (const Holder& holder : inspect(name, seen.empty() ? Token{} : seen.back()).lease.holders) {
      if (holder.limit != kCordonsLimit) seen.push_back(holder.token);
    }
  }
  EXPECT_EQ(std::exchange(seen, {}), holders);
  for (std::size_t before = 1; before != seen.size();) {
    before = seen.size();
    for (const auto& waiter : inspect(name, seen.empty() ? Token{} : seen.back(), true).waiters) {
      seen.push_back(waiter.waiter);
    }
  }
  EXPECT_EQ(seen, entries);
}

TEST_F(Who, CountsGrantsAndHowTheyEnd) {
  ada.release(ada.hold("a"));
  ada.write(SetValue{ada.hold("b"), "v"});
  ada.hold("c");
  ada.write(Revoke{"c"});
  ada.write(Cordon{"d"});
  ada.write(Uncordon{"d"});
  service.pass(2s);
  reload();
  const auto [grants, releases, expiries, revocations] = service.machine.census().tally;
  EXPECT_THAT((std::array{grants, releases, expiries, revocations}), ElementsAre(3, 1, 2, 1));
}

TEST_F(Who, RecordsTheActionsOfOperatorsThatTookEffect) {
  User oncall = user_at("oncall", kNinth);
  ada.hold("m");
  bob.queue("m");
  oncall.write(ClearWaitQueue{"m"});
  oncall.write(ClearWaitQueue{"m"});
  oncall.write(Administer{"default", Administer::Remove{}});  // It is denied.
  nopaxos::ClusterConfig config = first_config(support::with_long_leases({.max_waiters = 5}));
  service.machine.configure(config);
  reload();
  std::vector<std::string> all;
  for (const Action& action : as<Actions>(service.send(ListActions{})).actions) {
    all.push_back(action.by.principal + " " + action.kind + " " + action.subject + " " +
                  action.detail);
  }
  EXPECT_THAT(all, ElementsAre("operator upgrade  cluster_version=5",
                               "operator add-principal oncall admin=*", "oncall revoke m waiters=1",
                               "operator set-limit  max_waiters=5"));
  User narrow = user_with({{{Right::kAdmin, "m"}}});
  EXPECT_EQ(reason(service.send(ListActions{}, narrow.caller)), Reason::kDenied);
}

TEST(Upgrade, FromVersion2IsRecordedAsAnAction) {
  Service service({}, nopaxos::kVersion1);
  nopaxos::ClusterConfig config = founding_config({});
  config.version = nopaxos::kVersion2;
  service.machine.configure(config);
  service.machine.configure(upgraded_config(config, {.max_waiters = 5}));
  std::vector<std::string> all;
  for (const Action& action : as<Actions>(service.send(ListActions{})).actions) {
    all.push_back(action.kind + " " + action.detail);
  }
  EXPECT_THAT(all, ElementsAre("init cluster_version=2", "upgrade cluster_version=5"));
}

TEST_F(Who, KeepsOnlyTheLatestActionsAndEachFitsAnAnswer) {
  Policy policy{.quota = kUsualQuota};
  for (char c = 'a'; c < 'e'; ++c) policy.permits.push_back({Right::kRead, Bytes(175, c)});
  for (std::size_t i = 0; i < kMaxActions + 9; ++i)
    ada.write(Administer{"default", Administer::Amend{policy}});
  reload();
  const auto page = as<Actions>(service.send(ListActions{}));
  EXPECT_EQ(page.actions.at(0).number, 11);
  EXPECT_TRUE(page.more);
}

TEST_F(OldLog, NothingOfHostsOrDatesIsStoredBeforeTheUpgradeIsFinalized) {
  Service undated({}, nopaxos::kVersion1);
  User twin(undated);
  [[maybe_unused]] const std::array others{User(undated), User(undated)};
  service.machine.note_date(kNoon);
  EXPECT_TRUE(needs_finalize(as<Failed>(service.send(RegisterFrom{{1}, {}, kSeventh}))));
  ada.hold("m");
  twin.hold("m");
  EXPECT_EQ(snapshot_of(service.machine), snapshot_of(undated.machine));
}

TEST_F(Who, APreemptionOfManyHoldersIsAnActionSinceSomeOfItsChangesNameNobody) {
  for (int i = 0; i < 40; ++i) User(service).hold("m", {1min, kShared});
  as<Queued>(user_at("boss", kNinth).write(Preempt{{"m", {9}, {1s}, 1min}}));
  const Action last = as<Actions>(service.send(ListActions{})).actions.back();
  EXPECT_EQ(last.kind + " " + last.subject + " " + last.detail, "revoke m holders=40");
  EXPECT_EQ(words(last.by), "boss 10.0.0.9 12:00:00.250");
}

}  // namespace
}  // namespace tidelock::leases
