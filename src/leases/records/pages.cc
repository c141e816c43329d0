#include "leases/records/pages.h"

#include <algorithm>
#include <array>
#include <bit>

#include "leases/operations/failures.h"

namespace tidelock::leases {
namespace {

// Every slice walks its page from the start, so these bound the work of one read.
constexpr std::size_t kPageBytes = 32 << 10;
constexpr std::size_t kPageRows = 256;  // Looked at, whether or not they are in the page.

constexpr std::size_t varint_size(std::uint64_t value) {
  return (std::bit_width(value | 1) + 6) / 7;
}

// Measures a page, and encodes only the part of it that one slice shows.
class Slicer {
 public:
  explicit Slicer(std::size_t offset) : offset_(offset) {}

  // `row` is null if it was looked at in vain.
  void add(const Version* row) {
    ++looked_at_;
    if (row == nullptr) return;
    ++records_;
    const ByteView key = row->key->text();
    const ByteView value = row->value;
    std::size_t length = key.size() + value.size();
    for (const std::uint64_t number : {key.size(), row->revision.value, row->created.value,
                                       row->version, value.size(), row->anchor.value}) {
      length += varint_size(number);
    }
    const std::size_t end = size_ + varint_size(length) + length;
    if (end <= offset_ || size_ >= offset_ + kSliceBytes) {
      size_ = end;
      return;
    }
    append_numbers({length, key.size()});
    append(key);
    append_numbers({row->revision.value, row->created.value, row->version, value.size()});
    append(value);
    append_numbers({row->anchor.value});
  }

  [[nodiscard]] std::size_t records() const { return records_; }
  [[nodiscard]] bool page_is_full() const { return size_ >= kPageBytes || looked_at_ >= kPageRows; }
  // Only the first slice needs the page's size.
  [[nodiscard]] bool is_done() const { return offset_ > 0 && size_ >= offset_ + kSliceBytes; }

  RecordSlice finish(RecordRevision at, bool more, ByteView skip_to = {}) {
    if (offset_ > 0) return {std::move(bytes_), at};
    return {std::move(bytes_), at, static_cast<std::uint32_t>(size_), more,
            Bytes(records_ == 0 ? skip_to : ByteView())};
  }

 private:
  void append(ByteView bytes) {
    const std::size_t before = offset_ - std::min(offset_, size_);
    if (before < bytes.size()) bytes_ += bytes.substr(before, kSliceBytes - bytes_.size());
    size_ += bytes.size();
  }
  void append_numbers(std::initializer_list<std::uint64_t> numbers) {
    std::array<char, 40> encoded;
    char* end = encoded.data();
    for (const std::uint64_t number : numbers) end = wire::write_varint(end, number);
    append({encoded.data(), end});
  }

  std::size_t offset_;
  std::size_t size_ = 0;
  std::size_t looked_at_ = 0;
  std::size_t records_ = 0;
  Bytes bytes_;
};

}  // namespace

HistoryGone history_gone(const SpaceRow& space) {
  return {{space.shown_floor().value}, {space.revision.value}};
}

// A key that has no record at `at` can come or go between two slices. That moves only the page's
// end, so a client can use whatever joins up.
Result read_page(const RecordRead::List& list, const SpaceRow& space, const SpaceIndex& index) {
  const RecordRevision at = list.at == RecordRevision{} ? space.revision : list.at;
  if (at < space.shown_floor()) return history_gone(space);
  if (at > space.revision) return above_revision(at, space.revision);
  Slicer slicer(list.offset);
  if (!list.keys.prefix) {
    if (const RecordKey* key = index.find(list.keys.from)) slicer.add(key->at(at));
    return slicer.finish(at, false);
  }
  ByteView next;
  index.scan(list.keys.from, at, [&](const RecordKey& key) {
    if (slicer.is_done() || !list.keys.contains(key.text())) return false;
    if (slicer.page_is_full() || (list.limit != 0 && slicer.records() == list.limit)) {
      next = key.text();
      return false;
    }
    slicer.add(key.at(at));
    return true;
  });
  return slicer.finish(at, !next.empty(), next);
}

Result read_page(const RecordRead::Changes& changes, const SpaceRow& space,
                 const SpaceIndex& index) {
  const RecordRevision after = changes.after == RecordRevision{} ? space.revision : changes.after;
  const bool names_end = changes.at != RecordRevision{};
  if (after < (names_end ? space.floor : space.shown_floor())) return history_gone(space);
  const RecordRevision last = names_end ? std::min(changes.at, space.revision) : space.revision;
  Slicer slicer(changes.offset);
  RecordRevision through = after;
  for (auto change = index.history_after(after); change != index.history().end(); ++change) {
    const RecordRevision revision = change->first.first;
    if (revision > last || slicer.is_done()) break;
    if (revision > through && slicer.page_is_full()) return slicer.finish(through, true);
    through = revision;
    slicer.add(changes.keys.contains(change->second->key->text()) ? change->second : nullptr);
  }
  return slicer.finish(std::max(after, last), false);
}

}  // namespace tidelock::leases
