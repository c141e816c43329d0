#include "storage/incidents.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <ranges>

#include "storage/frame.h"
#include "wire/codec.h"

namespace tidelock::storage {
namespace {

using Files = std::vector<std::string>;

constexpr std::string_view kNoteFile = "incident-";
constexpr std::string_view kFloorFile = "numbers-above-";
constexpr std::uint64_t kGap = std::uint64_t{1} << 40;  // More files than a disk ever writes.

std::string floor_file(std::uint64_t floor) { return fmt::format("{}{}", kFloorFile, floor); }

std::uint64_t floor_named_by(const std::string& file) {
  if (!file.starts_with(kFloorFile)) return 0;
  std::uint64_t floor = 0;
  std::from_chars(file.data() + kFloorFile.size(), file.data() + file.size(), floor);
  return floor;
}

std::optional<Incident> decode_note(ByteView bytes) {
  wire::Cursor in(bytes);
  const std::uint64_t sum = in.fixed();
  ByteView body;
  wire::get(in, body);
  if (!in.ok() || sum != checksum(body, 0)) return std::nullopt;
  return wire::decode<Incident>(body);
}

// A file that has been deleted may have been the newest segment, which nothing else would show.
bool are_all_there(const Files& kept, const Inventory& before) {
  const auto has = [](const auto& shelf, const std::string& name) {
    return std::ranges::any_of(shelf.files, [&](const std::string& file) {
      return (file.starts_with(kDamagedFile) ? former_name(file) : file) == name;
    });
  };
  return std::ranges::all_of(kept, [&](const std::string& file) {
    return has(before.segments, former_name(file)) || has(before.snapshots, former_name(file));
  });
}

// Whether it may show that the disk was verified. Nothing if it cannot be read.
std::optional<bool> shows_trust(Disk& disk, const Found<SegmentHeader>& segment) {
  const std::optional<Bytes> bytes = disk.read(segment.file, 0, disk.size(segment.file));
  if (!bytes || bytes->size() < kHeaderBytes) return std::nullopt;
  ByteView rest = ByteView(*bytes).substr(kHeaderBytes);
  Link link = segment.header.previous;
  while (const std::optional<Frame> frame = get_frame(rest, segment.header.salt, link)) {
    if (frame->head.hard_state.trust != nopaxos::Trust::kLost) return true;
    rest.remove_prefix(frame->size);
    link = frame->link;
  }
  return holds_later_frame(rest, segment.header.salt);
}

template <class Header>
Shelf<Header> up_to(Shelf<Header> shelf, decltype(Header::number) last) {
  for (; shelf.highest_number() > last; shelf.found.pop_back()) {
    std::erase(shelf.files, shelf.found.back().file);
  }
  return shelf;
}

}  // namespace

Incidents::Incidents(Disk& disk, const Owner& owner) : disk_(disk), owner_(owner) {
  for (const std::string& file : disk.files()) {
    floor_ = std::max(floor_, floor_named_by(file));
    if (!is_of_kind(file, kNoteFile)) continue;
    const std::optional<Bytes> bytes = disk.read(file, 0, disk.size(file));
    if (!bytes) unreadable_ = true;
    if (auto incident = bytes ? decode_note(*bytes) : std::nullopt) {
      notes_.push_back({file, std::move(*incident)});
    }
  }
  std::ranges::sort(notes_, {}, [](const Note& note) { return note.incident.last_segment; });
}

void Incidents::reconsider(const Judge& is_sound) {
  // Only a verified run moves the marker.
  const std::optional<Marker> marker = disk_.marker();
  for (std::size_t count = notes_.size(); marker && count > 0; --count) {
    const std::optional<Marker>& noted = notes_[count - 1].incident.marker;
    if (noted && noted->link == marker->link) continue;
    close_first(count);
    break;
  }
  if (unreadable_) return;
  Files kept;
  for (std::size_t count = notes_.size(); count > 0; --count) {
    const Incident& incident = notes_[count - 1].incident;
    kept.insert(kept.end(), incident.kept.begin(), incident.kept.end());
    const Inventory all = take_inventory(disk_, owner_, kept);
    for (const Found<SegmentHeader>& segment : all.segments.found | std::views::reverse) {
      if (segment.header.number <= incident.last_segment) break;
      const std::optional<bool> trusted = shows_trust(disk_, segment);
      if (!trusted) return;
      if (*trusted) return close_first(count);
    }
    const Inventory before{up_to(all.segments, incident.last_segment),
                           up_to(all.snapshots, incident.last_snapshot)};
    if (!are_all_there(incident.kept, before)) return close_first(count);
    if (before.segments.highest_number() < incident.newest) continue;
    if (!is_sound(before, incident.marker)) continue;
    go_back(incident, all);
    return close_first(notes_.size());
  }
}

std::optional<EarlierFiles> Incidents::earlier_files() {
  std::optional<EarlierFiles> oldest;
  reconsider([&](const Inventory& before, const std::optional<Marker>& marker) {
    oldest = {before, marker};
    return false;
  });
  return notes_.empty() ? std::nullopt : oldest;
}

// The verdict is in the first of the later segments, so that one goes last.
void Incidents::go_back(const Incident& incident, const Inventory& all) {
  Files later;
  const auto restore = [&](const auto& shelf, auto last, std::string_view kind) {
    for (const auto& [file, header] : shelf.found | std::views::reverse) {
      if (header.number > last) later.push_back(file);
    }
    for (const std::string& file : shelf.files) {
      if (is_of_kind(file, kind) || std::ranges::count(later, file) > 0) continue;
      const Files files = disk_.files();
      const bool taken = std::ranges::count(files, former_name(file)) > 0;
      disk_.rename(file, taken ? unused_name(kind, files) : former_name(file));
    }
  };
  restore(all.snapshots, incident.last_snapshot, kSnapshotFile);
  restore(all.segments, incident.last_segment, kWalFile);
  for (const std::string& file : later) {
    if (!file.starts_with(kDamagedFile)) disk_.rename(file, name_aside(file, disk_.files()));
  }
}

void Incidents::close_first(std::size_t count) {
  for (; count > 0; --count) {
    disk_.rename(notes_.front().file, name_aside(notes_.front().file, disk_.files()));
    notes_.erase(notes_.begin());
  }
}

bool Incidents::close_all(Disk& disk) {
  Files notes = disk.files();
  std::erase_if(notes, [](const std::string& file) { return !is_of_kind(file, kNoteFile); });
  for (const std::string& file : notes) disk.rename(file, name_aside(file, disk.files()));
  return !notes.empty();
}

void Incidents::raise_floor(std::uint64_t floor) {
  if (std::ranges::count(disk_.files(), floor_file(floor_)) > 0) {
    disk_.rename(floor_file(floor_), floor_file(floor));
  } else {
    disk_.write_now({.file = floor_file(floor), .sync = Sync::kWholeFile});
  }
  floor_ = floor;
}

Incident Incidents::note(const Inventory& found, const Files& unusable) {
  const SegmentNumber newest = found.segments.highest_number();
  raise_floor(std::max({floor_, newest.value, found.snapshots.highest_number().value}) + kGap);
  const Files files = disk_.files();
  Incident incident{.newest = newest,
                    .last_segment = {floor_},
                    .last_snapshot = {floor_},
                    .marker = disk_.marker()};
  for (const std::string& file : unusable) incident.kept.push_back(name_aside(file, files));

  const Bytes body = wire::encode(incident);
  DiskWrite write{.file = unused_name(kNoteFile, files), .sync = Sync::kWholeFile};
  wire::put_fixed(write.bytes, checksum(body, 0));
  wire::put(write.bytes, body);
  disk_.write_now(write);
  notes_.push_back({write.file, incident});
  return incident;
}

Files Incidents::reserved() const {
  Files names;
  for (const Note& note : notes_) {
    for (const std::string& file : note.incident.kept) names.push_back(former_name(file));
  }
  return names;
}

}  // namespace tidelock::storage
