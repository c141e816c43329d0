#include "storage/snapshot_file.h"

#include <algorithm>

#include "wire/cursor.h"
#include "wire/pen.h"

namespace tidelock::storage {
namespace {

constexpr std::size_t kChecksumBytes = sizeof(std::uint64_t);

std::uint64_t piece_offset(const SnapshotHeader& header, std::uint64_t index) {
  return kPage + index * header.piece_bytes;
}

std::uint64_t piece_checksum(const SnapshotHeader& header, std::uint64_t index, ByteView contents) {
  return checksum(contents, header.salt.value + index);
}

}  // namespace

std::size_t piece_capacity(const SnapshotHeader& header) {
  return header.piece_bytes - kChecksumBytes;
}

DiskWrite piece_write(const Found<SnapshotHeader>& snapshot, std::uint64_t index,
                      ByteView contents) {
  DiskWrite write{.file = snapshot.file, .offset = piece_offset(snapshot.header, index)};
  wire::put_fixed(write.bytes, piece_checksum(snapshot.header, index, contents));
  write.bytes.append(contents);
  return write;
}

bool SnapshotFile::verify() {
  if (found_.header.piece_bytes < kPage) return false;
  for (std::uint64_t index = 0; index * piece_capacity(found_.header) < size(); ++index) {
    if (!contents_of(index)) return false;
  }
  return true;
}

std::optional<Bytes> SnapshotFile::read(std::uint64_t offset, std::size_t size) {
  const std::size_t capacity = piece_capacity(found_.header);
  Bytes out;
  while (out.size() < size && offset + out.size() < found_.header.size) {
    const std::uint64_t at = offset + out.size();
    const std::optional<ByteView> contents = contents_of(at / capacity);
    if (!contents) return std::nullopt;
    out.append(contents->substr(at % capacity, size - out.size()));
  }
  return out;
}

std::optional<ByteView> SnapshotFile::contents_of(std::uint64_t index) {
  Piece& piece = cache_[index % kCachedPieces];
  if (piece.index != index) {
    const auto& [file, header] = found_;
    const std::size_t capacity = piece_capacity(header);
    const std::size_t length = std::min<std::uint64_t>(capacity, header.size - index * capacity);
    std::optional<Bytes> bytes =
        disk_.read(file, piece_offset(header, index), kChecksumBytes + length);
    if (!bytes || bytes->size() != kChecksumBytes + length) return std::nullopt;
    wire::Cursor in(*bytes);
    const std::uint64_t sum = in.fixed();
    if (sum != piece_checksum(header, index, in.rest())) return std::nullopt;
    piece = {index, std::move(*bytes)};
  }
  return ByteView(piece.bytes).substr(kChecksumBytes);
}

}  // namespace tidelock::storage
