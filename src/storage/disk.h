// All that storage needs from a machine: one flat directory, and the marker.
#pragma once

#include <cstddef>
#include <cstdint>
#include <future>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/strong.h"
#include "storage/layout.h"
#include "storage/marker.h"

namespace tidelock::storage {

inline constexpr std::size_t kSector = 512;  // A power cut leaves each one old or new.

constexpr std::uint64_t whole_pages(std::uint64_t bytes) {
  return (bytes + kPage - 1) / kPage * kPage;
}

// A queue of writes that are done one at a time, in order. Lanes do not wait for each other.
enum class Lane : std::uint8_t { kWal, kPreparation, kSnapshot };
inline constexpr std::size_t kLanes = 3;

// What is durable, the file's name included, once a write has finished.
enum class Sync : std::uint8_t { kNothing, kThisWrite, kWholeFile };

struct DiskWrite {
  std::string file;  // Created if it is missing. Files are overwritten, and never deleted.
  std::uint64_t offset = 0;
  Bytes bytes;  // Zeros follow them to the end of the page.
  Sync sync = Sync::kNothing;
};

using Ticket = Ordinal<struct TicketTag>;  // Counts the writes of one lane.

// One thread makes all the calls, except that any thread may call size() and read().
class Disk {
 public:
  virtual ~Disk() = default;

  [[nodiscard]] virtual std::string name() const = 0;  // For messages.
  [[nodiscard]] virtual std::vector<std::string> files() = 0;
  [[nodiscard]] virtual std::uint64_t size(const std::string& file) = 0;
  // Fewer bytes only at the end of the file; nothing on an I/O error. It waits for the disk.
  [[nodiscard]] virtual std::optional<Bytes> read(const std::string& file, std::uint64_t offset,
                                                  std::size_t size) = 0;

  // Runs `reads`, or other slow work, in the background. It must own all that it uses, except this
  // disk.
  template <class Reads>
  [[nodiscard]] auto read_later(Reads reads) {
    std::packaged_task<decltype(reads())()> task(std::move(reads));
    auto result = task.get_future();
    submit_reads(std::packaged_task<void()>(std::move(task)));
    return result;
  }

  // Waits for the write, so it is for start-up only. Throws an Error if it fails.
  virtual void write_now(const DiskWrite& write) = 0;
  // Likewise, and durable once it returns. No file may have the new name yet.
  virtual void rename(const std::string& file, const std::string& to) = 0;
  virtual Ticket submit(Lane lane, DiskWrite write) = 0;
  // The lane's latest finished write. Throws an Error, for ever, once one of its writes has failed.
  [[nodiscard]] virtual Ticket finished(Lane lane) = 0;
  // Snapshots are written this many times as fast as usual, though that slows the WAL.
  virtual void hurry_snapshots(double /*haste*/) {}

  [[nodiscard]] virtual std::optional<Marker> marker() = 0;
  virtual void set_marker(const std::optional<Marker>& marker) = 0;  // Atomic, and never waits.

 private:
  virtual void submit_reads(std::packaged_task<void()> reads) = 0;
};

}  // namespace tidelock::storage
