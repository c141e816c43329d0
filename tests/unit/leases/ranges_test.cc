// Ranges of names and of changes, as a follower reads them for streams.
#include <fmt/core.h>

#include "leases/streams/streams.h"
#include "leases/tables/history.h"
#include "unit/leases/harness.h"

namespace tidelock::leases {
namespace {

class Ranges : public Story {
 protected:
  using Story::Story;

  std::vector<Piece> fetch(const Query& query, std::uint32_t most, nopaxos::Caller caller) {
    std::vector<Bytes> encoded;
    service.machine.fetch({caller, {{}, most, {}, wire::encode(query)}}, encoded);
    EXPECT_LE(encoded.size(), most);
    std::vector<Piece> pieces;
    for (const Bytes& each : encoded) {
      EXPECT_LE(each.size(), nopaxos::kPieceSize);
      pieces.push_back(decode_piece(each).value());
    }
    return pieces;
  }

  std::vector<Bytes> read_all(ReadRange range, std::uint32_t most = 3) {
    std::vector<Bytes> records;
    for (bool more = true; more;) {
      const std::vector<Piece> pieces = fetch(range, most, ada.caller);
      for (const Piece& piece : pieces) {
        EXPECT_EQ(std::exchange(range.after, piece.through), piece.after);
        for_each_record(piece.records, [&](ByteView record) { records.emplace_back(record); });
      }
      more = pieces.at(pieces.size() - 1).more;
    }
    return records;
  }
};

TEST_F(Ranges, TheLargestRecordsFitTheirPieces) {
  for (const char letter : {'a', 'b', 'c', 'd'}) {
    ada.hold(Bytes(kMaxName, letter), {1h, kShared, Bytes(kMaxValue, 'v')});
    ada.write(Cordon{Bytes(kMaxName, letter), Bytes(kMaxReason, 'r')});
  }
  EXPECT_EQ(read_all({Subject::kNames}).size(), 4);
  EXPECT_EQ(read_all({Subject::kHolders}).size(), 8);
  EXPECT_EQ(read_all({Subject::kChanges, "", position_of({})}).size(), 8);
  EXPECT_LE(wire::encode(service.send(ReadRange{Subject::kNames})).size(), nopaxos::kMaxOutputBody);
}

TEST_F(Ranges, TheHoldersOfANameSpanPiecesInTheOrderOfTheirTokens) {
  std::vector<Token> held;
  for (int i = 0; i < 100; ++i) {
    held.push_back(User(service).hold("pool", {1h, kShared, Bytes(100, 'v')}).token);
  }
  held.push_back(ada.hold("pool!").token);
  ada.hold("poom");
  std::vector<Token> listed;
  for (const Bytes& record : read_all({Subject::kHolders, "pool"})) {
    listed.push_back(decode_holder(record)->token);
  }
  EXPECT_EQ(listed, held);

  ReadRange part{Subject::kHolders, "pool"};
  set_holders_position(part.after, "pool", held[10]);
  set_holders_position(part.until, "pool", held[60]);
  EXPECT_EQ(read_all(part).size(), 50);
}

TEST_F(Ranges, NamesAreThoseOfAList) {
  ada.hold("m/expired", {100ms});
  const Token oldest = ada.hold("m/shared", {1h, kShared, "first"}).token;
  bob.hold("m/shared", {1h, kShared});
  cat.queue("m/shared");
  ada.write(Cordon{"m/void", "repair"});
  service.pass(200ms);

  const std::vector<Bytes> records = read_all({Subject::kNames, "m/"});
  ASSERT_EQ(records.size(), 2);
  const HolderRecord shared = decode_holder(records[0]).value();
  EXPECT_EQ(std::tie(shared.token, shared.value, shared.holder_count, shared.waiter_count),
            std::tuple(oldest, "first", 2U, 1U));
  EXPECT_EQ(shared.remaining, service.get("m/shared").holders[0].remaining);
  EXPECT_EQ(decode_holder(records[1])->cordon, "repair");
  EXPECT_EQ(read_all({Subject::kNames, "m/", "m/shared"}).size(), 1);
}

TEST_F(Ranges, AFetchIsRefusedWithoutTheRightAndBeyondTheHistory) {
  const User stranger(service, credential_of(1, 0));
  ada.write(Administer{"default", Administer::Amend{{{{.prefix = "own/"}}}}});
  EXPECT_EQ(fetch(ReadRange{.prefix = "own/1"}, 1, stranger.caller).size(), 1);
  EXPECT_THAT(fetch(ReadRange{.prefix = "own"}, 1, stranger.caller), IsEmpty());
  EXPECT_THAT(fetch(ReadFeed{{""}}, 1, stranger.caller), IsEmpty());
  EXPECT_THAT(fetch(ReadRights{}, 1, stranger.caller), IsEmpty());
  EXPECT_THAT(fetch(ReadRange{.after = position_of({9})}, 1, ada.caller), IsEmpty());
}

class RangesOfAnOldLog : public Ranges {
 protected:
  RangesOfAnOldLog() : Ranges(nopaxos::kVersion1) {}
};

TEST_F(RangesOfAnOldLog, ChangesOfBothVersionsSurviveASnapshot) {
  ada.hold("old", {1h, 7});
  service.machine.configure(first_config(support::with_long_leases({})));
  ada.hold("new", {1h, 7});
  const std::uint64_t fingerprint = service.machine.fingerprint();
  ASSERT_TRUE(restore_into(service.machine, snapshot_of(service.machine)));
  EXPECT_EQ(service.machine.fingerprint(), fingerprint);
  const std::vector<Bytes> records = read_all({.after = position_of({})});
  ASSERT_EQ(records.size(), 2);
  EXPECT_EQ(decode_change(records[0])->change.name, "old");
  EXPECT_EQ(decode_change(records[1])->limit, 7);
  EXPECT_EQ(as<Changes>(service.send(Watch{"", Revision{}})).changes.size(), 2);
}

// Repeated reads give the runs of the history their indexes.
TEST_F(Ranges, NarrowPrefixesGetTheirChangesInOrderHoweverOftenTheHistoryIsRead) {
  for (int i = 0; i < 10'000; ++i)
    ada.release(ada.hold(fmt::format("machine/{:04}", i * 7 % 5000)));
  for (int round = 0; round < 12; ++round) {
    const auto [prefix, count] =
        round % 4 == 3 ? std::pair("machine/1", 4000) : std::pair("machine/123", 40);
    const std::vector<Bytes> records = read_all({Subject::kChanges, prefix, position_of({})}, 32);
    EXPECT_EQ(records.size(), count);
    EXPECT_TRUE(std::ranges::is_sorted(
        records, {}, [](const Bytes& record) { return decode_change(record)->change.revision; }));
  }
}

TEST(RestoredHistory, EndsALongReadWhereTheOriginalDoes) {
  const Limits limits = support::with_long_leases({.max_changes = 2000});
  Service service(limits);
  User ada(service);
  for (int i = 0; i < 1050; ++i) ada.release(ada.hold("machines/a"));
  const ReadRange range{Subject::kChanges, "machines/b", position_of({100})};
  const auto original = as<Piece>(service.send(range));
  EXPECT_TRUE(original.more);
  ASSERT_TRUE(restore_into(service.machine, snapshot_of(service.machine)));
  EXPECT_EQ(as<Piece>(service.send(range)).through, original.through);
}

void add_a_change(History& history) {
  ChangeRecord record;
  history.add(record);
}

TEST(HistorySize, FollowsTimeBetweenItsLeastAndItsCapacity) {
  const nopaxos::ClusterVersion version = nopaxos::kVersion2;
  History history(2'000'000, version);
  LeaseTime now;
  const auto kept_after_a_minute_at = [&](std::size_t rate) {
    for (int second = 0; second < 60; ++second) {
      history.note_time(now += 1s);
      for (std::size_t i = 0; i < rate; ++i) add_a_change(history);
    }
    return lead(history.newest(), history.forgotten());
  };
  EXPECT_EQ(kept_after_a_minute_at(1000), 60'000);
  EXPECT_EQ(kept_after_a_minute_at(70'000), 16 * 70'000);
  EXPECT_EQ(kept_after_a_minute_at(10'000), History::kKeptAnyway);
}

// After a burst it holds old changes that it has yet to forget, and every replica must hold them.
TEST(RestoredHistory, HasEvenTheChangesThatAreDueToBeForgotten) {
  const nopaxos::ClusterVersion version = nopaxos::kVersion2;
  History live(2 * History::kKeptAnyway, version);
  for (std::size_t i = 0; i < History::kKeptAnyway + 1000; ++i) {
    add_a_change(live);
  }
  for (LeaseTime now; now < LeaseTime(2 * History::kKeptFor); now += 1s) live.note_time(now);

  History restored(2 * History::kKeptAnyway, version);
  ASSERT_TRUE(restored.restore(live.marks()));
  for (Revision at = live.forgotten().next(); at <= live.newest(); ++at) {
    ASSERT_TRUE(restored.restore(wire::decode<ChangeRecord>(live.encoded(at)).value()));
  }
  for (History* history : {&live, &restored}) {
    EXPECT_EQ(history->forgotten(), Revision{});
    add_a_change(*history);
    EXPECT_EQ(history->forgotten(), Revision{2});
  }
}

}  // namespace
}  // namespace tidelock::leases
