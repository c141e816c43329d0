#include <initializer_list>

#include "leases/logged_limits.h"
#include "unit/leases/random_operations.h"

namespace tidelock::leases {
namespace {

// Small enough that tables fill and clients are evicted.
constexpr Limits kTight{
    .client_idle = 150ms, .max_leases = 900, .max_clients = 300, .max_changes = 700};

// A log of batches from clients that come, go, retry and acknowledge at random.
class RandomLog {
 public:
  explicit RandomLog(std::uint64_t seed, bool relays = false)
      : random_(seed, 300), relays_(relays) {}

  // Runs the next entry on each machine, and expects the same outputs from all.
  void run_next(std::initializer_list<LeaseMachine*> machines) {
    const bool new_session = random_.below(200) == 0;
    if (new_session) clock_ = {};
    clock_ += random_.below(100) == 0 ? kMaxTimeStep : Duration(random_.below(400'000));

    std::vector<Bytes> bodies(random_.below(20));
    std::vector<nopaxos::Request> batch;
    for (Bytes& body : bodies) {
      body = wire::encode(next_request((*machines.begin())->census().revision));
      batch.push_back({.call = {batch.size() + 1}, .body = body});
    }

    std::vector<Outputs> outputs(machines.size());
    for (auto out = outputs.begin(); LeaseMachine * machine : machines) {
      if (new_session) machine->begin_session();
      machine->execute(clock_, batch, *out);
      ASSERT_EQ((out++)->transcript, outputs.front().transcript);
    }
    for (const Result& result : outputs.front().replies) {
      if (is<Registered>(result)) newest_ = std::max(newest_, as<Registered>(result).client);
    }
  }

 private:
  Request next_request(std::uint64_t revision) {
    const ClientId client{newest_.value - random_.below(std::min(newest_.value + 1, 100UL))};
    const std::uint64_t kind = random_.below(100);
    if (kind < 6) return Register{{random_.below(1000)}};
    if (kind < 7) return Goodbye{client};
    if (kind < 9) return List{"name/", random_.name()};
    if (kind < 12) return Get{random_.name()};
    if (kind < 14) return Watch{random_.name(), Revision{random_.below(revision + 1)}};
    const RequestNumber acknowledged{++writes_ / 50};
    if (relays_ && kind < 24) return keep_alive(client, acknowledged, revision);
    return Write{client, acknowledged + 1 + random_.below(8), acknowledged,
                 relays_ ? random_.relayed(revision) : random_.next(revision)};
  }

  KeepAlive keep_alive(ClientId client, RequestNumber acknowledged, std::uint64_t revision) {
    const auto seats = [&] { return SeatMask(1, static_cast<char>(random_.below(256))); };
    return {client,
            {1 + writes_ / 100 + random_.below(8)},
            acknowledged,
            static_cast<std::uint16_t>(random_.below(3)),
            {{static_cast<Seat>(random_.below(8)),
              {random_.token_near(revision), RandomOperations::kSecret}}},
            seats(),
            seats()};
  }

  RandomOperations random_;
  bool relays_;
  Duration clock_{};
  ClientId newest_;
  std::uint64_t writes_ = 0;
};

TEST(Snapshots, HoldTheStateAsItWasWhenTheyBeganAndRestoredMachinesBehaveAlike) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    const bool relays = seed > 4;
    RandomLog log(seed, relays);
    LeaseMachine busy(kTight);
    LeaseMachine copy(kTight);
    for (LeaseMachine* machine : {&busy, &copy}) {
      if (relays) machine->configure(first_config(kTight));
    }
    for (const std::size_t piece_size : {4096, 1, 7, 100, 100'000}) {
      for (int i = 0; i < 400; ++i) log.run_next({&busy, &copy});
      ASSERT_EQ(copy.fingerprint(), busy.fingerprint());

      const std::uint64_t at_the_start = busy.fingerprint();
      RandomLog replay = log;
      int entries = 0;
      Bytes snapshot;
      for (busy.begin_snapshot(); !busy.continue_snapshot(snapshot); entries += 20) {
        for (int i = 0; i < 20; ++i) log.run_next({&busy});
      }
      ASSERT_GT(entries, 0) << "the state changed under the snapshot";

      ASSERT_TRUE(restore_into(copy, snapshot, piece_size));
      ASSERT_EQ(copy.fingerprint(), at_the_start);
      for (int i = 0; i < entries; ++i) replay.run_next({&copy});
      ASSERT_EQ(copy.fingerprint(), busy.fingerprint());
    }
  }
}

// Enough leases for the encoder's thread, with a free row in each chunk. New claims take those, so
// some change before their chunk is lent, some while it is, and some afterwards.
void fill_but_for_scattered_rows(Service& service) {
  User filler(service);
  const Token first = filler.hold("first").token.next();
  constexpr std::size_t kRows = 70'000;
  for (std::size_t row = 0; row < kRows;) {
    AcquireAll all{.terms = {1h}};
    while (all.members.size() < kMaxMembers) all.members.push_back({std::to_string(row++)});
    ASSERT_TRUE(is<GrantedAll>(filler.write(all)));
  }
  for (std::size_t row = 0; row < kRows; row += 128) filler.release({first + row});
}

TEST(Snapshots, OfALargeStateShowNoOperationThatCameAfterTheyBegan) {
  for (const bool finalized : {false, true}) {
    const Limits limits = support::with_long_leases({});
    Service service({}, finalized ? nopaxos::kLatestVersion : nopaxos::kVersion1);
    LeaseMachine& busy = service.machine;
    fill_but_for_scattered_rows(service);
    RandomLog log(1, finalized);
    for (int i = 0; i < 1000; ++i) log.run_next({&busy});

    for (const int abandoned_after : {0, 100}) {
      Bytes snapshot;
      busy.begin_snapshot();
      for (int i = 0; i < abandoned_after; ++i, log.run_next({&busy})) {
        ASSERT_FALSE(busy.continue_snapshot(snapshot));
      }
      snapshot.clear();
      const std::uint64_t at_the_start = busy.fingerprint();
      for (busy.begin_snapshot(); !busy.continue_snapshot(snapshot);) log.run_next({&busy});

      LeaseMachine copy(limits);
      ASSERT_TRUE(restore_into(copy, snapshot, 1 << 20));
      ASSERT_EQ(copy.fingerprint(), at_the_start);
      ASSERT_NE(busy.fingerprint(), at_the_start);

      // What a snapshot leaves in the rows must not show in any answer, or in the next snapshot.
      ASSERT_TRUE(restore_into(copy, snapshot_of(busy), 1 << 20));
      for (int i = 0; i < 400; ++i) log.run_next({&busy, &copy});
      ASSERT_TRUE(snapshot_of(copy) == snapshot_of(busy));
    }
  }
}

using Snapshot = Story;

TEST_F(Snapshot, ComesInSmallPiecesEvenIfEveryLeaseChangesWhileTheDiskIsBusy) {
  std::vector<Handle> leases;
  for (int i = 0; i < 2000; ++i) {
    leases.push_back(ada.hold(std::to_string(i), {1min, kExclusive, Bytes(kMaxValue, 'v')}));
  }
  const std::uint64_t at_the_start = service.machine.fingerprint();
  service.machine.begin_snapshot();
  for (const Handle lease : leases) ada.release(lease);

  Bytes snapshot;
  for (bool done = false; !done;) {
    const std::size_t before = snapshot.size();
    done = service.machine.continue_snapshot(snapshot);
    EXPECT_LT(snapshot.size() - before, 64U << 10);
  }
  LeaseMachine copy;
  ASSERT_TRUE(restore_into(copy, snapshot, 4096));
  EXPECT_EQ(copy.fingerprint(), at_the_start);
}

TEST_F(Snapshot, KeepsStoredResultsAndTheOrderOfAQueue) {
  const Write acquire{ada.id, {1}, {}, Acquire{"printer", {1}, {1s}}};
  const Token token = as<Granted>(ada.send(acquire)).token;
  const Handle first = bob.queue("printer");
  cat.queue("printer");

  ASSERT_TRUE(restore_into(service.machine, snapshot_of(service.machine)));
  EXPECT_EQ(as<Granted>(ada.send(acquire)).token, token);
  service.pass(1s);
  EXPECT_THAT(service.take_called(), ElementsAre(first.token));
}

TEST_F(Snapshot, OneThatWasDroppedTakesNothingFromTheNext) {
  for (int i = 0; i < 500; ++i) ada.hold(std::to_string(i));
  Bytes unfinished;
  service.machine.begin_snapshot();
  ASSERT_FALSE(service.machine.continue_snapshot(unfinished));
  service.machine.abandon_snapshot();
  bob.hold("later");
  service.machine.begin_snapshot();
  ASSERT_FALSE(service.machine.continue_snapshot(unfinished));

  LeaseMachine copy;
  ASSERT_TRUE(restore_into(copy, snapshot_of(service.machine)));
  EXPECT_EQ(copy.fingerprint(), service.machine.fingerprint());
}

TEST_F(Snapshot, ResetReturnsToTheInitialStateEvenInTheMiddleOfOne) {
  ada.hold("printer");
  service.machine.begin_snapshot();
  EXPECT_NE(service.machine.fingerprint(), LeaseMachine().fingerprint());
  service.machine.reset();
  EXPECT_EQ(service.machine.fingerprint(), LeaseMachine().fingerprint());
}

TEST_F(Snapshot, OneThatIsCutShortOrRunsOnIsRefused) {
  ada.hold("printer");
  bob.queue("printer");
  const Bytes snapshot = snapshot_of(service.machine);
  LeaseMachine copy;
  for (std::size_t size = 0; size < snapshot.size(); ++size) {
    EXPECT_FALSE(restore_into(copy, snapshot.substr(0, size))) << size;
  }
  EXPECT_FALSE(restore_into(copy, snapshot + '\1'));
  EXPECT_FALSE(restore_into(copy, snapshot + snapshot));
}

// Checksums are storage's business, so some damage passes. It must not crash the machine.
TEST_F(Snapshot, DamageIsRefusedOrHarmless) {
  ada.hold("printer", {1s, 2});
  bob.hold("printer", {1s, 2});
  cat.queue("printer");
  const Bytes snapshot = snapshot_of(service.machine);
  for (std::size_t bit = 0; bit < 8 * snapshot.size(); bit += 3) {
    Bytes damaged = snapshot;
    damaged[bit / 8] ^= static_cast<char>(1 << bit % 8);
    if (!restore_into(service.machine, damaged)) continue;
    service.pass(2s);
    service.send(List{});
  }
}

}  // namespace
}  // namespace tidelock::leases
