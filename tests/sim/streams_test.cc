// Streams and mirrors (docs/internals/streams.md). The Chronicle judges all that they show.
#include "leases/operations/versions.h"
#include "sim/story.h"

namespace tidelock::sim {
namespace {

using leases::Piece;
using leases::ReadRange;

std::size_t count_records(ByteView records) {
  std::size_t count = 0;
  leases::for_each_record(records, [&](ByteView) { ++count; });
  return count;
}

std::size_t holders_in(const client::Mirror& mirror) {
  std::size_t count = 0;
  for (const auto& block : mirror.copy().blocks_under("")) count += count_records(*block);
  return count;
}

Filter pushes_of(std::string_view text) {
  return with_clients() &&
         Filter{[text](const Packet& packet) { return packet.bytes->find(text) != Bytes::npos; }};
}

void hold_many(Cluster& cluster, ClientHost& holder, std::string_view prefix, std::size_t count) {
  CallPtr last;
  for (std::size_t i = 0; i < count; ++i) {
    last = holder.write(leases::Acquire{
        fmt::format("{}{}", prefix, i), {}, {.ttl = 9min, .value = Bytes(200, 'v')}});
  }
  cluster.eventually("all are held", [&] { return holder.open_calls() == 0; });
}

// A watch that has caught up, and waits.
struct Parked {
  Parked(Cluster& cluster, Bytes prefix, nopaxos::Credential key = kDefaultCredential)
      : host(cluster.add_client()), range{leases::Subject::kChanges, std::move(prefix)} {
    host.use_key(key);
    cluster.await(host.next(range, 0s));
    news = host.next(range);
    cluster.run_for(50ms);
  }

