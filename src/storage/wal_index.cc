#include "storage/wal_index.h"

#include <algorithm>
#include <iterator>

#include "protocol/group.h"

namespace tidelock::storage {
namespace {

constexpr std::size_t kPiecesPerExtent = 16;
constexpr std::ptrdiff_t kExtentsAhead = 4;
// A window of 2,048 full slots, and the extents around it and ahead of it.
constexpr std::size_t kBytesPerReader = 9 << 20;

// Each reader needs room for the extent that it wants, which can be a whole segment.
std::size_t cached_bytes(const Layout& layout) {
  return nopaxos::kMaxReplicas * std::max(kBytesPerReader, layout.segment_bytes);
}

std::vector<nopaxos::LoggedEntry> read_extent(Disk& disk, const WalIndex::Extent& extent) {
  const Bytes bytes = disk.read(extent.file, extent.offset, extent.size).value_or(Bytes());
  std::vector<nopaxos::LoggedEntry> entries;
  entries.reserve(lead(extent.last, extent.after));
  ByteView rest = bytes;
  for (Link link = extent.previous; auto frame = get_frame(rest, extent.salt, link);) {
    rest.remove_prefix(frame->size);
    link = frame->link;
    std::ranges::move(frame->entries, std::back_inserter(entries));
  }
  return entries;
}

}  // namespace

WalIndex::WalIndex(Disk& disk, const Layout& layout)
    : disk_(disk),
      layout_(layout),
      resident_bytes_(layout.resident_log_bytes),
      extent_bytes_(kPiecesPerExtent * layout.piece_bytes),
      cache_(cached_bytes(layout)) {}

void WalIndex::note_synced(Extent frame) {
  for (; !extents_.empty() && extents_.back().extent.after >= frame.after; extents_.pop_back()) {
    cache_.erase(extents_.back().key);
  }
  if (!extents_.empty()) {
    auto& [extent, key, closed] = extents_.back();
    closed = closed || extent.last != frame.after || extent.salt != frame.salt ||
             extent.offset + extent.size != frame.offset || extent.size >= extent_bytes_;
    extent.last = closed ? std::min(extent.last, frame.after) : frame.last;
    if (!closed) {
      extent.size += frame.size;
      return;
    }
  }
  if (frame.last > frame.after) extents_.push_back({std::move(frame), ++last_key_});
}

void WalIndex::retain(nopaxos::Slot after, nopaxos::Slot last) {
  retained_after_ = after;
  retained_last_ = last;
  for (; !extents_.empty() && extents_.front().extent.last <= after; extents_.pop_front()) {
    cache_.erase(extents_.front().key);
  }
}

WalIndex::Lookup WalIndex::find(nopaxos::Slot slot) {
  const auto last_of = [](const Indexed& each) { return each.extent.last; };
  const auto found = std::ranges::lower_bound(extents_, slot, {}, last_of);
  if (found == extents_.end() || found->extent.after >= slot) return {.damaged = true};
  const Entries* entries = fetch(*found);
  // An extent can be a whole segment. Reading ahead must not push `entries` out of the cache.
  std::uint64_t bytes = found->extent.size;
  for (auto ahead = found + 1; ahead != extents_.end() && ahead - found <= kExtentsAhead; ++ahead) {
    bytes += ahead->extent.size;
    if (bytes > kBytesPerReader || ahead->extent.after >= retained_last_) break;
    fetch(*ahead);
  }
  if (entries == nullptr) return {};
  const std::uint64_t index = lead(slot, found->extent.after) - 1;
  return index < entries->size() ? Lookup{&(*entries)[index]} : Lookup{.damaged = true};
}

const WalIndex::Entries* WalIndex::fetch(Indexed& indexed) {
  indexed.closed = true;
  return cache_.fetch(indexed.key, indexed.extent.size, [&] {
    return disk_.read_later(
        [&disk = disk_, extent = indexed.extent] { return read_extent(disk, extent); });
  });
}

}  // namespace tidelock::storage
