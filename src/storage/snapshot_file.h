// A snapshot on disk: a page for the header, and then pieces that each begin with a checksum.
// If some are compressed, a table of their sizes follows.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "nopaxos/snapshot_store.h"
#include "storage/inventory.h"
#include "storage/read_cache.h"

namespace tidelock::storage {

// How much of a snapshot one piece holds.
[[nodiscard]] std::size_t piece_capacity(const SnapshotHeader& header);

struct StoredPieces {
  Bytes bytes;
  std::vector<std::uint32_t> sizes;  // Of each, with its checksum.
};
// `contents` as the pieces from `index` on. Only a snapshot's last piece may be short.
[[nodiscard]] StoredPieces store_pieces(const SnapshotHeader& header, std::uint64_t index,
                                        ByteView contents, bool compress);
[[nodiscard]] Bytes piece_table(const SnapshotHeader& header, std::span<const std::uint32_t> sizes);

// Writes and publishes a whole snapshot, in a file that has none. Waits for the disk.
void write_snapshot_now(Disk& disk, const Owner& owner, const Found<SnapshotHeader>& found,
                        ByteView contents);

// Where a snapshot's pieces are.
struct PieceMap : Found<SnapshotHeader> {
  // `sizes` are those of all the pieces, or none if the header has no table.
  PieceMap(Found<SnapshotHeader> found, std::span<const std::uint32_t> sizes);

  [[nodiscard]] std::uint64_t start_of(std::uint64_t index) const;  // Or the end of the last.

 private:
  std::vector<std::uint64_t> starts_{kPage};
};

class SnapshotFile final : public nopaxos::Snapshot {
 public:
  // Without the `sizes` of its pieces, it cannot be read until verify() has returned true.
  SnapshotFile(Disk& disk, Found<SnapshotHeader> found, std::span<const std::uint32_t> sizes = {});

  [[nodiscard]] const std::string& file() const { return map_->file; }
  [[nodiscard]] bool verify();  // Reads all of it.
  [[nodiscard]] std::future<bool> verify_later(std::uint64_t block);
  [[nodiscard]] std::future<bool> verify_header_later();  // And the table, if it has one.
  [[nodiscard]] std::uint64_t block_bytes() const;
  [[nodiscard]] std::uint64_t blocks() const;

  [[nodiscard]] const nopaxos::Prefix& prefix() const override { return map_->header.prefix; }
  [[nodiscard]] std::uint64_t size() const override { return map_->header.size; }
  [[nodiscard]] std::optional<Bytes> read(std::uint64_t offset, std::size_t size) override;
  bool prefetch(std::uint64_t offset, std::size_t size) override;
  void free_prefetched() override { cache_.clear(); }

 private:
  [[nodiscard]] bool read_table();

  Disk& disk_;
  std::shared_ptr<const PieceMap> map_;
  // A block is the contents of consecutive pieces, up to the first corrupt one.
  ReadCache<Bytes> cache_;
};

}  // namespace tidelock::storage