  ClientHost& host;
  ReadRange range;
  CallPtr news;
};

TEST(Streams, WatchersCostNeitherTheLogNorTheReadPathAndHearAtOnce) {
  Cluster cluster;
  ClientHost& ada = cluster.add_client();
  std::deque<Parked> watchers;
  for (int i = 0; i < 20; ++i) watchers.emplace_back(cluster, fmt::format("{}/machine/", i));
  const Trap& at_leader = cluster.trap(to(cluster.leader()) && carrying<nopaxos::FetchRequest>());
  cluster.run_for(2s);
  cluster.await(ada.acquire("7/machine/a"));
  cluster.run_for(15ms);
  for (std::size_t i = 0; i < watchers.size(); ++i) {
    EXPECT_EQ(watchers[i].news->ended(), i == 7);
    EXPECT_EQ(watchers[i].host.calls_begun(), 1);
  }
  EXPECT_FALSE(at_leader.sprung());
}

TEST(Streams, AFrontendFollowsTheChangesOnlyWhileItHasWatchers) {
  Cluster cluster;
  const Parked watcher(cluster, "p");
  EXPECT_EQ(cluster.sequencer().stats().watchers + cluster.standby().stats().watchers, 1);
  watcher.host.restart();
  cluster.run_for(2s);
  const Trap& fetches = cluster.trap(carrying<nopaxos::FetchRequest>());
  cluster.run_for(1s);
  EXPECT_FALSE(fetches.sprung());
}

TEST(Streams, ALostPushIsRepeatedLongBeforeTheWatcherWouldAsk) {
  Cluster cluster;
  const Parked watcher(cluster, "p");
  Trap& push = cluster.trap(to(watcher.host) && pushes_of("printer"));
  cluster.add_client().acquire("printer");
  run_until_sprung(cluster, push);
  push.lift();
  cluster.run_for(25ms);
  EXPECT_TRUE(watcher.news->ended());
}

TEST(Streams, AWatcherThatLosesItsRightSeesNoLaterChangeAndIsToldWhy) {
  Cluster cluster;
  ClientHost& admin = cluster.add_client();
  admin.use_key(leases::kOperator);
  const Parked watcher(cluster, "p");
  const Trap& leak = cluster.trap(to(watcher.host) && pushes_of("printer"));
  admin.write(leases::Administer{"default", leases::Administer::Amend{{{{.prefix = "other/"}}}}});
  cluster.await(admin.acquire("printer"));
  EXPECT_TRUE(cluster.await(watcher.news)->reply->failed_as(leases::Failed::Reason::kDenied));
  EXPECT_FALSE(leak.sprung());
}

TEST(Streams, AFrontendThatKnewAWatchersRightPushesNothingOnceItIsLost) {
  Cluster cluster;
  ClientHost& admin = cluster.add_client();
  admin.use_key(leases::kOperator);
  Parked watcher(cluster, "p");
  cluster.await(admin.acquire("plotter", {.ttl = 9min}));
  ASSERT_TRUE(cluster.await(watcher.news)->as<Piece>());
  watcher.news = watcher.host.next(watcher.range);
  cluster.run_for(300ms);

  const Trap& leak = cluster.trap(to(watcher.host) && pushes_of("printer"));
  admin.write(leases::Administer{"default", leases::Administer::Amend{{{{.prefix = "other/"}}}}});
  cluster.await(admin.acquire("printer"));
  EXPECT_TRUE(cluster.await(watcher.news)->reply->failed_as(leases::Failed::Reason::kDenied));
  EXPECT_FALSE(leak.sprung());
}

TEST(Streams, AWatcherWhoseKeyRunsOutOfGraceSeesNoLaterChange) {
  Cluster cluster;
  ClientHost& admin = cluster.add_client();
  admin.use_key(leases::kOperator);
  const Parked watcher(cluster, "p");
  const Trap& leak = cluster.trap(to(watcher.host) && pushes_of("printer"));
  cluster.await(admin.write(leases::Administer{"default", leases::Administer::Rotate{300ms}}));
  cluster.run_for(305ms);
  cluster.await(admin.acquire("printer"));
  EXPECT_TRUE(cluster.await(watcher.news)->reply->failed_as(leases::Failed::Reason::kDenied));
  EXPECT_FALSE(leak.sprung());
}

TEST(Streams, AWatchOutlivesItsFrontendAndEachFollower) {
  Cluster cluster;
  ClientHost& ada = cluster.add_client();
  Parked watcher(cluster, "p");
  std::size_t round = 0;
  for (Server* server : cluster.servers()) {
    server->crash();
    cluster.await(ada.acquire(fmt::format("p{}", ++round), {.ttl = 9min}));
    cluster.eventually(
        "the watcher hears", [&] { return watcher.news->ended(); }, 1s);
    ASSERT_EQ(count_records(watcher.news->as<Piece>()->records), 1);
    watcher.news = watcher.host.next(watcher.range);
    cluster.heal();
    cluster.settle();
  }
}

TEST(Streams, AWatcherOfABusyPrefixSoonLeavesADeadFrontendThatHadACrowd) {
  Cluster cluster;
  ClientHost& gateway = cluster.add_client();
  std::deque<ReadRange> crowd(6000, {.prefix = "quiet/"});  // Each pulls every 1.5 s.
  for (ReadRange& range : crowd) gateway.next(range, 0s);
  cluster.eventually("all have begun", [&] { return gateway.open_calls() == 0; });
  for (ReadRange& range : crowd) gateway.next(range);
  cluster.run_for(2s);
  ClientHost& ada = cluster.add_client();
  Parked watcher(cluster, "p");
  for (int round = 0; round < 30; ++round, cluster.run_for(20ms)) {
    ada.acquire(fmt::format("p{}", round), {.ttl = 9min});
    cluster.await(watcher.news);
    watcher.news = watcher.host.next(watcher.range);
  }
  ASSERT_GT(cluster.sequencer().stats().watchers, crowd.size());
  cluster.sequencer().crash();
  ada.acquire("printer");
  cluster.eventually(
      "the watcher hears", [&] { return watcher.news->ended(); }, 700ms);
}

TEST(Streams, ReadsTakeOverWhileNoPieceArrives) {
  Cluster cluster;
  ClientHost& ada = cluster.add_client();
  hold_many(cluster, ada, "machine/", 30);
  cluster.trap(carrying<nopaxos::FetchResult>());
  cluster.await(ada.start_mirror("machine/"));
  EXPECT_EQ(holders_in(*ada.mirror()), 30);
  ada.acquire("machine/new");
  cluster.eventually(
      "it is mirrored", [&] { return holders_in(*ada.mirror()) == 31; }, 1s);
  EXPECT_TRUE(cluster.await(ada.list({"machine/"}))->as<Piece>()->more);
}

TEST(Streams, AHerdOfWatchersDoesNotTurnToReadsWhileTheFeedStandsStill) {
  constexpr std::size_t kWatchers = 2000;
  Cluster cluster;
  ClientHost& gateway = cluster.add_client();
  std::deque<ReadRange> ranges(kWatchers, {.prefix = "p"});
  for (ReadRange& range : ranges) gateway.next(range, 0s);
  cluster.eventually("all have begun", [&] { return gateway.open_calls() == 0; });
  for (ReadRange& range : ranges) gateway.next(range);
  cluster.run_for(1s);
  const std::uint64_t before = gateway.calls_begun();
  Trap& pieces = cluster.trap(carrying<nopaxos::FetchResult>());
  cluster.run_for(3s);
  EXPECT_LT(gateway.calls_begun() - before, 700);
  pieces.lift();
  cluster.add_client().acquire("printer");
  cluster.eventually(
      "all have heard", [&] { return gateway.open_calls() == 0; }, 3s);
}

TEST(Streams, ACrowdThatIsBehindSharesItsFetchesAndMissesNothing) {
  constexpr std::size_t kWatchers = 2000;
  constexpr std::size_t kRacks = 200;
  for (const double loss : {0.0, 0.05}) {
    Cluster cluster;
    ClientHost& gateway = cluster.add_client();
    ClientHost& ada = cluster.add_client();
    std::deque<ReadRange> ranges;
    const auto rack = [](std::size_t i) { return fmt::format("rack/{}/", i % kRacks); };
    for (const char* machine : {"a", "b"}) {  // The second half begins after the first grants.
      for (std::size_t i = 0; i < kWatchers / 2; ++i) {
        gateway.next(ranges.emplace_back(ReadRange{.prefix = rack(i)}), 0s);
      }
      cluster.eventually("they have begun", [&] { return gateway.open_calls() == 0; });
      cluster.run_for(3s);  // The frontend forgets them.
      for (std::size_t i = 0; i < kRacks; ++i) ada.acquire(rack(i) + machine, {.ttl = 9min});
      hold_many(cluster, ada, rack(7) + machine, 9);  // They overflow a piece.
    }
    std::size_t fetches = 0;
    cluster.trap(carrying<nopaxos::FetchRequest>() &&
                 Filter{[&](const Packet&) { return ++fetches == 0; }});
    cluster.world().network.set_weather({.loss = loss, .duplication = loss, .reordering = loss});
    std::vector<CallPtr> calls;
    for (ReadRange& range : ranges) calls.push_back(gateway.next(range));
    std::size_t told = 0;
    cluster.eventually("all have heard of all", [&] {
      cluster.run_for(20ms);
      for (std::size_t i = 0; i < kWatchers; ++i) {
        if (!calls[i]->ended()) continue;
        told += count_records(calls[i]->as<Piece>()->records);
        calls[i] = gateway.next(ranges[i]);
      }
      return told == 3 * (kWatchers / 2) * (kRacks + 9) / kRacks;
    });
    EXPECT_LT(fetches, kWatchers / 4);
  }
}

TEST(Streams, AListOfManyNamesTakesFewPagesAndMissesNoneUnderLoss) {
  constexpr std::size_t kNames = 1500;
  Cluster cluster;
  ClientHost& ada = cluster.add_client();
  hold_many(cluster, ada, "machine/", kNames);
  for (const double loss : {0.0, 0.05}) {
    cluster.world().network.set_weather({.loss = loss, .duplication = loss, .reordering = loss});
    std::set<Bytes> names;
    std::size_t pages = 0;
    for (leases::List list{"machine/"}; list.after != leases::kAfterAllNames; ++pages) {
      const CallPtr page = cluster.await(ada.list(list));
      leases::for_each_record(page->as<Piece>()->records, [&](ByteView record) {
        EXPECT_TRUE(names.emplace(leases::decode_holder(record)->name).second);
      });
      list.after = page->as<Piece>()->through;
    }
    EXPECT_EQ(names.size(), kNames);
    EXPECT_LT(pages, loss == 0 ? 6 : kNames / 4);
  }
}

std::set<Bytes> revoked_in(const CallPtr& call) {
  std::set<Bytes> names;
  leases::for_each_record(call->as<Piece>()->records, [&](ByteView record) {
    const leases::HolderRecord holder = leases::decode_holder(record).value();
    if (holder.revoked) names.emplace(holder.name);
  });
  return names;
}

// The first answer to its pull loses its end, and two writes come before the second answer.
CallPtr page_answered_twice(Cluster& cluster, leases::Operation first, leases::Operation last) {
  ClientHost& admin = cluster.add_client();
  admin.use_key(leases::kOperator);
  cluster.await(admin.acquire("other"));
  hold_many(cluster, cluster.add_client(), "machine/", 30);
  cluster.run_for(2s);
  Trap& pull = cluster.trap(carrying<nopaxos::FetchRequest>());
  Trap& tail = cluster.trap(carrying<nopaxos::FetchResult>([](const auto& result) {
    return !leases::decode_piece(result.fetched.pulled.piece).value().after.empty();
  }));
  const CallPtr page = cluster.add_client().list({"machine/"});
  run_until_sprung(cluster, pull);
  pull.release();
  run_until_sprung(cluster, tail);
  admin.write(std::move(first));
  cluster.await(admin.write(std::move(last)));
  admin.list({"machine/"});  // Its pull tells the follower that both are committed.
  cluster.run_for(5ms);
  EXPECT_FALSE(page->ended());
  tail.lift();
  pull.replay();
  return cluster.await(page);
}

TEST(Streams, APageIsOfOneMomentThoughItsPullIsAnsweredTwice) {
  Cluster cluster;
  const CallPtr page =
      page_answered_twice(cluster, leases::Revoke{"machine/0"}, leases::Revoke{"machine/9"});
  EXPECT_EQ(revoked_in(page), std::set<Bytes>{});
}

TEST(Streams, APageIsOfOneMomentThoughBothAnswersHaveOneRevision) {
  Cluster cluster;
  const auto await = [](Bytes name) { return leases::Acquire{std::move(name), {}, {1s}, 1s}; };
  const CallPtr page = page_answered_twice(cluster, await("machine/0"), await("machine/9"));
  leases::for_each_record(page->as<Piece>()->records, [&](ByteView record) {
    EXPECT_EQ(leases::decode_holder(record).value().waiter_count, 0);
  });
}

// As on two threads of one client.
TEST(Streams, AScanSkipsNoNameThoughAnEarlierScanHasReadAhead) {
  Cluster cluster;
  ClientHost& host = cluster.add_client();
  hold_many(cluster, host, "machine/", 10);
  const auto page_after = [&](const Piece& last) {
    const CallPtr page = cluster.await(host.scan("machine/", last.through));
    cluster.run_for(20ms);
    return *page->as<Piece>();
  };
  const auto count_from = [&](Piece page) {
    std::size_t count = count_records(page.records);
    while (page.through != leases::kAfterAllNames) {
      page = page_after(page);
      count += count_records(page.records);
    }
    return count;
  };
  cluster.run_for(2s);
  const Piece earlier = page_after({});
  cluster.await(host.acquire("machine/new", {.ttl = 9min}));
  const Piece later = page_after({});
  EXPECT_GE(count_from(earlier), 10);
  EXPECT_EQ(count_from(later), 11);
}

// It goes on from the newest change whenever it is told that its history is gone.
struct Straggler {
  void tend(ClientHost& host) {
    if (call && !call->ended()) return;
    if (call && call->as<leases::HistoryGone>() != nullptr) {
      ++losses;
      range.after.clear();
    } else if (call && call->as<Piece>() != nullptr) {
      changes += count_records(call->as<Piece>()->records);
    }
    call = host.next(range, range.after.empty() ? 0s : 1s);
  }

