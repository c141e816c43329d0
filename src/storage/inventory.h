// The files on a disk, sorted by what their headers say. A file's name says only what kind it is.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "storage/disk.h"
#include "storage/file_header.h"

namespace tidelock::storage {

inline constexpr std::string_view kWalFile = "journal-";
inline constexpr std::string_view kSnapshotFile = "snapshot-";
inline constexpr std::string_view kDamagedFile = "damaged-";  // Set aside by recovery.

template <class Header>
struct Found {
  std::string file;
  Header header;
};

// The refusal of a file that names another owner.
[[nodiscard]] Error foreign_file(const Disk& disk, const Found<FileHeader>& found,
                                 const Owner& owner);

// The files of one kind.
template <class Header>
struct Shelf {
  std::vector<std::string> files;    // All of them.
  std::vector<Found<Header>> found;  // Those with a header, lowest number first.
  std::vector<std::string> damaged;  // Those that are neither blank nor found.

  [[nodiscard]] auto highest_number() const {
    return found.empty() ? decltype(Header::number){} : found.back().header.number;
  }
};

struct Inventory {
  Shelf<SegmentHeader> segments;
  Shelf<SnapshotHeader> snapshots;
  nopaxos::ClusterVersion version = nopaxos::kVersion1;  // The highest of any file.
  // A file of version 1 that was written under other limits or members than those in the
  // configuration file. That is harmless only if a later file has superseded what it holds.
  std::optional<Found<FileHeader>> of_other_config{};

  [[nodiscard]] bool empty() const { return segments.files.empty() && snapshots.files.empty(); }
};

// Throws an Error if a file belongs to another owner. Files of other kinds are ignored, and so are
// those that were set aside, except for the `kept`.
[[nodiscard]] Inventory take_inventory(Disk& disk, const Owner& owner,
                                       const std::vector<std::string>& kept = {});

// Only a name that unused_name() could have given. A copy such as "journal-000.bak" or
// "journal-20270105" is the operator's own.
[[nodiscard]] bool is_of_kind(const std::string& file, std::string_view kind);
// The name under which recovery keeps a file that it cannot use, and back.
[[nodiscard]] std::string name_aside(const std::string& file,
                                     const std::vector<std::string>& taken);
[[nodiscard]] std::string former_name(const std::string& aside);

// A name of this kind that is not among `taken`.
[[nodiscard]] std::string unused_name(std::string_view kind, const std::vector<std::string>& taken);

}  // namespace tidelock::storage
