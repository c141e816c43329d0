#include "storage/snapshot_file.h"

#include <algorithm>
#include <cstring>
#include <deque>

#include "protocol/group.h"
#include "storage/compression.h"
#include "wire/cursor.h"
#include "wire/pen.h"

namespace tidelock::storage {
namespace {

constexpr std::size_t kChecksumBytes = sizeof(std::uint64_t);
constexpr std::uint64_t kPiecesPerBlock = 16;
constexpr std::uint64_t kBlocksAhead = 8;
// For each reader, those ahead of it, and enough behind it that a lost chunk is still at hand.
constexpr std::size_t kCachedBlocks = (kBlocksAhead + 4) * nopaxos::kMaxReplicas;

std::uint64_t piece_count(const SnapshotHeader& header) {
  return (header.size + piece_capacity(header) - 1) / piece_capacity(header);
}

std::uint64_t piece_checksum(const SnapshotHeader& header, std::uint64_t index, ByteView contents) {
  return checksum(contents, header.salt.value + index);
}

// Visits what is stored of `count` pieces from `first` on, and the size of each one's contents.
// Returns false at a corrupt one, or once `visit` does.
bool read_pieces(Disk& disk, const PieceMap& map, std::uint64_t first, std::uint64_t count,
                 const auto& visit) {
  const std::size_t capacity = piece_capacity(map.header);
  const std::uint64_t end = std::min(first + count, piece_count(map.header));
  const std::optional<Bytes> bytes =
      disk.read(map.file, map.start_of(first), map.start_of(end) - map.start_of(first));
  if (!bytes) return false;
  wire::Cursor in(*bytes);
  for (std::uint64_t i = first; i < end; ++i) {
    const std::uint64_t sum = in.fixed();
    const ByteView stored = in.take(map.start_of(i + 1) - map.start_of(i) - kChecksumBytes);
    if (!in.ok() || sum != piece_checksum(map.header, i, stored)) return false;
    if (!visit(stored, std::min(capacity, map.header.size - i * capacity))) return false;
  }
  return true;
}

Bytes whole_pieces(Disk& disk, const PieceMap& map, std::uint64_t first, std::uint64_t count) {
  Bytes out;
  out.reserve(std::min(count * piece_capacity(map.header), map.header.size));
  read_pieces(disk, map, first, count, [&](ByteView stored, std::size_t size) {
    if (stored.size() != size) return append_expanded(out, stored, size);
    out.append(stored);
    return true;
  });
  return out;
}

}  // namespace

std::size_t piece_capacity(const SnapshotHeader& header) {
  return header.piece_bytes - kChecksumBytes;
}

StoredPieces store_pieces(const SnapshotHeader& header, std::uint64_t index, ByteView contents,
                          bool compress) {
  StoredPieces pieces;
  const std::size_t capacity = piece_capacity(header);
  pieces.bytes.reserve(contents.size() + (contents.size() / capacity + 1) * kChecksumBytes);
  for (Bytes compressed; !contents.empty(); ++index, compressed.clear()) {
    ByteView piece = contents.substr(0, capacity);
    contents.remove_prefix(piece.size());
    if (compress && append_compressed(compressed, piece)) piece = compressed;
    wire::put_fixed(pieces.bytes, piece_checksum(header, index, piece));
    pieces.bytes.append(piece);
    pieces.sizes.push_back(static_cast<std::uint32_t>(kChecksumBytes + piece.size()));
  }
  return pieces;
}

Bytes piece_table(const SnapshotHeader& header, std::span<const std::uint32_t> sizes) {
  const ByteView words(reinterpret_cast<const char*>(sizes.data()), sizes.size_bytes());
  Bytes table;
  wire::put_fixed(table, piece_checksum(header, sizes.size(), words));
  table.append(words);
  return table;
}

void write_snapshot_now(Disk& disk, const Owner& owner, const Found<SnapshotHeader>& found,
                        ByteView contents) {
  const auto& [file, header] = found;
  const std::size_t capacity = piece_capacity(header);
  for (std::size_t index = 0; index * capacity < contents.size(); index += kPiecesPerBlock) {
    const ByteView block = contents.substr(index * capacity, kPiecesPerBlock * capacity);
    disk.write_now({file, kPage + index * header.piece_bytes,
                    store_pieces(header, index, block, /*compress=*/false).bytes});
  }
  disk.write_now({.file = file, .sync = Sync::kWholeFile});
  disk.write_now({file, 0, encode_header({owner, header, nopaxos::snapshot_version(contents)}),
                  Sync::kWholeFile});
}

PieceMap::PieceMap(Found<SnapshotHeader> found, std::span<const std::uint32_t> sizes)
    : Found<SnapshotHeader>(std::move(found)) {
  for (const std::uint32_t size : sizes) starts_.push_back(starts_.back() + size);
}

std::uint64_t PieceMap::start_of(std::uint64_t index) const {
  if (header.table_at != 0) return starts_.at(index);
  return kPage + index * kChecksumBytes + std::min(index * piece_capacity(header), header.size);
}

SnapshotFile::SnapshotFile(Disk& disk, Found<SnapshotHeader> found,
                           std::span<const std::uint32_t> sizes)
    : disk_(disk),
      map_(std::make_shared<PieceMap>(std::move(found), sizes)),
      cache_(kCachedBlocks) {}

bool SnapshotFile::read_table() {
  const SnapshotHeader header = map_->header;
  const std::size_t bytes = piece_count(header) * sizeof(std::uint32_t);
  if (bytes == 0 || bytes > disk_.size(file())) return false;
  const std::optional<Bytes> table = disk_.read(file(), header.table_at, kChecksumBytes + bytes);
  if (!table || table->size() != kChecksumBytes + bytes) return false;
  std::vector<std::uint32_t> sizes(piece_count(header));
  std::memcpy(sizes.data(), table->data() + kChecksumBytes, bytes);
  if (*table != piece_table(header, sizes)) return false;
  map_ = std::make_shared<PieceMap>(Found<SnapshotHeader>{file(), header}, sizes);
  return map_->start_of(sizes.size()) == header.table_at;
}

bool SnapshotFile::verify() {
  if (map_->header.piece_bytes < kPage) return false;
  if (map_->header.table_at != 0 && !read_table()) return false;
  std::deque<std::future<bool>> checks;
  for (std::uint64_t next = 0; next < blocks() || !checks.empty(); checks.pop_front()) {
    for (; next < blocks() && checks.size() < kBlocksAhead; ++next) {
      checks.push_back(verify_later(next));
    }
    if (!checks.front().get()) return false;
  }
  return true;
}

std::future<bool> SnapshotFile::verify_later(std::uint64_t block) {
  return disk_.read_later([&disk = disk_, map = map_, block] {
    return read_pieces(disk, *map, block * kPiecesPerBlock, kPiecesPerBlock,
                       [](ByteView, std::size_t) { return true; });
  });
}

std::future<bool> SnapshotFile::verify_header_later() {
  return disk_.read_later([&disk = disk_, map = map_] {
    const std::optional file =
        decode_header(disk.read(map->file, 0, kHeaderBytes).value_or(Bytes()), disk.name());
    const auto* header = file ? std::get_if<SnapshotHeader>(&file->contents) : nullptr;
    if (header == nullptr || header->number != map->header.number) return false;
    return header->table_at == 0 || SnapshotFile(disk, {map->file, *header}).read_table();
  });
}

std::optional<Bytes> SnapshotFile::read(std::uint64_t offset, std::size_t size) {
  const std::size_t capacity = piece_capacity(map_->header);
  const std::uint64_t length = std::min(size, this->size() - std::min(offset, this->size()));
  Bytes out;
  out.reserve(length);
  while (out.size() < length) {
    const std::uint64_t at = offset + out.size();
    const Bytes* cached = cache_.find(at / block_bytes());
    const Bytes piece = cached != nullptr ? Bytes() : whole_pieces(disk_, *map_, at / capacity, 1);
    const ByteView source = cached != nullptr ? *cached : piece;
    const std::uint64_t skipped = at % (cached != nullptr ? block_bytes() : capacity);
    if (skipped >= source.size()) return std::nullopt;
    out.append(source.substr(skipped, length - out.size()));
  }
  return out;
}

bool SnapshotFile::prefetch(std::uint64_t offset, std::size_t size) {
  const std::uint64_t last = (offset + size) / block_bytes();
  bool here = true;
  for (auto block = offset / block_bytes(); block < std::min(last + kBlocksAhead, blocks());
       ++block) {
    const Bytes* bytes = cache_.fetch(block, /*weight=*/1, [&] {
      return disk_.read_later([&disk = disk_, map = map_, block] {
        return whole_pieces(disk, *map, block * kPiecesPerBlock, kPiecesPerBlock);
      });
    });
    if (bytes == nullptr && block <= last) here = false;
  }
  return here;
}

std::uint64_t SnapshotFile::block_bytes() const {
  return kPiecesPerBlock * piece_capacity(map_->header);
}

std::uint64_t SnapshotFile::blocks() const {
  return size() / block_bytes() + (size() % block_bytes() != 0 ? 1 : 0);
}

}  // namespace tidelock::storage
