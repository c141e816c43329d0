// Logs of the rules that cluster version 4 adds: lanes, doubt, records and anchors. Some of these
// answers are bugs. No log has the entry that crashes release 0.5.0, since that has no result.
#include "golden/version_2/random_logs.h"
#include "golden/version_2/story.h"

namespace tidelock::leases {
namespace {

TEST_P(GoldenLog, AFleetGoesOverToLanes) {
  Transcript log(kRoomy, GetParam());
  log.spread_from(30);
  Fleet fleet(log, {.largest_gang = 40});
  run_rounds(log, fleet, 2, "every request");
  log.restore(golden::recorded("snapshot-of-lanes.bin", [&] { return log.snapshot(); }));
  log.checkpoint("restored");
  run_rounds(log, fleet, 1, "every request");
  golden::expect_as_recorded("log-fleet-lanes.txt", log.text());
}

// The tokens show at which slot the lanes begin, and which lane has a name.
TEST_P(GoldenLog, ALargeStateGoesOverToLanesByItself) {
  Transcript log(golden::kLimits, GetParam());
  std::vector<Transcript::Client> clients;
  while (clients.size() < 50) clients.push_back(log.connect(kOperator));
  for (int name = 0; name < 68'000;) {
    std::vector<Transcript::Call> calls;
    calls.reserve(clients.size());
    for (Transcript::Client& client : clients) {
      calls.push_back(
          Transcript::next_write(client, Acquire{fmt::format("n/{}", name++), kStorySecret, {2s}}));
    }
    log.slot(1ms, calls);
  }
  log.checkpoint("over 65,536 leases");
  log.ticks(40, 100ms);
  log.checkpoint("all have expired");
  golden::expect_as_recorded("log-large-state.txt", log.text());
}

TEST_P(GoldenLog, FleetsComeInAndOutOfDoubt) {
  std::string text;
  OverdueTally overdue;
  for (int run = 0; run < 24; ++run) {
    Transcript log(run % 6 == 0 ? kCramped : kRoomy, GetParam());
    log.notes().hash_state_every(50);
    if (run % 2 == 1) log.spread_from(run);
    if (run % 4 == 0) log.between_requests = 0s;
    Fleet fleet(log, {.longest_tick = std::array{200ms, 40ms, 900ms}[run % 3],
                      .largest_gang = 2U + 3 * run});
    for (int spell = 0; spell < 8; ++spell) {
      log.notes().set_doubt(spell % 4 != 3);
      fleet.act(400);
      log.ticks(log.below(30), 100ms);
      if (spell % 4 != 2) continue;
      overdue += log.machine().census().overdue;
      log.checkpoint("in doubt");
    }
    log.ticks(40, 100ms);
    log.checkpoint("the doubt has passed");
    text += log.text();
  }
  golden::expect_as_recorded("log-fleet-doubt.txt", text);
  EXPECT_GT(overdue.renewed, 100U);
  EXPECT_GT(overdue.yielded, 100U);
}

TEST_P(GoldenLog, AFleetGoesOnInDoubtFromASnapshotOfTheRelease) {
  Transcript log(kRoomy, GetParam());
  log.spread_from(10);
  log.notes().set_doubt(true);
  Fleet fleet(log, {.largest_gang = 40});
  fleet.act(3000);
  log.restore(golden::recorded("snapshot-in-doubt.bin", [&] { return log.snapshot(); }));
  log.checkpoint("restored");
  fleet.act(1000);
  log.ticks(700, 100ms);
  log.checkpoint("no lease is overdue for more than a minute");
  golden::expect_as_recorded("log-doubt-after-snapshot.txt", log.text());
}

void set_rival_time(Story& story, Millis time) {
  story.write(story.admin, Administer{"default", Administer::RivalTime{time}});
}

// The gang's lease is 4 s long, so it is overdue at the event, or becomes so afterwards.
TEST_P(GoldenLog, EveryEventMeetsAGangInDoubt) {
  std::vector events = events_from_holders();
  std::ranges::move(events_from_others(), std::back_inserter(events));
  std::string text;
  for (const auto& [title, happen] : events) {
    std::uint64_t digest = 0;
    for (const auto& [size, silence] : {std::pair(3, 25), {3, 45}, {70, 25}, {70, 45}}) {
      for (int stage = 0; stage <= int(GangStage::kEnding); ++stage) {
        Story story(GetParam());
        set_rival_time(story, 1s);
        StoryGang gang(story, story.owner, "job", 0, size);
        bring_to(GangStage(stage), story, gang);
        story.notes().set_doubt(true);
        story.ticks(silence, 100ms);
        happen(story, gang);
        story.checkpoint("in doubt");
        const Handle waiter = story.acquire(story.admin, gang.last, 1s);
        for (int round = 0; round < 8; ++round) {
          story.ticks(4, 100ms);
          story.write(story.admin, Confirm{waiter});
          story.look(gang.last);
        }
        story.write(story.owner, Renew{gang.lease});
        story.notes().set_doubt(false);
        story.ticks(60, 100ms);
        story.look(gang.job);
        story.checkpoint("the doubt has passed");
        digest = storage::checksum(story.text(), digest);
      }
    }
    text += fmt::format("{} {:016x}\n", title, digest);
  }
  golden::expect_as_recorded("log-gangs-in-doubt.txt", text);
}

// Each rival calls twice a second, for a name whose holders and waiting gangs have fallen silent.
TEST_P(GoldenLog, RivalsMeetOverdueHolders) {
  using Rival = std::function<Operation(Token first_holder)>;
  const Terms shared{1s, 1000};
  const std::vector<std::pair<std::string_view, Rival>> rivals{
      {"tries",
       [](Token) {
         return Acquire{"m/0000", kStorySecret, {1s}};
       }},
      {"waits",
       [](Token) {
         return Acquire{"m/0000", kStorySecret, {1s}, 30s};
       }},
      {"shares",
       [&](Token) {
         return Acquire{"m/0000", kStorySecret, shared, 30s};
       }},
      {"takes all",
       [](Token) {
         return AcquireAll{{{"a", {1}}, {"m/0000", {1}}}, {1s}};
       }},
      {"takes some",
       [](Token) {
         return AcquireSome{{{"m/0000"}}, {{1}}, {1s}};
       }},
      {"preempts all",
       [](Token) {
         return Preempt{{"m/0000", kStorySecret, {1s}, 30s}};
       }},
      {"preempts one",
       [&](Token victim) {
         return Preempt{{"m/0000", kStorySecret, shared, 30s}, victim};
       }},
      {"revokes one", [](Token victim) {
         return Revoke{"m/0000", victim};
       }}};
  Story story(GetParam());
  story.notes().hash_state_every(20);
  for (const auto& [title, call] : rivals) {
    for (const auto& [holders, gangs] : {std::pair(1, 0), {11, 0}, {100, 0}, {1, 20}, {11, 1}}) {
      const Token first = story.acquire(story.owner, "m/0000", 3s, holders > 1 ? 1000 : 1).token;
      for (int i = 1; i < holders; ++i) story.acquire(story.owner, "m/0000", 3s, 1000);
      for (int i = 0; i < gangs; ++i) {
        StoryGang gang(story, story.owner, fmt::format("job/{}", i), 0, 2);
        gang.begin(1min);
        gang.fill();
      }
      story.notes().set_doubt(true);
      Handle won;
      for (int round = 0; round < 24; ++round) {
        story.ticks(5, 100ms);
        if (won.token == Token{}) won = story.win(story.admin, call(first));
        story.write(story.admin, Confirm{won});
        story.look("m/0000");
      }
      story.write(story.admin, Release{won});
      story.notes().set_doubt(false);
      story.ticks(70, 100ms);
    }
    story.checkpoint(title);
  }
  golden::expect_as_recorded("log-rivals.txt", story.text());
}

TEST_P(GoldenLog, AReleasedGangCountsUntilItsMembersAreGone) {
  Story story(GetParam());
  Administer::Edit edit{.quotas_set = 2, .quota = {.leases = 500}, .force = true};
  story.write(story.admin, Administer{"default", edit});
  for (int job = 0; job < 6; ++job) {
    StoryGang gang(story, story.owner, fmt::format("job/{}", job), 400 * job, 400);
    bring_to(GangStage::kEnding, story, gang);
    story.write(story.owner, Acquire{"single", kStorySecret, {100ms}});
    story.ask(story.admin, ListPrincipals{});
    story.slot(job * 500us);
  }
  story.checkpoint("one gang after another");
  golden::expect_as_recorded("log-gang-after-gang.txt", story.text());
}

TEST_P(GoldenLog, RecordsAndAnchorsMeetTheirBoundsDoubtAndALoss) {
  Story story(GetParam());
  story.notes().hash_state_every(20);
  const auto write = [&](const decltype(RecordWrite::step)& step) {
    story.write(story.admin, RecordWrite{"space", step});
  };
  const auto commit = [&](const Commit::Change& change) {
    write(RecordWrite::Finish{{}, 0, wire::encode(Commit{.changes = {change}})});
  };
  const auto look = [&](std::string_view title) {
    for (const std::uint32_t offset : {0, 1024}) {
      story.ask(story.admin, RecordRead{"space", RecordRead::List{{"", 0}, {}, 0, offset}});
    }
    story.ask(story.admin, RecordRead{"space", RecordRead::ListAnchors{{}, false}});
    story.ask(story.admin, RecordRead{"", RecordRead::Describe{}});
    story.checkpoint(title);
  };
  write(RecordWrite::Add{{.bytes = 2 << 20}});
  for (std::uint64_t id = 1; id <= 100; ++id)
    write(RecordWrite::GrantAnchor{{id}, Millis(id * id)});
  write(RecordWrite::GrantAnchor{{101}, kLongestAnchorTtl});
  for (int i = 0; i < 2200; ++i) {
    const AnchorId anchor{i < 1030 ? 100U : i % 103};
    commit(Commit::Put{fmt::format("key/{:04}", i), "value", anchor});
    story.slot(100us);
  }
  commit(Commit::Delete{{"key/", ""}});
  look("too many records for an anchor, and for a delete");

  story.notes().set_doubt(true);
  story.ticks(70, 100ms);
  write(RecordWrite::RenewAnchors{{{1}, {60}, {100}}});
  look("anchors are overdue");
  story.notes().set_doubt(false);
  story.ticks(30, 100ms);
  look("most anchors have ended");

  for (int i = 0; i < 3000; ++i) {
    commit(Commit::Put{fmt::format("key/{:04}", i % 50), Bytes(700, 'v')});
    story.slot(1ms);
  }
  look("the history has filled its room");

  Limits next = Story::with_short_history();
  next.counts_from = 1'000'000;
  next.grants_from = 9s;
  story.restore(golden::recorded("snapshot-of-records-loss.bin", [&] {
    return story.machine().successor_snapshot(next, LeaseMachine::Keys::kInForce, 3s);
  }));
  story.admin = story.connect(kOperator);
  for (const Millis word : {2s, 5s, 1s}) {
    story.write(story.admin, ShortenWait{{next.counts_from}, word, true});
    write(RecordWrite::GrantAnchor{{std::uint64_t(word.count())}, 1s});
    commit(Commit::Put{"key/0000", "after the loss"});
    story.acquire(story.admin, "name", 1s);
    look("the operator has given a longest TTL");
  }
  story.ticks(100, 100ms);
  write(RecordWrite::GrantAnchor{{7}, 1s});
  look("the wait has ended");
  golden::expect_as_recorded("log-records.txt", story.text());
}

TEST_P(GoldenLog, UnknownStepsAndQueriesOfRecords) {
  Story story(GetParam());
  for (char beyond = 0; beyond < 6; ++beyond) {
    for (const Bytes& filler : {Bytes(), Bytes(1, 1), Bytes(2, 1), Bytes(3, 0), Bytes(9, 1)}) {
      Transcript::Call call =
          Transcript::next_write(story.admin, RecordWrite{"space", RecordWrite::Remove{}});
      call.body.back() = char(9 + beyond);
      story.ask({call.caller, call.body + filler, true});
      const Bytes query = Bytes(1, 16) + "\5space" + char(4 + beyond);
      story.ask({call.caller, query + filler, true});
    }
  }
  story.checkpoint("a later release's");
  golden::expect_as_recorded("log-malformed-records.txt", story.text());
}

}  // namespace
}  // namespace tidelock::leases
