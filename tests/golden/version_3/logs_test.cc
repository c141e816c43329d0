// Logs of the rules that cluster version 3 adds, and of the state that it inherits from version 2.
#include "golden/version_2/random_logs.h"
#include "golden/version_2/story.h"

namespace tidelock::leases {
namespace {

// Little lease time passes in half of the runs, so that the upgrade meets gangs half done.
TEST_P(GoldenLog, FleetsLiveThroughEachWayToVersion3) {
  std::string text;
  for (int run = 0; run < 24; ++run) {
    const Limits& limits = run % 3 == 0 ? kCramped : kRoomy;
    const bool is_hurried = run % 2 == 1;
    Transcript log(limits, GetParam(), nopaxos::kVersion2);
    log.notes().hash_state_every(50);
    if (run % 4 < 2) log.machine().reset();  // That takes it back to version 1.
    if (is_hurried) log.between_requests = 0s;
    Fleet fleet(log, {.longest_tick = is_hurried ? 8us : 200ms, .largest_gang = 10U + 3 * run});
    fleet.act(300 + 37 * run);
    if (run % 4 < 2) {
      log.machine().configure(at_version(run % 8 < 4 ? 2 : 3, first_config(limits)));
      fleet.act(500);
    }
    upgrade(log);
    log.checkpoint("just after the upgrade");
    for (int round = 0; round < 4; ++round) {
      fleet.act(400);
      log.ticks(log.below(40), 100ms);
    }
    log.checkpoint("version 3");
    text += log.text();
  }
  golden::expect_as_recorded("log-upgrades.txt", text);
}

TEST_P(GoldenLog, TheUpgradeComesJustBeforeOrAfterEveryEventOfAGang) {
  std::vector events = events_from_holders();
  std::ranges::move(events_from_others(), std::back_inserter(events));
  std::string text;
  for (const auto& [title, happen] : events) {
    std::uint64_t digest = 0;
    for (const bool upgrades_first : {true, false}) {
      for (int stage = 0; stage <= int(GangStage::kEnding); ++stage) {
        Story story(GetParam(), Story::with_short_history(), nopaxos::kVersion2);
        StoryGang gang(story, story.owner, "job", 0, 70);
        bring_to(GangStage(stage), story, gang);
        if (upgrades_first) upgrade(story);
        happen(story, gang);
        if (!upgrades_first) upgrade(story);
        story.checkpoint("upgraded");
        StoryGang later(story, story.rival, "next", 60, 20);
        later.begin(5s);
        for (StoryGang* each : {&later, &gang}) each->fill();
        for (const Duration pause : {0ms, 2ms, 2ms, 100ms}) {
          for (const StoryGang* each : {&later, &gang}) {
            story.write(each->client, each->step(GangStep::Confirm{}));
            story.look(each->last);
          }
          story.slot(pause);
        }
        story.ticks(60, 100ms);
        story.look(gang.last);
        story.checkpoint("ended");
        digest = storage::checksum(story.text(), digest);
      }
    }
    text += fmt::format("{} {:016x}\n", title, digest);
  }
  golden::expect_as_recorded("log-gang-upgrades.txt", text);
}

// Members follow their lease in the background, so these changes pile up behind it.
TEST_P(GoldenLog, AGangChangesHandsFasterThanItsMembersFollow) {
  Story story(GetParam());
  story.notes().hash_state_every(20);
  for (const int turns : {1, 3, 20, 70}) {
    StoryGang gang(story, story.owner, "job", 0, 600);
    bring_to(GangStage::kHeld, story, gang);
    for (int turn = 0; turn < turns; ++turn) {
      Transcript::Client& heir = turn % 2 == 0 ? story.admin : story.rival;
      if (story.below(3) == 0) {
        story.write(story.owner, HandOff{gang.lease});
        adopt_gang(story, heir, gang, {100U + turn});
      } else {
        const Handle ticket = story.win(story.owner, Transfer{gang.lease, kStorySecret});
        gang.lease = story.win(heir, Redeem{ticket, kStorySecret, 3s});
      }
      const Bytes member = fmt::format("m/{:04}", story.below(600));
      if (turn % 3 == 0) story.acquire(story.rival, member, 1s);
      story.look(member);
      const Revision newest = std::get<Actions>(story.ask(story.admin, ListActions{})).revision;
      story.ask(story.admin, ReadRange{.until = position_of(newest)});
    }
    story.write(story.owner, Release{gang.lease});
    story.checkpoint("released");
    story.acquire(story.admin, gang.last, 1s);
    story.ticks(250, 100ms);
    story.look(gang.last);
  }
  story.checkpoint("every member has followed");
  golden::expect_as_recorded("log-gang-hands.txt", story.text());
}

TEST_P(GoldenLog, AKeyedWaitJoinsAgainOnceItsPlaceHasEnded) {
  Story story(GetParam());
  story.notes().hash_state_every(20);
  std::uint64_t key = 0;
  const Acquire acquire{"name", kStorySecret, {1s}, 3min};
  for (const int kind : {0, 1, 2}) {
    for (const std::string_view then : {"held", "free", "replaced", "cordoned", "cleared"}) {
      const Handle held = story.acquire(story.owner, "name", 90s);
      LeaseOperation first = acquire;
      if (kind > 0) first = Preempt{acquire, kind == 1 ? std::nullopt : std::optional(held.token)};
      const Handle waiter = story.win(story.admin, keyed(++key, first));
      if (then == "cleared") story.write(story.admin, ClearWaitQueue{"name"});
      if (then == "free" || then == "replaced") story.write(story.owner, Release{held});
      story.ticks(then == "cleared" ? 1 : 700, 100ms);
      if (then == "replaced") story.acquire(story.rival, "name", 5s);
      if (then == "cordoned") story.write(story.admin, Cordon{"name"});
      story.write(story.admin, keyed(key, Confirm{waiter}, kNoSalt.value));
      const Handle second = story.win(story.admin, keyed(key, first, 2));
      story.write(story.admin, keyed(key, Confirm{second}, kNoSalt.value));
      story.write(story.admin, keyed(key, first, 3));
      story.look("name");
      story.write(story.admin, Uncordon{"name"});
      story.ticks(1000, 100ms);
    }
    story.checkpoint("a wait, a preemption of all, or of one");
  }
  golden::expect_as_recorded("log-second-joining.txt", story.text());
}

TEST_P(GoldenLog, KeysFromAClockThatIsAheadAreKeptInHalfOfTheRoom) {
  Limits limits = Story::with_short_history();
  limits.max_results = 60;
  Story story(GetParam(), limits);
  story.notes().hash_state_every(100);
  for (int round = 0; round < 4; ++round) {
    for (std::uint64_t key = 1; key <= 20U * (round + 1); ++key) {
      Relay relay = keyed(key, Acquire{"name", kStorySecret, {100ms}});
      const WallTime made = VersionNotes::kFirstDate + 1h + key * 20s;
      relay.key->date = {std::uint64_t((made - nopaxos::kDateOrigin) / 100ns)};
      story.write(story.owner, relay);
    }
    story.ticks(3300, 100ms);
    story.checkpoint("receipts outlive their five minutes");
  }
  golden::expect_as_recorded("log-early-keys.txt", story.text());
}

TEST_P(GoldenLog, TheOperatorsActionsOutliveAFloodOfOthers) {
  Story story(GetParam());
  const Policy policy{{{Right::kAdmin, ""}}};
  story.write(story.admin, Administer{Bytes(kOperatorsName), Administer::Add{policy, 1}});
  const Result added = story.write(story.admin, Administer{"p", Administer::Add{policy, 2}});
  Transcript::Client scheduler = story.connect(std::get<Principal>(added).credential);
  for (int round = 0; round < 4; ++round) {
    for (int turn = 0; turn < 2100; ++turn) {
      Transcript::Client& client = round < 2 && turn % 100 != 0 ? scheduler : story.admin;
      story.write(client, Cordon{"name"});
      story.write(client, Uncordon{"name"});
      story.slot(1ms);
    }
    for (const std::uint64_t after : {0, 100, 4200, 9000}) {
      story.ask(story.admin, ListOlderActions{after});
      story.ask(scheduler, ListOlderActions{after});
    }
    story.checkpoint("more actions than are kept");
  }
  golden::expect_as_recorded("log-older-actions.txt", story.text());
}

// The other logs mostly have one new request in a slot. Here they contend within it, also for the
// last room in each table, so every answer depends on the order of the slot's requests.
TEST_P(GoldenLog, ACrowdContendsWithinEachSlot) {
  Limits limits = kRoomy;
  limits.max_leases = 70;
  limits.max_waiters = 25;
  Transcript log(limits, GetParam());
  log.notes().hash_state_every(5);
  Dice dice(log);
  std::deque<Transcript::Client> clients;
  while (clients.size() < 40)
    clients.push_back(log.connect(clients.size() % 4 == 0 ? kOperator : Transcript::kDefaultKey));
  std::uint64_t beats = 0;
  const auto name = [&] { return fmt::format("n/{:02}", dice.below(dice.one_in(3) ? 3 : 90)); };
  // It may be that of a grant earlier in the same slot.
  const auto handle = [&] {
    return Handle{{log.machine().census().revision + 8 - dice.below(50)}, kStorySecret};
  };
  const auto acquire = [&] {
    return Acquire{name(),
                   kStorySecret,
                   {Millis(100 + dice.below(900)), dice.one_in(3) ? kShared : kExclusive},
                   Millis(dice.below(3) * 400)};
  };
  const auto next_call = [&](Transcript::Client& client) -> Transcript::Call {
    GangPlan plan;
    const Handle lease = handle();
    EXPECT_FALSE(plan_gang({fmt::format("n/{:02}", lease.token.value % 90), "rack"}, plan));
    const std::array<Operation, 16> writes{
        acquire(),
        acquire(),
        acquire(),
        Release{lease},
        Release{lease},
        Renew{lease},
        Renew{lease},
        Confirm{lease},
        AcquireAll{{{name(), kStorySecret}, {name(), kStorySecret}}, {1s}},
        Conditional{{name(), lease.token}, acquire()},
        keyed(dice.below(200), acquire()),
        Preempt{acquire()},
        Transfer{lease, kStorySecret},
        GangStep{lease, plan.digest, GangStep::Begin{plan.size, 1s}},
        GangStep{lease, plan.digest, plan.parts.at(0)},
        GangStep{lease, plan.digest, GangStep::Confirm{}}};
    const std::array<Request, 4> others{
        Get{name()}, Get{"n/00"}, Validate{name(), lease.token},
        KeepAlive{
            client.id, {++beats}, client.acknowledged, 0, {{Seat(dice.below(8)), lease}}, "\xff"}};
    if (dice.one_in(4)) return {client.caller, wire::encode(others[dice.below(others.size())])};
    return Transcript::next_write(client, writes[dice.below(writes.size())]);
  };
  for (int slot = 1; slot <= 1500; ++slot) {
    std::vector<Transcript::Call> calls;
    for (std::uint32_t left = dice.few(60); left > 0; --left)
      calls.push_back(next_call(dice.pick(clients)));
    log.slot(Millis(dice.below(60)), calls);
    if (slot % 300 == 0) log.checkpoint("up to 60 requests in a slot");
  }
  golden::expect_as_recorded("log-crowded-slots.txt", log.text());
}

TEST_P(GoldenLog, RequestsMeetWorkThatIsOverdue) {
  Story story(GetParam(), Story::with_short_history(), nopaxos::kVersion2);
  story.notes().hash_state_every(100);
  for (int i = 0; i < 300; ++i)
    story.write(story.owner, Relay{Acquire{"pool", kStorySecret, {1s, kShared}}});
  story.write(story.admin, Revoke{"pool"});
  upgrade(story);
  story.ticks(12, 100ms);
  story.checkpoint("revocations that version 2 left to the sweep");

  StoryGang revoked(story, story.owner, "revoked", 0, 600);
  bring_to(GangStage::kHeld, story, revoked);
  story.write(story.admin, Revoke{revoked.job});
  story.write(story.owner, Release{revoked.lease});
  story.ticks(50, 100ms);
  story.look(revoked.last);
  story.checkpoint("a gang is released before its members follow its revocation");

  const Handle blocker = story.acquire(story.rival, "m/0000", 1min);
  std::deque<StoryGang> gangs;
  for (int i = 0; i < 80; ++i) {
    gangs.emplace_back(story, story.owner, fmt::format("job/{}", i), 0, 40).begin(1min);
    gangs.back().fill();
  }
  for (const StoryGang& gang : gangs) story.write(story.owner, Release{gang.lease});
  story.write(story.rival, Release{blocker});
  for (const char* name : {"m/0000", "m/0039", "m/0039", "m/0039"})
    story.write(story.rival, Acquire{name, kStorySecret, {1s}});
  story.ticks(50, 100ms);
  story.checkpoint("lines are full of ended gangs");

  std::vector<Handle> waiters;
  for (int i = 0; i < 300; ++i) {
    const Bytes name = fmt::format("held/{}", i);
    story.acquire(story.owner, name, 10s);
    waiters.push_back(story.win(story.rival, Acquire{name, kStorySecret, {1s}, 4s}));
  }
  StoryGang expiring(story, story.owner, "expiring", 0, 600);
  bring_to(GangStage::kHeld, story, expiring);
  story.ticks(39, 100ms);
  story.slot(100ms - 1us);
  story.write(story.owner, Transfer{expiring.lease, kStorySecret});
  story.slot(1us);
  for (auto waiter = waiters.rbegin(); waiter != waiters.rend(); ++waiter)
    story.write(story.rival, Confirm{*waiter});
  story.checkpoint("places and a gang at work end in one slot");
  golden::expect_as_recorded("log-overdue.txt", story.text());
}

TEST_P(GoldenLog, LongHistoriesAndLongNamesAreReadInPages) {
  Story story(GetParam(), golden::kLimits);
  for (int i = 0; i < 13'000; ++i) {
    story.write(story.owner, Release{story.acquire(
                                 story.owner, fmt::format("machine/{:04}", i * 7 % 5000), 1s)});
  }
  for (int round = 0; round < 20; ++round) {
    const ReadRange range{Subject::kChanges, round % 4 == 3 ? "machine/1" : "machine/123",
                          position_of({})};
    story.ask(story.admin, range);
    std::vector<Bytes> pieces;
    const Bytes query = wire::encode<Query>(range);
    story.machine().fetch({story.admin.caller, {.pieces = 32, .query = query}}, pieces);
    for (const Bytes& piece : pieces) story.note_unlogged(piece);
  }
  StoryGang gang(story, story.owner, "job", 0, 1);
  std::vector<Bytes> names;
  for (char letter = 'a'; letter <= 'z'; ++letter) names.emplace_back(200, letter);
  ASSERT_FALSE(plan_gang(names, gang.plan = {}));
  bring_to(GangStage::kHeld, story, gang);
  story.ask(story.admin, ReadGang{"job", 0, 26});
  story.checkpoint("narrow prefixes, and members that fill a page");
  golden::expect_as_recorded("log-long-reads.txt", story.text());
}

}  // namespace
}  // namespace tidelock::leases
