// The start of every file: whose it is and what it holds. It lies in one sector, so it never tears.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>
#include <variant>

#include "protocol/entry.h"
#include "storage/checksum.h"
#include "storage/marker.h"
#include "storage/owner.h"

namespace tidelock::storage {

inline constexpr std::size_t kHeaderBytes = 192;  // All zeros in a file that holds nothing.

using SegmentNumber = Ordinal<struct SegmentNumberTag>;
using SnapshotNumber = Ordinal<struct SnapshotNumberTag>;

struct SegmentHeader {
  SegmentNumber number;
  SegmentNumber oldest;  // The WAL begins there. Files with lower numbers are free.
  Link previous;         // The last frame before this segment.
  Salt salt;
};

struct SnapshotHeader {
  SnapshotNumber number;
  nopaxos::Prefix prefix;
  std::uint64_t size = 0;
  std::uint32_t piece_bytes = 0;
  Salt salt;
  // Where the table of the pieces' sizes lies. Zero if none is compressed, as always in format 11.
  std::uint64_t table_at = 0;
};

struct FileHeader {
  Owner owner;  // Only the id for `version` is stored.
  std::variant<SegmentHeader, SnapshotHeader> contents;
  nopaxos::ClusterVersion version = nopaxos::kVersion1;  // The lowest that can read the file.
};

// The format's number in a file of that cluster version.
constexpr std::uint64_t disk_format(nopaxos::ClusterVersion version) { return 10 + version; }

[[nodiscard]] Bytes encode_header(const FileHeader& header);
// Nothing if the header is damaged. Throws an Error if it is whole but in another format. The
// header's size, magic, checksum and format number are the same in all formats, so that a file of
// another release is never taken for a damaged one. `directory` is for the error's text.
[[nodiscard]] std::optional<FileHeader> decode_header(ByteView bytes, std::string_view directory);

}  // namespace tidelock::storage
