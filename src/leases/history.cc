#include "leases/history.h"

#include <algorithm>
#include <array>
#include <utility>

#include "wire/codec.h"

namespace tidelock::leases {
namespace {

constexpr std::size_t kChangesPerChunk = 256;
constexpr std::size_t kMaxScanned = 4096;  // For one Watch, whether or not they match.
constexpr std::size_t kRoom = nopaxos::kMaxOutputBody - 16;

// The start of an encoded Change.
struct Heading {
  Revision revision;
  Change::Kind kind{};
  ByteView name;
};

ByteView name_in(ByteView encoded) {
  wire::Cursor in(encoded);
  Heading heading;
  wire::get(in, heading);
  return heading.name;
}

}  // namespace

// Only ever appended to, which is what lets copies of a History share it.
struct History::Chunk {
  Bytes changes;
  std::array<std::uint32_t, kChangesPerChunk + 1> starts{};
};

void History::record(Change::Kind kind, const Claim& claim, Token replaces) {
  if (!claim.granted()) return;
  draft_.revision = newest_.next();
  draft_.kind = kind;
  draft_.name = claim.name->text;
  draft_.token = claim.token;
  draft_.replaces = replaces;
  draft_.value = kind <= Change::Kind::kTransferred ? ByteView(claim.value) : ByteView();
  append(draft_);
}

void History::append(const Change& change) {
  const std::size_t index = lead(newest_, chunks_after_) % kChangesPerChunk;
  if (index == 0) chunks_.push_back(std::make_shared<Chunk>());
  Chunk& chunk = *chunks_.back();
  wire::put(chunk.changes, change);
  chunk.starts[index + 1] = static_cast<std::uint32_t>(chunk.changes.size());
  ++newest_;

  if (lead(newest_, forgotten_) > capacity_) ++forgotten_;
  if (lead(forgotten_, chunks_after_) < kChangesPerChunk) return;
  chunks_.pop_front();
  chunks_after_ = forgotten_;
}

ByteView History::encoded(Revision revision) const {
  const std::size_t offset = lead(revision, chunks_after_) - 1;
  const Chunk& chunk = *chunks_[offset / kChangesPerChunk];
  const std::uint32_t* start = &chunk.starts[offset % kChangesPerChunk];
  return {chunk.changes.data() + start[0], start[1] - start[0]};
}

Result History::read(const Watch& watch) const {
  const Revision after = watch.after.value_or(newest_);
  if (after < forgotten_ || after > newest_) return HistoryGone{forgotten_, newest_};

  Changes page{.through = after};
  const Revision last = std::min(newest_, Revision{after.value + kMaxScanned});
  for (std::size_t used = 0; page.through < last; ++page.through) {
    const ByteView change = encoded(page.through.next());
    if (!name_in(change).starts_with(watch.prefix)) continue;
    used += change.size();
    if (used > kRoom) break;
    wire::Cursor in(change);
    wire::get(in, page.changes.emplace_back());
  }
  page.more = page.through < newest_;
  return page;
}

void History::start_after(Revision revision) {
  chunks_.clear();
  chunks_after_ = forgotten_ = newest_ = revision;
}

bool History::restore(const Change& change) {
  const bool fits = change.name.size() <= kMaxName && change.value.size() <= kMaxValue;
  if (!fits || change.revision != newest_.next()) return false;
  append(change);
  return true;
}

}  // namespace tidelock::leases