  ReadRange range;
  CallPtr call{};
  std::size_t changes = 0;
  std::size_t losses = 0;
};

TEST(Streams, AWatcherThatFallsBehindIsGivenEveryChangeOrToldThatItsHistoryIsGone) {
  Cluster cluster({.limits = {.max_changes = 300}});
  ClientHost& ada = cluster.add_client();
  ClientHost& host = cluster.add_client();
  std::deque<Straggler> watchers(1);  // The first watches every name.
  for (int i = 0; i < 30; ++i) watchers.push_back({{.prefix = fmt::format("rack/{}/", i % 10)}});
  std::size_t names = 0;
  const auto run = [&](Duration time, int writes_in_each_step) {
    for (; time > 0s; time -= 5ms, cluster.run_for(5ms)) {
      for (int i = 0; i < writes_in_each_step; ++i, ++names) {
        ada.write(leases::Acquire{
            fmt::format("rack/{}/{}", names % 10, names), {}, {100ms, 1, Bytes(200, 'v')}});
      }
      for (Straggler& watcher : watchers) watcher.tend(host);
    }
  };
  cluster.world().network.set_weather({.loss = 0.03, .duplication = 0.03, .reordering = 0.03});
  // The history lasts 250 ms. A feed gives way to reads, and forgets after 3 s.
  for (const Duration spell : {100ms, 230ms, 270ms, 600ms, 3200ms}) {
    for (const Filter& stalled : {carrying<nopaxos::FetchResult>(), to(host)}) {
      Trap& trap = cluster.trap(stalled);
      run(spell, 3);
      trap.release();
      run(400ms, 3);
    }
  }
  cluster.calm();
  run(3s, 0);
  const Bytes newest = cluster.await(ada.read(ReadRange{}))->as<Piece>()->through;
  for (const Straggler& watcher : watchers) {
    EXPECT_EQ(watcher.range.after, newest);
    EXPECT_GT(watcher.changes, 100);
    EXPECT_GT(watcher.losses, 0);
  }
}

// As for two watches with `initial` at one gateway.
TEST(Streams, HoldersThatWereReadAheadForOneCallerAreNotGivenToALaterOne) {
  Cluster cluster;
  ClientHost& host = cluster.add_client();
  host.use_key(leases::kOperator);
  hold_many(cluster, host, "machine/", 10);
  cluster.run_for(2s);
  const auto holders = [&](const Piece& last) {
    return cluster.await(host.next_holders("machine/", last.through, last.newest));
  };
  const Piece earlier = *holders({})->as<Piece>();
  cluster.run_for(20ms);
  cluster.await(host.write(leases::Revoke{"machine/6"}));
  const Piece later = *holders({})->as<Piece>();
  ASSERT_EQ(later.through, earlier.through);
  holders(earlier);
  EXPECT_EQ(revoked_in(holders(later)), std::set<Bytes>{"machine/6"});
}

TEST(Streams, AWatcherLeavesADeposedSequencerThatStillReachesAFollower) {
  Cluster cluster;
  Trap& other = cluster.trap(with_clients() && touching(cluster.standby()));
  const Parked watcher(cluster, "p");
  cluster.run_for(2s);
  ASSERT_EQ(cluster.sequencer().stats().watchers, 1);
  other.lift();
  const auto& sequencer = cluster.sequencer();
  const Filter leaves = from(sequencer, cluster.follower(0));
  const Filter enters = to(sequencer, cluster.follower(0));
  cluster.trap(!with_clients() && ((leaves && !enters) || (enters && !leaves)));
  cluster.await(cluster.add_client().acquire("printer"));
  cluster.eventually(
      "the watcher hears", [&] { return watcher.news->ended(); }, 1s);
  EXPECT_EQ(count_records(watcher.news->as<Piece>()->records), 1);
}

TEST(Mirror, IsExactThoughItLoadsUnderChurnAndLoss) {
  Cluster cluster;
  ClientHost& ada = cluster.add_client();
  ClientHost& bob = cluster.add_client();
  hold_many(cluster, ada, "machine/", 1000);
  cluster.world().network.set_weather(
      {.delay = 1ms, .loss = 0.05, .duplication = 0.05, .reordering = 0.05});
  const CallPtr loaded = bob.start_mirror("machine/");
  for (int i = 0; i < 300 || !loaded->ended(); ++i) {
    ASSERT_LT(i, 2000);
    ada.acquire(fmt::format("machine/{}+", i * 37 % 1000), {.ttl = 100ms, .limit = 3});
    cluster.run_for(1ms);
  }
  cluster.calm();
  cluster.run_for(1s);
  EXPECT_EQ(holders_in(*bob.mirror()), 1000);
  EXPECT_GT(cluster.probes()["mirror compared"], 5);
}

TEST(Mirror, IsNotShownWhileItLacksAChangeThatCameDuringItsScan) {
  Cluster cluster;
  ClientHost& ada = cluster.add_client();
  ClientHost& bob = cluster.add_client();
  hold_many(cluster, ada, "machine/", 1000);
  Trap& end_of_scan = cluster.trap(to(bob) && pushes_of("machine/999"));
  Trap& change = cluster.trap(to(bob) && pushes_of("machine/0+"));
  const CallPtr loaded = bob.start_mirror("machine/");
  cluster.run_until("the scan is under way", [&] { return end_of_scan.sprung(); });
  for (const char* name : {"machine/0+", "machine/last"}) {
    cluster.await(ada.acquire(name, {.ttl = 9min}));
  }
  end_of_scan.lift();
  cluster.run_for(1s);
  EXPECT_TRUE(change.sprung());
  EXPECT_FALSE(loaded->ended());

  change.lift();
  cluster.await(loaded);
  EXPECT_EQ(holders_in(*bob.mirror()), 1002);
}

TEST(Mirror, LoadsAgainByItselfOnceItsHistoryIsGone) {
  Cluster cluster({.limits = {.max_changes = 8}});
  ClientHost& ada = cluster.add_client();
  ClientHost& bob = cluster.add_client();
  cluster.await(bob.start_mirror("machine/"));
  Trap& cut = cluster.trap(touching(bob));
  hold_many(cluster, ada, "machine/", 20);
  cluster.run_for(6s);
  cut.lift();
  cluster.eventually(
      "it has caught up", [&] { return holders_in(*bob.mirror()) == 20; }, 1s);
}

}  // namespace
}  // namespace tidelock::sim
