// Logs that lead the lease machine down its rarer paths, from cluster version 2 on. Some of these
// answers are bugs. They are pinned like the others, since only a new cluster version may mend
// them.
#include "golden/version_2/story.h"

namespace tidelock::leases {
namespace {

TEST_P(GoldenLog, EveryEventMeetsAGangInEveryStage) {
  std::vector events = events_from_holders();
  std::ranges::move(events_from_others(), std::back_inserter(events));
  Story story(GetParam());
  story.notes().hash_state_every(10);
  for (const auto& [title, happen] : events) {
    // A gang of up to 32 is moved by its own requests, and a larger one in the background.
    for (const int size : {3, 32, 33, 70}) {
      for (int stage = 0; stage <= int(GangStage::kEnding); ++stage) {
        StoryGang gang(story, story.owner, "job", 0, size);
        bring_to(GangStage(stage), story, gang);
        happen(story, gang);
        for (const Bytes& name : {gang.last, gang.job}) story.look(name);
        gang.fill();
        for (const Duration pause : {0ms, 2ms, 2ms, 2ms}) {
          story.slot(pause);
          story.write(story.owner, gang.step(GangStep::Confirm{}));
          for (const Bytes& name : {gang.last, gang.job}) story.look(name);
        }
        for (const Bytes& name : {gang.last, Bytes("m/0000")})
          story.write(story.admin, Uncordon{name});
        story.ticks(60, 100ms);
        story.look(gang.last);
      }
    }
    story.checkpoint(title);
  }
  golden::expect_as_recorded("log-gang-events.txt", story.text());
}

TEST_P(GoldenLog, LargeGangsShareOneQueueOfWork) {
  Story story(GetParam());
  StoryGang large(story, story.owner, "large", 0, 3000);
  StoryGang wordy(story, story.rival, "wordy", 0, 200, Bytes(200, 'w'));
  StoryGang small(story, story.admin, "small", 2999, 2);
  // The gang that begins first is the last to have all its names.
  for (StoryGang* gang : {&small, &wordy, &large}) gang->begin(10s);
  std::ranges::reverse(wordy.plan.parts);
  for (StoryGang* gang : {&large, &wordy, &small}) gang->fill();
  for (int round = 0; round < 4; ++round) {
    if (round == 2) story.write(story.owner, Release{large.lease});
    for (const Duration pause : {0us, 3us, 9us, 700us, 5000us, 9000us}) {
      story.slot(pause);
      for (const StoryGang* gang : {&small, &wordy, &large}) {
        story.write(gang->client, gang->step(GangStep::Confirm{}));
        story.look(gang->job);
        story.look(gang->last);
      }
    }
    story.checkpoint("three gangs at work");
  }
  golden::expect_as_recorded("log-gang-queue.txt", story.text());
}

TEST_P(GoldenLog, GangsMeetQuotasAndRights) {
  Story story(GetParam());
  const Policy policy{{{Right::kHold, "job"}, {Right::kHold, "m/"}}, {.leases = 8, .waiters = 3}};
  const Result added = story.write(story.admin, Administer{"p", Administer::Add{policy, 1}});
  Transcript::Client bounded = story.connect(std::get<Principal>(added).credential);
  for (const int size : {3, 4, 7, 8}) {
    for (const Millis wait : {0s, 1s}) {
      StoryGang gang(story, bounded, "job", 0, size);
      gang.begin(wait);
      gang.fill();
      gang.confirm_beyond(GangStage::kGranting);
      story.ticks(50, 100ms);
    }
  }
  StoryGang hidden(story, story.admin, "job", 0, 2, "hidden/");
  bring_to(GangStage::kHeld, story, hidden);
  story.ask(bounded, ReadGang{"job"});
  story.write(bounded, Renew{hidden.lease});
  story.checkpoint("gangs at and beyond a principal's quotas and rights");
  golden::expect_as_recorded("log-gang-quotas.txt", story.text());
}

// Each change of a gang's holder makes a change for every member.
TEST_P(GoldenLog, AHistoryOfOverAMillionChangesShrinksByAge) {
  Story story(GetParam(), {.max_changes = 2'000'000});
  StoryGang gang(story, story.owner, "job", 0, 10'000);
  gang.begin(0s);
  gang.fill();
  story.ticks(3, 100ms);
  gang.confirm_beyond(GangStage::kWaiting);
  for (int turn = 0; turn < 54; ++turn) {
    const Handle ticket = story.win(story.owner, Transfer{gang.lease, kStorySecret});
    gang.lease = story.win(story.owner, Redeem{ticket, kStorySecret, 1min});
    story.ticks(turn < 50 ? 3 : 70, 100ms);
    story.ask(story.owner, Watch{"", Revision{}});
  }
  story.checkpoint("1,080,000 changes");
  golden::expect_as_recorded("log-long-history.txt", story.text());
}

TEST_P(GoldenLog, ReceiptsOfWaitsPreemptionsAndAdoptions) {
  Story story(GetParam());
  story.notes().hash_state_every(1);
  std::uint64_t key = 0;
  Transcript::Client gateway = story.connect_from(kOperator, 'g');
  const Acquire acquire{"name", kStorySecret, {1s}, 5s};
  for (const LeaseOperation& first : {LeaseOperation(acquire), LeaseOperation(Preempt{acquire})}) {
    for (const std::string_view ending : {"granted", "given up", "cleared", "lapsed", "unmet"}) {
      const Handle held = story.acquire(story.owner, "name", 1s);
      const Handle waiter = story.win(story.admin, keyed(++key, first));
      // The retry comes through another gateway, while the notices go to the first.
      story.write(gateway, keyed(key, first, 2));
      story.write(gateway, keyed(key, Confirm{waiter}, 2));
      if (ending == "given up") story.write(story.admin, keyed(key, Release{waiter}));
      if (ending == "cleared") story.write(story.admin, ClearWaitQueue{"name"});
      story.ticks(ending == "lapsed" ? 60 : 11, 100ms);
      Relay confirm = keyed(key, Confirm{waiter}, 2);
      if (ending == "unmet") confirm.condition = {"name", held.token};
      for (const Relay& relay : {confirm, keyed(key, Release{waiter}), keyed(key, first, 3)}) {
        story.write(gateway, relay);
      }
      story.look("name");
      story.ticks(20, 100ms);
    }
    story.checkpoint("a keyed wait, and each way in which it ends");
  }

  const Adopt adopt{story.acquire(story.owner, "name", 1s), kHeirsSecret};
  const Handle ticket{story.win(story.admin, keyed(++key, adopt)).token, kHeirsSecret};
  for (int tries = 0; tries < 3; ++tries) {
    story.ticks(5, 100ms);
    story.write(gateway, keyed(key, Adopt{ticket, kHeirsSecret}, 2));
    story.write(gateway, Relay{Adopt{ticket, kHeirsSecret}});
    story.write(gateway, keyed(key, adopt, 2));
  }
  story.checkpoint("a keyed adoption");

  story.notes().hash_state_every(100);
  for (std::uint64_t odd = 101; odd < 200; odd += 2) story.write(story.owner, keyed(odd, acquire));
  story.ticks(2999, 100ms);
  for (int tick = 0; tick < 3; ++tick) {
    story.write(story.owner, keyed(101, acquire));
    story.slot(100ms);
  }
  for (std::uint64_t any = 90; any < 210; ++any) story.write(story.owner, keyed(any, acquire));
  story.checkpoint("receipts are forgotten");
  golden::expect_as_recorded("log-receipts.txt", story.text());
}

TEST_P(GoldenLog, AKeyedWaitOutlastsThePauseOfANewCluster) {
  Limits limits = Story::with_short_history();
  limits.max_ttl = 1s;
  Story story(GetParam(), limits);
  story.machine().wait_out_predecessor(1000);
  for (std::uint64_t salt = 1; salt <= 4; ++salt) {
    story.write(story.owner, keyed(1, Acquire{"patient", {salt}, {1s}, 5s}, salt));
    story.write(story.owner, keyed(2, Acquire{"impatient", {salt}, {1s}}, salt));
    story.write(story.admin, keyed(3, Preempt{{"preempted", {salt}, {1s}, 5s}}, salt));
    story.ticks(6, 100ms);
  }
  story.checkpoint("each attempt has a salt and a secret of its own");
  golden::expect_as_recorded("log-receipts-in-pause.txt", story.text());
}

TEST_P(GoldenLog, OperatorsActOnCrowdedNames) {
  Story story(GetParam());
  story.notes().hash_state_every(20);
  const Preempt preempt{{"name", kStorySecret, {1s}, 10s}};
  for (const Operation& action :
       std::initializer_list<Operation>{Revoke{"name"}, preempt, Relay{preempt, {}, {}, "user"},
                                        ClearWaitQueue{"name"}, Cordon{"name"}}) {
    for (const int crowd : {1, 2, 32, 33, 300}) {
      for (int i = 0; i < 2 * crowd; ++i) {
        const Terms terms{3s, i < crowd ? kShared : kExclusive};
        story.write(story.owner, Relay{Acquire{"name", kStorySecret, terms, 4s}, {}, {}, "user"});
      }
      for (int times = 0; times < 2; ++times) {
        const Handle waiter = story.win(story.admin, action);
        story.look("name");
        story.ticks(16, 100ms);
        story.write(story.rival, Confirm{waiter});
        story.look("name");
      }
      story.write(story.admin, Uncordon{"name"});
      story.ticks(120, 100ms);
    }
    story.checkpoint("one action on 1 to 300 holders, and as many waiters");
  }
  golden::expect_as_recorded("log-crowded-names.txt", story.text());
}

TEST_P(GoldenLog, ReservationsOutliveTheirKeyAndItsTerms) {
  Story story(GetParam());
  story.notes().hash_state_every(10);
  const Administer::Edit shorter{.quotas_set = 1 << 6, .quota = {.ttl = 1s}};
  const Administer::Edit demoted{.dropped = {""}, .added = {{Right::kHold, ""}}, .force = true};
  Serial serial = 0;
  for (const auto& change : std::initializer_list<decltype(Administer::change)>{
           Administer::Remove{}, Administer::Rotate{0s, true, 100}, shorter, demoted}) {
    const Administer add{"p", Administer::Add{{{{Right::kAdmin, ""}}}, ++serial}};
    Transcript::Client scheduler =
        story.connect(std::get<Principal>(story.write(story.admin, add)).credential);
    story.acquire(story.owner, "name", 1s);
    const Handle waiter = story.acquire(story.rival, "name", 1s);
    const Handle reserved = story.win(scheduler, Preempt{{"name", kStorySecret, {40s}, 1min}});
    story.write(story.admin, Administer{"p", change});
    for (int second = 0; second < 90; ++second) {
      story.ticks(10, 100ms);
      if (second == 5) story.write(scheduler, Confirm{reserved});
      story.write(story.rival, Confirm{waiter});
      story.write(story.owner, Acquire{"name", kStorySecret, {100ms}});
      story.look("name");
    }
    story.write(story.admin, Administer{"p", Administer::Remove{}});
    story.ticks(2, 100ms);
    story.checkpoint("a preemptor's principal is changed");
  }
  golden::expect_as_recorded("log-reservations.txt", story.text());
}

TEST_P(GoldenLog, TheLogOfActionsCutsAndForgets) {
  Story story(GetParam());
  Policy wide{.quota = kUsualQuota};
  for (char letter = 'a'; letter < 'q'; ++letter)
    wide.permits.push_back({Right::kHold, Bytes(43, letter)});
  story.write(story.admin, Administer{"wide", Administer::Add{wide, 1}});
  story.look("name");
  story.checkpoint("a long detail");
  for (std::uint32_t rate = 1; rate <= 4200; ++rate) {
    story.write(story.admin, Administer{"wide", Administer::Edit{.quotas_set = 1 << 3,
                                                                 .quota = {.rate = rate}}});
  }
  for (const std::uint64_t after : {0, 100, 110, 4200, 5000})
    story.ask(story.admin, ListActions{after});
  story.checkpoint("more actions than are kept");
  golden::expect_as_recorded("log-actions.txt", story.text());
}

TEST_P(GoldenLog, NewRequestsAtAndBeyondEachBound) {
  Story story(GetParam());
  const Handle lease = story.acquire(story.admin, "job", 1min);
  const auto step = [&](const decltype(GangStep::step)& step) {
    story.write(story.admin, GangStep{lease, {1}, step});
  };
  for (const std::uint32_t over : {0, 1}) {
    const Bytes name(255 + over, 'n');
    for (const Operation& operation : std::initializer_list<Operation>{
             SetValue{lease, Bytes(256 + over, 'v')}, Cordon{"c", Bytes(128 + over, 'r')},
             Cordon{name}, Uncordon{name}, Preempt{{"p", {1}, {1s}, Millis(1 - over)}},
             Conditional{{name, {1}}, Renew{lease}},
             Relay{Renew{lease}, {}, {}, Bytes(16 + over, 'h')}}) {
      story.write(story.admin, operation);
    }
    const auto beat = [&](std::uint64_t number, std::size_t joins, std::size_t leases,
                          std::size_t waiters) {
      return KeepAlive{
          story.admin.id,        {number}, {}, 0, {joins, {255, lease}}, Bytes(leases, '\xff'),
          Bytes(waiters, '\xff')};
    };
    for (const Request& request : std::initializer_list<Request>{
             beat(1 - over, 0, 0, 0), beat(2, 48 + over, 0, 0), beat(3, 0, 32 + over, 0),
             beat(4, 0, 0, 32 + over), Inspect{{name}}, ReadGang{name},
             RegisterFrom{{2}, {}, Bytes(4 + over, 'h')}, ReadRange{Subject::kChanges, name},
             ReadRange{Subject::kChanges, "", Bytes(8 + over, '\0')},
             ReadRange{Subject::kNames, "", name},
             ReadRange{Subject::kHolders, "", "", Bytes(264 + over, 'n')}}) {
      story.ask(story.admin, request);
    }
    step(GangStep::Begin{16'384 + over, 1s});
    GangStep::Add part;
    for (std::uint32_t i = 0; i < 64 + over; ++i)
      pack_name(part.names, "", fmt::format("{:02}", i));
    step(part);
  }
  step(GangStep::Begin{0, 1s});
  step(GangStep::Begin{1, Millis::max()});
  for (const char* member : {"job", "bad name", "00"}) {
    GangStep::Add part{.first = 100};
    pack_name(part.names, "", member);
    step(part);
  }
  AcquireAll largest{.terms = {1s, 1, Bytes(256, 'v')}};
  for (char letter = 'a'; letter < 'q'; ++letter)
    largest.members.push_back({Bytes(42, letter), {1}});
  for (std::size_t size = 1; size < 60; ++size)
    story.write(story.admin, Conditional{{Bytes(size, 'c'), {1}}, largest});
  story.checkpoint("bounds");
  golden::expect_as_recorded("log-new-bounds.txt", story.text());
}

TEST_P(GoldenLog, KeepAlivesOfManySeatsAndALongLine) {
  Story story(GetParam());
  std::vector<KeepAlive> groups;
  for (std::uint32_t group = 0; group < 40; ++group) {
    KeepAlive& request = groups.emplace_back(KeepAlive{.client = story.owner.id, .group = group});
    for (Seat seat = 0; seat < (group < 38 ? 48 : 1); ++seat) {
      const bool waits = group % 2 == 1;
      const Bytes name = waits ? "0/0" : fmt::format("{}/{}", group, seat);
      request.joins.push_back(
          {seat, story.win(story.owner, Relay{Acquire{name, kStorySecret, {1s}, 1min}})});
      add_seat(waits ? request.waiters : request.leases, seat);
    }
  }
  for (std::size_t round = 0; round < 40; ++round) {
    for (KeepAlive& request : std::span(groups).subspan(round)) {
      ++request.beat;
      story.slot(7ms, {{story.owner.caller, wire::encode<Request>(request)}});
      request.joins.clear();
    }
    story.ticks(2, 100ms);
    if (round % 20 == 9) story.checkpoint("one group after another falls silent");
  }
  story.ticks(700, 100ms);
  story.ask(story.owner, groups.back());
  story.checkpoint("the groups are forgotten");
  golden::expect_as_recorded("log-keep-alives.txt", story.text());
}

}  // namespace
}  // namespace tidelock::leases
