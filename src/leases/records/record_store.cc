// Spaces, reads and the history. Commits, anchors, snapshots and losses have files of their own.
#include "leases/records/record_store.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"
#include "base/overloaded.h"
#include "leases/operations/failures.h"
#include "leases/records/pages.h"

namespace tidelock::leases {
namespace {

constexpr std::size_t kSpacesPerPage = 8;
static_assert(kSpacesPerPage * (kMaxSpaceName + 60) < nopaxos::kMaxOutputBody);

}  // namespace

Result RecordStore::apply(const RecordWrite& write, const Condition* condition,
                          const Leases& leases) {
  const SpaceRow* space = find(write.space);
  if (condition != nullptr && !leases.is_met(*condition)) {
    const auto* step = std::get_if<RecordWrite::Finish>(&write.step);
    if (step != nullptr && space != nullptr) remove_parts(*space, *step);
    return not_held(*condition);
  }
  if (const auto* add = std::get_if<RecordWrite::Add>(&write.step)) {
    return add_space(write.space, add->quota, leases);
  }
  if (space == nullptr) return no_such_space(write.space);
  const Overloaded cases{
      [&](const RecordWrite::Finish& step) { return finish(*space, step, leases); },
      [&](const RecordWrite::Stage& step) {
        if (leases.version >= nopaxos::kVersion5) make_room_for(*space, step);
        return stage(*space, step);
      },
      [&](const RecordWrite::GrantAnchor& step) { return grant(*space, step, leases); },
      [&](const RecordWrite::RenewAnchors& step) { return renew(*space, step); },
      [&](const RecordWrite::RevokeAnchor& step) { return revoke(*space, step.id, leases); },
      [&](const auto&) { return change_space(*space, write, leases); },
  };
  return std::visit(cases, write.step);
}

Result RecordStore::read(const RecordRead& read) const {
  const Overloaded cases{
      [&](const RecordRead::Describe& query) -> Result {
        return describe(read.space, query.after);
      },
      [&](const RecordRead::ListAnchors& query) -> Result {
        const SpaceRow* space = find(read.space);
        if (space == nullptr) return no_such_space(read.space);
        return list(*space, query);
      },
      [&](const auto& query) -> Result {
        const SpaceRow* space = find(read.space);
        if (space == nullptr) return no_such_space(read.space);
        return read_page(query, *space, index_of(*space));
      },
  };
  return std::visit(cases, read.query);
}

const SpaceRow* RecordStore::find(ByteView name) const {
  const auto found = by_name_.find(name);
  return found != by_name_.end() && !found->second->removed ? found->second : nullptr;
}

SpaceIndex& RecordStore::index_at(Position space) {
  if (space >= indexes_.size()) indexes_.resize(space + 1);
  return indexes_[space];
}

bool RecordStore::index(const SpaceRow& space) {
  index_at(spaces_.position_of(space));
  return by_name_.try_emplace(space.name, &space).second;
}

SpaceInfo RecordStore::describe(const SpaceRow& space) const {
  const SpaceIndex& index = index_of(space);
  return {space.name,          space.quota,        space.revision,    space.shown_floor(),
          index.live().size(), index.live_bytes(), index.kept_bytes()};
}

Spaces RecordStore::describe(ByteView prefix, ByteView after) const {
  Spaces page;
  for (auto next = by_name_.lower_bound(std::max(prefix, after));
       next != by_name_.end() && next->first.starts_with(prefix) && !page.more; ++next) {
    if (next->first == after || next->second->removed) continue;
    page.more = page.spaces.size() == kSpacesPerPage;
    if (!page.more) page.spaces.push_back(describe(*next->second));
  }
  return page;
}

std::optional<Failed> RecordStore::lack_of_room(ByteView name, std::uint64_t bytes) const {
  for (const auto& [other, space] : by_name_) {
    const std::uint64_t kept = index_of(*space).kept_bytes();
    if (other != name) bytes += std::max(space->removed ? 0 : space->quota.bytes, kept);
  }
  if (bytes <= kMostBytes) return std::nullopt;
  return Failed{Failed::Reason::kFull,
                fmt::format("the spaces' quotas would be {} bytes in all; at most {} are allowed",
                            bytes, kMostBytes)};
}

// A space begins at a new token, so no revision of an earlier one of its name passes for its own.
Result RecordStore::add_space(const Bytes& name, const SpaceQuota& quota, const Leases& leases) {
  if (find(name) != nullptr) {
    return Failed{Failed::Reason::kInvalid, fmt::format("the space {} exists already", name)};
  }
  const auto removed = by_name_.find(name);
  if (removed == by_name_.end() && spaces_.size() >= kMaxSpaces) return full("spaces", kMaxSpaces);
  if (auto failure = lack_of_room(name, quota.bytes)) return *failure;
  undo_.note_space(name, nullptr);
  const SpaceRow& space = removed != by_name_.end() ? *removed->second : spaces_.add({name});
  index(space);
  SpaceRow& edited = spaces_.edit(space);
  edited.quota = quota;
  edited.floor = leases.draw_token();
  edited.revision = leases.draw_token();  // etcd's watches begin at a revision, not after it.
  edited.paid_until = now_;
  edited.removed = false;
  sweep(space, 0);
  return Spaces{{describe(space)}};
}

// The changes at the floor are gone, and etcd's watches begin at a revision, not after it. So a
// watch from the revision of a read would otherwise be refused until the next commit.
void RecordStore::rise_above_floor(const SpaceRow& space, nopaxos::ClusterVersion version,
                                   DrawToken draw_token) {
  if (version < nopaxos::kVersion5 || space.revision > space.shown_floor()) return;
  spaces_.edit(space).revision = draw_token();
}

Result RecordStore::change_space(const SpaceRow& space, const RecordWrite& write,
                                 const Leases& leases) {
  const SpaceIndex& index = index_of(space);
  undo_.note_space(space.name, &space);
  const auto invalid = [](ByteView why) { return Failed{Failed::Reason::kInvalid, Bytes(why)}; };
  if (const auto* compact = std::get_if<RecordWrite::Compact>(&write.step)) {
    if (compact->floor > space.revision) return above_revision(compact->floor, space.revision);
    spaces_.edit(space).floor = std::max(space.floor, compact->floor);
    rise_above_floor(space, leases.version, leases.draw_token);
  } else if (const auto* hide = std::get_if<RecordWrite::Hide>(&write.step)) {
    if (hide->floor > space.revision) return above_revision(hide->floor, space.revision);
    if (hide->floor <= space.shown_floor()) return history_gone(space);
    spaces_.edit(space).hidden = hide->floor;
    rise_above_floor(space, leases.version, leases.draw_token);
  } else if (const auto* set = std::get_if<RecordWrite::Set>(&write.step)) {
    if (set->bytes && *set->bytes / 2 < index.live_bytes()) {
      return invalid(fmt::format("the space's records take {} bytes; its quota must be twice that",
                                 index.live_bytes()));
    }
    if (set->bytes > space.quota.bytes) {
      if (auto failure = lack_of_room(space.name, *set->bytes)) return *failure;
    }
    SpaceRow& edited = spaces_.edit(space);
    edited.quota = {set->bytes.value_or(space.quota.bytes), set->rate.value_or(space.quota.rate)};
    edited.paid_until = now_;
  } else {
    if (!index.live().empty()) {
      return invalid(
          fmt::format("the space has {} records; delete them first", index.live().size()));
    }
    if (index.anchors().size() > 0) {
      return invalid(fmt::format("the space has {} leases of etcd's clients; revoke them first",
                                 index.anchors().size()));
    }
    SpaceRow& edited = spaces_.edit(space);
    edited.floor = space.revision;
    edited.removed = true;
  }
  Spaces changed{{describe(space)}};
  sweep(space, 0);
  return changed;
}

void RecordStore::tidy_now(std::size_t steps) {
  parts_.remove_lapsed(now_, steps);
  while (steps > 0 && !untidy_.empty()) steps = sweep(spaces_.known_at(*untidy_.begin()), steps);
}

bool RecordStore::is_untidy(const SpaceRow& space) const {
  const SpaceIndex& index = index_of(space);
  if (index.history().empty()) return space.removed && index.empty();
  return index.history().begin()->first.first <= space.floor ||
         index.kept_bytes() > space.quota.bytes;
}

// It must follow every change to a space, whose row it may remove.
std::size_t RecordStore::sweep(const SpaceRow& space, std::size_t steps) {
  const Position position = spaces_.position_of(space);
  for (; is_untidy(space); --steps) {
    if (steps == 0) {
      untidy_.insert(position);
      return 0;
    }
    if (index_of(space).history().empty()) {
      by_name_.erase(space.name);
      spaces_.remove(space);
      break;
    }
    forget_oldest_change(space);
  }
  untidy_.erase(position);
  return steps;
}

// No read can be of a revision before the change any more. So what it replaced is freed, and so is
// the change itself if it is a deletion.
void RecordStore::forget_oldest_change(const SpaceRow& space) {
  SpaceIndex& index = index_at(spaces_.position_of(space));
  const RecordRevision revision = index.history().begin()->first.first;
  if (revision > space.floor) spaces_.edit(space).floor = revision;
  const Version* kept = index.forget_oldest_change([&](const Version& row) {
    if (!row.is_deletion() && undo_.wants(revision)) {
      Bytes key(row.key->text());
      Version moved = std::move(versions_.edit(row));
      moved.key = nullptr;
      undo_.keep({space.name, std::move(key), revision, std::move(moved)});
    }
    versions_.remove(row);
  });
  if (kept != nullptr) versions_.edit(*kept).place = 0;
}

std::size_t RecordStore::live_records() const {
  std::size_t count = 0;
  for (const SpaceIndex& index : indexes_) count += index.live().size();
  return count;
}

}  // namespace tidelock::leases
