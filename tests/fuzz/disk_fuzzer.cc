// A replica's WAL and snapshot files. Recovery must end in a usable Storage or in an Error.
#include <iterator>
#include <vector>

#include "base/error.h"
#include "fuzz/input.h"
#include "storage/storage.h"
#include "support/simulated_disk.h"

// The linker sends checksums here. They all match, so damage reaches the decoders behind them.
extern "C" std::uint64_t __wrap_XXH3_64bits_withSeed(const void*, std::size_t, std::uint64_t) {
  return 1;
}

namespace tidelock::fuzz {
namespace {

using namespace storage;

constexpr Layout kTiny{
    .segment_bytes = kPage, .spare_segments = 1, .max_segments = 64, .piece_bytes = kPage};

struct Machine {
  void settle(Storage& storage) {
    do {
      disk.finish_all();
      storage.poll();
    } while (!disk.busy_lanes().empty());
  }

  void append(Storage& storage, const nopaxos::Entry& entry) {
    last = {last.prefix.extended_by(entry), entry};
    const std::array<const nopaxos::LoggedEntry*, 1> entries{&last};
    storage.wal().write({}, last.prefix.mark.slot.previous(), entries);
    settle(storage);
  }

  SimulatedDisk disk{1};
  Entropy entropy = [count = std::uint64_t{0}]() mutable { return ++count * 0x9e3779b97f4a7c15; };
  nopaxos::LoggedEntry last;
};

SimulatedDisk::Image genuine_disk() {
  Machine machine;
  Storage storage(machine.disk, {}, machine.entropy, kTiny);
  machine.append(storage, nopaxos::Session{{1}, {1}, {7}});
  storage.snapshots().begin(machine.last.prefix);
  storage.snapshots().append(Bytes(5000, 's'));
  storage.snapshots().publish();
  for (int i = 0; i < 40; ++i) {
    machine.append(storage, i % 4 == 0 ? nopaxos::Entry{} : nopaxos::Stamped{Bytes(90, 'b')});
  }
  return machine.disk.copy();
}

}  // namespace

void run(Input& input) try {
  static const SimulatedDisk::Image genuine = genuine_disk();
  SimulatedDisk::Image image = genuine;
  for (int files = input.ConsumeIntegralInRange(1, 3); files > 0; --files) {
    const auto index = input.ConsumeIntegralInRange<std::size_t>(0, image.size() - 1);
    Bytes& file = std::next(image.begin(), index)->second;
    file = damaged(std::move(file), input);
  }
  Machine machine;
  machine.disk.restore(image);
  Storage storage(machine.disk, {}, machine.entropy, kTiny);

  const auto entries = storage.take_recovered().entries;
  for (std::size_t i = 1; i < entries.size(); ++i) {
    check(entries[i].prefix.mark.slot == entries[i - 1].prefix.mark.slot.next(),
          "a log has no gap");
  }
  if (const auto snapshot = storage.snapshots().latest()) {
    check(snapshot->read(0, snapshot->size()).has_value(), "a snapshot that was found can be read");
  }
  if (entries.empty()) return;
  machine.last = entries.back();
  machine.append(storage, nopaxos::NoOp{});
} catch (const Error&) {
}

}  // namespace tidelock::fuzz
