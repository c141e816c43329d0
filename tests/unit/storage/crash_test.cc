// Runs a random workload against a model, and interrupts it at every disk write in turn.
#include <deque>
#include <map>

#include "protocol/batch.h"
#include "unit/storage/machine.h"

namespace tidelock::storage {
namespace {

// The WAL after some write.
struct State {
  nopaxos::WriteNumber write;
  nopaxos::View view;  // Different in every write.
  Slot last;
  std::map<Slot, LoggedEntry> entries;
};

// With kSome, the state is large about half of the time, so compression comes and goes.
enum class Compressed { kNothing, kSome };

Layout layout_for(Compressed compressed) {
  Layout layout = kTiny;
  if (compressed == Compressed::kSome) layout.usual_snapshot_bytes = 7000;
  return layout;
}

class Workload {
 public:
  Workload(std::uint64_t seed, Compressed compressed)
      : machine(seed, layout_for(compressed)),
        compresses_(compressed == Compressed::kSome),
        random_(seed) {}

  // Stops early if the disk fails.
  void run(int steps) try {
    for (; steps > 0; --steps) step();
  } catch (const Error&) {
    failed = true;
  }

  // Crashes one way or the other, perhaps again during recovery, and checks what comes back.
  void crash_and_recover() {
    for (bool started = false; !started;) {
      if (below(2) == 0) {
        machine.crash();
      } else {
        machine.cut_power();
        if (least_trust_ == Trust::kVerified) least_trust_ = Trust::kUnproven;
        most_trust_ = Trust::kUnproven;
      }
      if (below(2) == 0) machine.disk.fail_after(below(machine.disk.files().size() + 4));
      try {
        machine.start();
        started = true;
      } catch (const Error&) {
      }
    }
    machine.disk.fail_after(SIZE_MAX);
    check_recovered();
  }

  // Flips a bit. It must go unnoticed only if it changes nothing that was reported as synced.
  void corrupt_and_recover() {
    machine.crash();
    machine.disk.corrupt();
    if (machine.start() != Trust::kLost) return check_recovered();
    ASSERT_EQ(machine.reboot(), Trust::kLost);
    const nopaxos::View view = machine.recovered.hard_state.last_normal;
    if (view != nopaxos::View{}) check_entries(history_.at(view.number.value));
  }

  Machine machine;
  bool failed = false;

 private:
  std::uint64_t below(std::uint64_t bound) { return random_() % bound; }

  [[nodiscard]] Bytes contents(std::size_t size, std::uint64_t seed) const {
    Bytes bytes = noise(compresses_ ? size * (seed % 5) / 4 : size, seed);
    bytes.resize(size);
    return bytes;
  }

