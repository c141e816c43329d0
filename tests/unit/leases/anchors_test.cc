// Anchors, which are etcd's leases: their rules, their pace, and what a snapshot or a loss keeps.
#include <random>

#include "leases/admission/traits.h"
#include "leases/records/record_store.h"
#include "unit/leases/record_story.h"

namespace tidelock::leases {
namespace {

class AnchorStory : public RecordStory {
 protected:
  using RecordStory::RecordStory;

  Result grant(std::uint64_t id, Millis ttl = 1s) {
    return write({"s", RecordWrite::GrantAnchor{{id}, ttl}});
  }
  Millis renew(std::uint64_t id) {
    return as<AnchorsRenewed>(write({"s", RecordWrite::RenewAnchors{{{id}}}})).ttls.at(0);
  }
  Result revoke(std::uint64_t id) { return write({"s", RecordWrite::RevokeAnchor{{id}}}); }
  Result attach(const Bytes& key, std::uint64_t id) {
    return commit({.changes = {RecordPut{key, "v", {id}}}});
  }
  Result attach_many(int first, int count, std::uint64_t id) {
    Commit many;
    for (int i = 0; i < count; ++i)
      many.changes.emplace_back(RecordPut{numbered(first + i), "", {id}});
    return commit(many);
  }
  Anchors anchors(std::uint64_t from = 0) {
    return as<Anchors>(service.send(RecordRead{"s", RecordRead::ListAnchors{{from}, false}}));
  }
  std::vector<Bytes> keys() {
    std::vector<Bytes> all;
    for (const Record& record : list()) all.push_back(record.key);
    return all;
  }
  void pass_in_doubt(Duration time) {
    for (; time > 0s; time -= kTick) {
      service.machine.note_doubt();
      service.pass(kTick);
    }
  }
};

TEST_F(AnchorStory, ItsRecordsGoInOneRevisionAtItsDeadlineAndNotBefore) {
  const Token before = info().revision;
  EXPECT_EQ(as<Anchors>(grant(7)).revision, before) << "a grant makes no revision";
  for (const char* key : {"b", "a"}) attach(key, 7);
  const Token last = put("permanent");
  EXPECT_EQ(list().at(0).anchor, AnchorId{7});

  service.pass(600ms);
  EXPECT_EQ(anchors().anchors.at(0).remaining, 400ms);
  EXPECT_EQ(renew(7), 1s);
  service.pass(999ms);
  EXPECT_EQ(anchors().anchors.at(0).records, 2);
  service.pass(1ms);
  EXPECT_THAT(keys(), ElementsAre("permanent"));
  const Token end = info().revision;
  EXPECT_EQ(wire::encode(changes_after(last)),
            wire::encode(std::vector<Record>{{"a", end}, {"b", end}}));
  EXPECT_GT(bob.hold("printer").token, end);
}

TEST_F(AnchorStory, OnceItHasEndedNothingIsPutWithItAndItsIdIsFree) {
  const std::uint64_t negative = ~0ULL;
  grant(negative);
  EXPECT_TRUE(is<AnchorRefused>(grant(negative)));
  attach("k", negative);
  EXPECT_EQ(as<Committed>(revoke(negative)).deleted, 1);

  EXPECT_EQ(renew(negative), 0ms);
  EXPECT_TRUE(is<AnchorRefused>(revoke(negative)));
  const std::vector<Commit::Change> both{RecordPut{"other", "v"}, RecordPut{"k", "v", {negative}}};
  EXPECT_EQ(as<AnchorRefused>(commit({.changes = both})).id, AnchorId{negative});
  EXPECT_TRUE(is<GuardFailed>(commit({{{{"k"}, 1}}, both}))) << "guards come first";
  EXPECT_THAT(keys(), IsEmpty());

  EXPECT_TRUE(is<Anchors>(grant(negative)));
  const Committed empty = as<Committed>(revoke(negative));
  EXPECT_EQ(empty.revision, empty.before);
}

TEST_F(AnchorStory, ARecordFollowsItsLastPut) {
  for (const int id : {1, 2}) grant(id);
  for (const char* key : {"deleted", "detached", "moved", "stays"}) attach(key, 1);
  erase({"deleted"});
  put("deleted");
  put("detached");
  attach("moved", 2);
  EXPECT_EQ(as<Committed>(revoke(1)).deleted, 1);
  EXPECT_THAT(keys(), ElementsAre("deleted", "detached", "moved"));
}

TEST_F(AnchorStory, InDoubtItCanBeRenewedForAMinuteMore) {
  for (const int id : {1, 2}) grant(id);
  attach("renewed", 1);
  attach("dead", 2);
  pass_in_doubt(30s);
  EXPECT_EQ(anchors().anchors.at(0).remaining, 0ms);
  EXPECT_EQ(
      as<AnchorsRenewed>(ada.write(RecordWrite{"s", RecordWrite::RenewAnchors{{{1}}}})).ttls[0],
      1s);
  pass_in_doubt(30s + 900ms);
  EXPECT_THAT(keys(), ElementsAre("dead", "renewed"));
  pass_in_doubt(100ms);
  EXPECT_THAT(keys(), ElementsAre("renewed"));
  service.pass(2s + kTick);
  EXPECT_THAT(keys(), IsEmpty()) << "two seconds without doubt end what is overdue";
}

TEST_F(AnchorStory, ItHasAtMost1024Records) {
  grant(1);
  ASSERT_TRUE(is<Committed>(attach_many(0, 1024, 1)));
  EXPECT_THAT(attach("more", 1), FailsAs(Reason::kFull, "at most 1024"));
  EXPECT_TRUE(is<Committed>(attach(numbered(5), 1)));
  EXPECT_TRUE(is<Committed>(
      commit({.changes = {RecordPut{"more", "v", {1}}, RecordDelete{{numbered(5)}}}})));
  EXPECT_EQ(as<Committed>(revoke(1)).deleted, 1024);
}

TEST_F(AnchorStory, AMassExpiryIsPacedHoweverSmallTheBatchesAre) {
  for (int id = 1; id <= 8; ++id) {
    grant(id);
    attach_many(id * 1000, 1000, id);
  }
  service.pass(1s - 1ms);
  const auto pass = [&](Duration time) {
    for (; time > 0s; time -= 50us) service.pass(50us);
  };
  pass(50ms);
  EXPECT_EQ(info().records, 6000) << "a record takes 32 us, and an anchor is never split";

  Service copy;
  ASSERT_TRUE(restore_into(copy.machine, snapshot_of(service.machine)));
  copy.clock = service.clock;
  for (int step = 0; step < 45; ++step) {
    for (Service* each : {&service, &copy}) each->pass(5ms);
    ASSERT_EQ(copy.machine.fingerprint(), service.machine.fingerprint());
  }
  EXPECT_EQ(info().records, 0);
}

TEST_F(AnchorStory, TheyAreListedInPagesThatFitAnAnswer) {
  for (std::uint64_t id = 1; id <= 40; ++id) grant(-id, kLongestAnchorTtl);
  const Anchors first = anchors();
  EXPECT_LE(wire::encode<Result>(first).size(), nopaxos::kMaxOutputBody - 2 * kAnchorsPerPage);
  const Anchors rest = anchors(first.anchors.back().id.value + 1);
  EXPECT_TRUE(first.more && !rest.more);
  EXPECT_EQ(first.anchors.size() + rest.anchors.size(), 40);
}

TEST_F(AnchorStory, BadRequestsAndReadersAreRefused) {
  EXPECT_THAT(grant(0), FailsAs(Reason::kInvalid, "zero"));
  EXPECT_THAT(grant(1, 0ms), FailsAs(Reason::kInvalid, "366 days"));
  EXPECT_THAT(grant(1, kLongestAnchorTtl + 1ms), FailsAs(Reason::kInvalid, "366 days"));
  RecordWrite::RenewAnchors most{std::vector<AnchorId>(kMaxAnchorsRenewed, {~0ULL})};
  EXPECT_LE(wire::encode(RecordWrite{Bytes(kMaxSpaceName, 's'), most}).size(), 1000);
  most.ids.emplace_back();
  EXPECT_THAT(write({"s", most}), FailsAs(Reason::kInvalid, "1 to 80"));

  grant(1);
  EXPECT_THAT(write({"s", RecordWrite::Remove{}}), FailsAs(Reason::kInvalid, "revoke them"));
  User reader(service, service.machine.principals().at(0).credential);
  for (const RecordWrite& step : {RecordWrite{"s", RecordWrite::GrantAnchor{{2}, 1s}},
                                  RecordWrite{"s", RecordWrite::RenewAnchors{{{1}}}},
                                  RecordWrite{"s", RecordWrite::RevokeAnchor{{1}}}}) {
    EXPECT_EQ(reason(reader.write(step)), Reason::kDenied);
  }
}

TEST_F(AnchorStory, AFullOrBusySpaceStillRenews) {
  write({"s", RecordWrite::Set{.bytes = kLeastSpaceBytes}});
  for (int id = 1; id <= 8; ++id) EXPECT_TRUE(is<Anchors>(grant(id)));
  EXPECT_THAT(grant(9), FailsAs(Reason::kFull, "quota"));
  write({"s", RecordWrite::Set{.rate = 1}});
  revoke(8);
  EXPECT_TRUE(is<CommitDeferred>(grant(8)) && is<CommitDeferred>(revoke(7)));
  EXPECT_EQ(renew(1), 1s);
  const Operation renewal = RecordWrite{"s", RecordWrite::RenewAnchors{{{1}}}};
  EXPECT_EQ(traits_of(renewal).purpose, Traits::Purpose::kKeeps);
}

TEST_F(AnchorStory, AWriterThatComesToRenewOneIsAGuestAtTheLimitOfClients) {
  const auto key_of = [&](const char* name, Right right) {
    const Administer::Add add{{{{right, "s"}}}, fresh_serial(1, 1)};
    return as<Principal>(ada.write(Administer{name, add})).credential;
  };
  const auto writer = key_of("front", Right::kAdmin);
  const auto reader = key_of("reader", Right::kRead);
  service.machine.configure(first_config({.max_clients = 1}));
  const auto hello = [&](nopaxos::Credential key, const Bytes& space) {
    const Operation renewal = RecordWrite{space, RecordWrite::RenewAnchors{{{7}, {1}}}};
    return service.send(RegisterHolder{{1}, traits_of(renewal).handle.value()}, {{99}, key});
  };
  EXPECT_EQ(reason(hello(writer, "s")), Reason::kFull) << "it has no anchor";
  grant(1);
  EXPECT_EQ(reason(hello(writer, "s2")), Reason::kFull);
  EXPECT_EQ(reason(hello(reader, "s")), Reason::kFull);
  const Write renewal{as<Registered>(hello(writer, "s")).client,
                      {1},
                      {},
                      RecordWrite{"s", RecordWrite::RenewAnchors{{{1}}}}};
  EXPECT_THAT(as<AnchorsRenewed>(service.send(renewal, {{99}, writer})).ttls, ElementsAre(1s));
}

TEST_F(AnchorStory, ALossEndsThemWithTheirRecordsAndGrantsNoneDuringItsWait) {
  grant(1, 40s);
  attach("lock", 1);
  put("kept");
  LeaseMachine backup;
  ASSERT_TRUE(backup.skim(snapshot_of(service.machine)) && backup.finish_restore());
  EXPECT_EQ(backup.longest_ttl(), 40s) << "so that `shorten-wait` knows of it";
  EXPECT_EQ(backup.records().as_commits().size(), 1);

  const Limits after{.counts_from = 1'000'000, .grants_from = 5s};
  ASSERT_TRUE(
      restore_into(service.machine, backup.successor_snapshot(after, LeaseMachine::Keys::kNew)));
  EXPECT_THAT(keys(), ElementsAre("kept"));
  EXPECT_THAT(anchors().anchors, IsEmpty());
  User heir(service);
  const RecordWrite again{"s", RecordWrite::GrantAnchor{{1}, 1s}};
  EXPECT_TRUE(is_quarantined(as<Failed>(heir.write(again))));
  service.pass(5s);
  EXPECT_TRUE(is<Anchors>(heir.write(again)));
}

TEST_F(AnchorStory, RandomUseAgreesWithTheLedgerAndSurvivesSnapshots) {
  write({"s", RecordWrite::Set{.bytes = 16 << 10}});
  std::mt19937 random(3);
  std::size_t expiries = 0;
  const auto act = [&] {
    const std::uint64_t id = random() % 5;
    const Bytes key = numbered(static_cast<int>(random() % 40));
    const auto roll = random() % 12;
    if (roll < 2) grant(id, Millis(20 + random() % 100));
    if (roll == 2) renew(id);
    if (roll == 3) random() % 3 == 0 ? revoke(id) : erase({key, key + "~"});
    if (roll > 3) attach(key, id);
    if (random() % 4 != 0) return;
    service.pass(kTick);
    const Duration now = service.machine.census().lease_time;
    ledger.begin_slot(now, now);
    std::vector<Token> drawn;
    const auto read = std::bind_front(&RecordStore::read, &service.machine.records());
    ASSERT_EQ(ledger.end_slot(read, 0ms, drawn), std::nullopt);
    expiries += drawn.size();
  };
  for (int round = 0; round < 200 && !HasFailure(); ++round) {
    for (int i = 0; i < 20; ++i) act();
    const std::uint64_t then = service.machine.fingerprint();
    Bytes snapshot;
    service.machine.begin_snapshot();
    do act();
    while (!service.machine.continue_snapshot(snapshot));
    Service copy;
    ASSERT_TRUE(restore_into(copy.machine, snapshot, 1 + random() % 500));
    ASSERT_EQ(copy.machine.fingerprint(), then);
    ASSERT_TRUE(agrees(list(), info().revision));
    // From here on, the indexes are those that a restore has built.
    ASSERT_TRUE(restore_into(service.machine, snapshot_of(service.machine)));
  }
  EXPECT_GT(expiries, 100);
}

}  // namespace
}  // namespace tidelock::leases
