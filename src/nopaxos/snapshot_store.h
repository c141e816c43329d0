#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>

#include "base/bytes.h"
#include "protocol/entry.h"

namespace tidelock::nopaxos {

// A published snapshot. It stays readable after a newer one has replaced it.
class Snapshot {
 public:
  virtual ~Snapshot() = default;

  [[nodiscard]] virtual const Prefix& prefix() const = 0;  // The log that it stands for.
  [[nodiscard]] virtual std::uint64_t size() const = 0;
  // Up to `size` bytes, fewer only at the end; nothing if they are corrupt. It waits for the disk,
  // unless prefetch() has just returned true for them.
  [[nodiscard]] virtual std::optional<Bytes> read(std::uint64_t offset, std::size_t size) = 0;
  // Begins to read those bytes and some later ones in the background. Returns whether they are
  // here.
  virtual bool prefetch(std::uint64_t offset, std::size_t size) = 0;
  virtual void free_prefetched() = 0;
};

// The configuration in force at the end of `snapshot`. Throws Error if it cannot be read.
[[nodiscard]] ClusterConfig config_of(Snapshot& snapshot);

[[nodiscard]] inline std::uint64_t scaled(std::uint64_t bytes, double scale) {
  return static_cast<std::uint64_t>(static_cast<double>(bytes) * scale);
}

// Holds the latest snapshot and a draft of the next. Writing never waits for the disk.
class SnapshotStore {
 public:
  virtual ~SnapshotStore() = default;

  [[nodiscard]] virtual std::shared_ptr<Snapshot> latest() = 0;  // Null if there is none.

  // The latest has been found damaged. That holds until another is published.
  virtual void note_damage() {}
  [[nodiscard]] virtual bool is_damaged() const { return false; }

  // How many times a snapshot of this size exceeds what the settings were made for; at least 1.
  [[nodiscard]] virtual double scale_for(std::uint64_t /*size*/) const { return 1; }
  [[nodiscard]] double scale();  // For the latest.

  // Starts a draft, dropping any other. Not while publishing().
  virtual void begin(const Prefix& prefix) = 0;
  // Whether to append now. This paces the writer, so that the WAL's syncs stay quick.
  [[nodiscard]] virtual bool ready() const = 0;
  virtual void append(ByteView piece) = 0;
  // A laggard waits for the draft, or for the next one if there is none.
  virtual void expedite() {}
  // Makes the draft durable, and then, in one step, the latest.
  virtual void publish() = 0;
  [[nodiscard]] virtual bool publishing() const = 0;
};

}  // namespace tidelock::nopaxos
