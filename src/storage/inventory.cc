#include "storage/inventory.h"

#include <algorithm>
#include <charconv>

#include "base/error.h"

namespace tidelock::storage {
namespace {

// Far more than a WAL can have, and less than a date such as 270105.
constexpr std::size_t kMaxFiles = 200'000;

std::string file_name(std::string_view kind, std::size_t index) {
  return fmt::format("{}{:03}", kind, index);
}

template <class Header>
Shelf<Header> take_shelf(Disk& disk, std::string_view kind, const std::vector<std::string>& kept,
                         std::vector<Found<FileHeader>>& headers) {
  Shelf<Header> shelf;
  for (const std::string& file : disk.files()) {
    if (!is_of_kind(std::ranges::count(kept, file) > 0 ? former_name(file) : file, kind)) continue;
    shelf.files.push_back(file);
    const std::optional<Bytes> bytes = disk.read(file, 0, kHeaderBytes);
    if (bytes && bytes->find_first_not_of('\0') == Bytes::npos) continue;
    const std::optional<FileHeader> header =
        bytes ? decode_header(*bytes, disk.name()) : std::nullopt;
    if (header) headers.push_back({file, *header});
    if (header && std::holds_alternative<Header>(header->contents)) {
      shelf.found.push_back({file, std::get<Header>(header->contents)});
    } else {
      shelf.damaged.push_back(file);
    }
  }
  std::ranges::stable_sort(shelf.found, {}, [](const auto& found) { return found.header.number; });
  return shelf;
}

}  // namespace

Error foreign_file(const Disk& disk, const Found<FileHeader>& found, const Owner& owner) {
  const FileHeader& header = found.header;
  return Error(
      "{} in {} belongs to replica {} of cluster {:016x}, but this is replica {} of cluster "
      "{:016x}; use its own data directory, or the cluster key, cluster_id, number of "
      "replicas and [limits] that this one was made with",
      found.file, disk.name(), header.owner.replica, header.owner.cluster.value, owner.replica,
      owner.id_at(header.version).value);
}

Inventory take_inventory(Disk& disk, const Owner& owner, const std::vector<std::string>& kept) {
  std::vector<Found<FileHeader>> headers;
  Inventory inventory{take_shelf<SegmentHeader>(disk, kWalFile, kept, headers),
                      take_shelf<SnapshotHeader>(disk, kSnapshotFile, kept, headers)};
  for (const auto& found : headers) {
    inventory.version = std::max(inventory.version, found.header.version);
  }
  for (const auto& found : headers) {
    const FileHeader& header = found.header;
    if (header.owner.replica != owner.replica) throw foreign_file(disk, found, owner);
    if (header.owner.cluster == owner.id_at(header.version)) continue;
    if (header.version == inventory.version) throw foreign_file(disk, found, owner);
    inventory.of_other_config = found;
  }
  return inventory;
}

bool is_of_kind(const std::string& file, std::string_view kind) {
  if (!file.starts_with(kind)) return false;
  std::size_t index = 0;
  std::from_chars(file.data() + kind.size(), file.data() + file.size(), index);
  return index < kMaxFiles && file == file_name(kind, index);
}

std::string name_aside(const std::string& file, const std::vector<std::string>& taken) {
  return unused_name(fmt::format("{}{}-", kDamagedFile, file), taken);
}

std::string former_name(const std::string& aside) {
  return aside.substr(kDamagedFile.size(), aside.rfind('-') - kDamagedFile.size());
}

std::string unused_name(std::string_view kind, const std::vector<std::string>& taken) {
  for (std::size_t index = taken.size();; ++index) {
    std::string name = file_name(kind, index);
    if (std::ranges::find(taken, name) == taken.end()) return name;
  }
}

}  // namespace tidelock::storage
