// A snapshot on disk: a page for the header, and then pieces that each begin with a checksum.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "nopaxos/snapshot_store.h"
#include "storage/inventory.h"

namespace tidelock::storage {

// How much of a snapshot one piece holds.
[[nodiscard]] std::size_t piece_capacity(const SnapshotHeader& header);
[[nodiscard]] DiskWrite piece_write(const Found<SnapshotHeader>& snapshot, std::uint64_t index,
                                    ByteView contents);

class SnapshotFile final : public nopaxos::Snapshot {
 public:
  SnapshotFile(Disk& disk, Found<SnapshotHeader> found) : disk_(disk), found_(std::move(found)) {}

  [[nodiscard]] const std::string& file() const { return found_.file; }
  [[nodiscard]] bool verify();  // Reads all of it.

  [[nodiscard]] const nopaxos::Prefix& prefix() const override { return found_.header.prefix; }
  [[nodiscard]] std::uint64_t size() const override { return found_.header.size; }
  [[nodiscard]] std::optional<Bytes> read(std::uint64_t offset, std::size_t size) override;

 private:
  // Enough that a chunk which was lost on its way to a laggard is still at hand.
  static constexpr std::size_t kCachedPieces = 16;
  struct Piece {
    std::optional<std::uint64_t> index;
    Bytes bytes;
  };

  [[nodiscard]] std::optional<ByteView> contents_of(std::uint64_t index);

  Disk& disk_;
  Found<SnapshotHeader> found_;
  std::array<Piece, kCachedPieces> cache_;
};

}  // namespace tidelock::storage
