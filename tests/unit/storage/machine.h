// One replica's storage on a simulated disk, with tiny files.
#pragma once

#include <gmock/gmock.h>

#include <optional>
#include <random>
#include <vector>

#include "base/error.h"
#include "storage/inventory.h"
#include "storage/storage.h"
#include "support/simulated_disk.h"

namespace tidelock::storage {

using nopaxos::HardState;
using nopaxos::LoggedEntry;
using nopaxos::Slot;
using nopaxos::Trust;
using testing::HasSubstr;

inline constexpr Owner kOwner{.cluster = {0xC1}, .replica = 2};
inline constexpr Layout kTiny{.segment_bytes = 2 * kPage,
                              .spare_segments = 2,
                              .usual_segments = 6,
                              .max_segments = 100,
                              .piece_bytes = kPage,
                              .max_queued_pieces = 2};

inline Entropy seeded(std::uint64_t seed) {
  return [random = std::make_shared<std::mt19937_64>(seed)] { return (*random)(); };
}

inline HardState hard_state_in(std::uint64_t view, Trust trust = Trust::kVerified) {
  return {.promised = {.number = {view}}, .last_normal = {.number = {view}}, .trust = trust};
}

inline LoggedEntry entry_at(Slot slot, Bytes batch) {
  const nopaxos::Digest digest{checksum(batch, slot.value)};
  return {{.mark = {slot, digest}}, nopaxos::Stamped{std::move(batch)}};
}

inline nopaxos::WriteNumber write_to(nopaxos::Wal& wal, const HardState& hard_state, Slot keep,
                                     const std::vector<LoggedEntry>& entries) {
  std::vector<const LoggedEntry*> pointers;
  for (const LoggedEntry& entry : entries) pointers.push_back(&entry);
  return wal.write(hard_state, keep, pointers);
}

inline Bytes noise(std::size_t size, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  Bytes bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random() | 1);
  return bytes;
}

class Machine {
 public:
  explicit Machine(std::uint64_t seed = 1, const Layout& layout = kTiny)
      : disk(seed), entropy_(seeded(seed)), layout_(layout) {
    format(disk, kOwner, entropy_);
    start();
  }

  Trust start() {
    storage.emplace(disk, kOwner, entropy_, layout_);
    recovered = storage->take_recovered();
    last = recovered.entries.empty() ? Slot{} : recovered.entries.back().prefix.mark.slot;
    return recovered.hard_state.trust;
  }
  void crash() {
    storage.reset();
    disk.crash();
  }
  void cut_power() {
    storage.reset();
    disk.cut_power();
  }
  Trust restart() { return crash(), start(); }
  Trust reboot() { return cut_power(), start(); }

  // Begins a write of `count` more entries of nearly a thousand bytes.
  nopaxos::WriteNumber begin_append(std::size_t count,
                                    const HardState& hard_state = hard_state_in(1)) {
    std::vector<LoggedEntry> entries;
    const Slot keep = last;
    while (entries.size() < count) entries.push_back(entry_at(++last, noise(970, entropy_())));
    return write_to(wal(), hard_state, keep, entries);
  }
  void append(std::size_t writes, const HardState& hard_state = hard_state_in(1)) {
    for (; writes > 0; --writes) {
      begin_append(1, hard_state);
      settle();
    }
  }
  void snapshot(Slot slot, ByteView contents) {
    snapshots().begin({.mark = {.slot = slot}});
    snapshots().append(contents);
    snapshots().publish();
    settle();
    wal().trim(slot);
  }
  void settle() {
    do {
      disk.finish_all();
      storage->poll();
    } while (!disk.busy_lanes().empty());
  }

  // The WAL's files, oldest segment first.
  std::vector<std::string> segments() {
    std::vector<std::string> files;
    for (const auto& found : take_inventory(disk, kOwner).segments.found) {
      files.push_back(found.file);
    }
    return files;
  }
  // Crashes, and changes the files behind the replica's back.
  void tamper(const std::function<void(SimulatedDisk::Image&)>& change) {
    crash();
    SimulatedDisk::Image image = disk.copy();
    change(image);
    disk.restore(image);
  }
  void flip_bit(const std::string& file, std::size_t offset) {
    tamper([&](auto& image) { image.at(file).at(offset) ^= 1; });
  }

  nopaxos::Wal& wal() { return storage->wal(); }
  nopaxos::SnapshotStore& snapshots() { return storage->snapshots(); }
  [[nodiscard]] std::string doubt() const { return storage->doubt(); }

  SimulatedDisk disk;
  std::optional<Storage> storage;
  nopaxos::Recovered recovered;
  Slot last;

 private:
  Entropy entropy_;
  Layout layout_;
};

// Matches a callable that throws an Error which says `words`.
inline auto fails_saying(const std::string& words) {
  return testing::ThrowsMessage<Error>(HasSubstr(words));
}

}  // namespace tidelock::storage