  [[nodiscard]] Bytes snapshot_of(Slot slot) const {
    Bytes head;
    if (compresses_) nopaxos::put_snapshot_config(head, {.version = nopaxos::kVersion2});
    return head + contents(slot.value * 997 % 15'000, slot.value);
  }

  void step() {
    const std::uint64_t choice = below(10);
    if (choice < 3 && (machine.wal().ready() || choice == 0)) {
      write();
    } else if (choice == 3 && !machine.snapshots().publishing()) {
      begin_snapshot();
    } else if (const std::vector<Lane> busy = machine.disk.busy_lanes(); !busy.empty()) {
      machine.disk.finish_next(busy[below(busy.size())]);
    }
    if (below(4) > 0) poll();
  }

  void write() {
    State state = possible_.back();
    state.view.number = {history_.size()};
    const Slot shortened{state.last.value - std::min(below(4), state.last.value)};
    const Slot keep = std::max(below(4) == 0 ? shortened : state.last, published_);
    if (keep > state.last) state.entries.clear();
    state.entries.erase(state.entries.upper_bound(keep), state.entries.end());
    std::vector<LoggedEntry> entries(below(8) == 0 ? below(30) : below(4));
    state.last = keep;
    for (LoggedEntry& entry : entries) {
      entry = entry_at(++state.last, contents(below(nopaxos::kMaxBatch + 1), random_()));
      if (compresses_ && below(10) == 0) {
        entry.entry = nopaxos::ClusterConfig{.version = nopaxos::kVersion2};
      }
      state.entries[state.last] = entry;
    }
    state.write = write_to(machine.wal(), hard_state_in(history_.size()), keep, entries);
    most_trust_ = Trust::kVerified;
    possible_.push_back(state);
    history_.push_back(state);
  }

  // Sometimes it is ahead of the WAL, like one from a donor.
  void begin_snapshot() {
    const Slot slot = published_ + below(lead(possible_.front().last, published_) + 3);
    machine.snapshots().begin({.mark = {.slot = slot}});
    machine.snapshots().append(snapshot_of(slot));
    if (below(4) > 0) machine.snapshots().publish();
  }

  void poll() {
    machine.storage->poll();
    while (possible_.size() > 1 && possible_[1].write <= machine.wal().synced()) {
      possible_.pop_front();
      least_trust_ = Trust::kVerified;
    }
    if (const auto snapshot = machine.snapshots().latest()) {
      published_ = snapshot->prefix().mark.slot;
      machine.wal().trim(published_);
    }
  }

  void check_recovered() {
    const HardState& hard_state = machine.recovered.hard_state;
    ASSERT_GE(hard_state.trust, least_trust_) << machine.doubt();
    ASSERT_LE(hard_state.trust, most_trust_);
    const auto state = std::ranges::find(possible_, hard_state.last_normal, &State::view);
    ASSERT_NE(state, possible_.end()) << "a synced write was lost, or a dropped one came back";
    const auto snapshot = machine.snapshots().latest();
    const Slot covered = snapshot ? snapshot->prefix().mark.slot : Slot{};
    ASSERT_GE(covered, published_);
    if (snapshot) {
      ASSERT_EQ(snapshot->read(0, SIZE_MAX), snapshot_of(covered));
    }
    check_entries(*state);
    possible_ = {*state};  // What recovery returned must be durable.
    published_ = covered;
    least_trust_ = most_trust_ = hard_state.trust;
  }

  void check_entries(const State& state) {
    const std::vector<LoggedEntry>& entries = machine.recovered.entries;
    const auto snapshot = machine.snapshots().latest();
    ASSERT_LE(entries.size(), state.last.value);
    Slot slot{state.last.value - entries.size()};
    ASSERT_LE(slot, snapshot ? snapshot->prefix().mark.slot : Slot{});
    for (const LoggedEntry& entry : entries) {
      ASSERT_EQ(entry.prefix, state.entries.at(++slot).prefix);
      ASSERT_EQ(entry.entry, state.entries.at(slot).entry);
    }
  }

  bool compresses_;
  std::mt19937_64 random_;
  std::deque<State> possible_{1};  // The last one reported as synced, and all later ones.
  std::deque<State> history_{1};   // By view number.
  Slot published_;
  Trust least_trust_ = Trust::kUnproven;
  Trust most_trust_ = Trust::kUnproven;
};

void crash_at_every_write(Compressed compressed) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    for (std::size_t writes = 0;; ++writes) {
      SCOPED_TRACE(fmt::format("seed {}, interrupted after {} writes", seed, writes));
      Workload workload(seed, compressed);
      workload.machine.disk.fail_after(writes);
      workload.run(200);
      if (!workload.failed) break;
      ASSERT_NO_FATAL_FAILURE(workload.crash_and_recover());
      workload.run(10);
      ASSERT_NO_FATAL_FAILURE(workload.crash_and_recover());
    }
  }
}

void crash_often_and_flip_a_bit(Compressed compressed) {
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Workload workload(seed, compressed);
    for (const int steps : {60, 0, 3, 100, 1, 10, 0, 0, 30, 5}) {
      workload.run(steps);
      ASSERT_NO_FATAL_FAILURE(workload.crash_and_recover());
    }
    workload.run(40);
    ASSERT_FALSE(workload.failed);
    ASSERT_NO_FATAL_FAILURE(workload.corrupt_and_recover());
  }
}

TEST(Crashes, AtEveryWriteLoseNothingThatWasSynced) { crash_at_every_write(Compressed::kNothing); }

TEST(Crashes, AtEveryWriteLoseNothingThatWasCompressed) { crash_at_every_write(Compressed::kSome); }

TEST(Crashes, OneAfterAnotherAndThenABadBitNeverYieldWrongData) {
  crash_often_and_flip_a_bit(Compressed::kNothing);
}

TEST(Crashes, AndABadBitNeverYieldWrongDataFromCompressedFiles) {
  crash_often_and_flip_a_bit(Compressed::kSome);
}

TEST(Crashes, DuringARepairNeverHideTheCorruption) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    Machine machine(seed);
    machine.append(20);
    machine.snapshot({10}, noise(5000, seed));
    const std::vector<std::string> victims{machine.segments().front(), machine.segments().back(),
                                           "snapshot-000"};
    machine.flip_bit(victims[seed % 3], seed % 2 == 0 ? 20 : 4200);
    machine.cut_power();
    machine.disk.fail_after(machine.disk.files().size() + seed / 6 % 5);
    try {
      machine.start();
    } catch (const Error&) {
    }
    ASSERT_EQ(machine.reboot(), Trust::kLost) << "seed " << seed;
  }
}

}  // namespace
}  // namespace tidelock::storage
