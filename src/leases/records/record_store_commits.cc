// A commit: its parts, its space's rate, its guards, its quota, and then its changes.
#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "leases/admission/record_validation.h"
#include "leases/records/record_store.h"

namespace tidelock::leases {
namespace {

// A space may be this far ahead of its rate, which bounds how long its commits hold up leases.
constexpr Duration kBurst = 50ms;
constexpr Millis kLeastPause = 5ms;
constexpr std::size_t kBytesPerRecordOfRate = 1 << 10;
constexpr std::size_t kLeastBytesPerChange = 3;
constexpr std::size_t kLeastRoomForParts = 1 << 20;

bool has_room_for_a_part(const SpaceRow& space, std::size_t parts) {
  const std::uint64_t room = std::max<std::uint64_t>(space.quota.bytes / 2, kLeastRoomForParts);
  return parts * (kMaxCommitPart + kBytesPerVersion) < room;
}

// Visits the live records in `keys` until `visit` returns false.
void each_in(const SpaceIndex& index, const KeyRange& keys, const auto& visit) {
  if (!keys.end) {  // A put of that key then finds the same way in the cache.
    const RecordKey* key = index.find(keys.from);
    if (key != nullptr && key->live() != nullptr) visit(*key->live());
    return;
  }
  const SpaceIndex::Live& live = index.live();
  for (auto next = live.lower_bound(ByteView(keys.from)); next != live.end(); ++next) {
    if (!keys.contains((*next)->text()) || !visit(*(*next)->live())) return;
  }
}

bool holds(const Commit::Guard& guard, const SpaceIndex& index) {
  std::size_t count = 0;
  bool unchanged = true;
  each_in(index, guard.keys, [&](const Version& row) {
    unchanged = ++count <= guard.count && row.revision <= guard.revision;
    return unchanged;
  });
  return unchanged && count == guard.count;
}

}  // namespace

Version version_of(RecordKey& key, const SavedVersion& saved) {
  const auto& [space, place, text, revision, created, version, value, anchor] = saved;
  const std::uint64_t digest =
      XXH3_64bits_withSeed(value.data(), value.size(), XXH3_64bits(text.data(), text.size()));
  return {space, place, &key, revision, created, version, digest, anchor, value};
}

// The room goes to whole uploads, in their turn. Otherwise each of a crowd would get some of it,
// and none would be complete.
void RecordStore::make_room_for(const SpaceRow& space, const RecordWrite::Stage& stage) {
  const Position position = spaces_.position_of(space);
  if (has_room_for_a_part(space, parts_.count_in(position))) return;
  parts_.remove_last_behind({position, stage.upload, stage.index, now_ + kPartLasts});
}

// A part that finds no room is dropped, as if it had lapsed. So its Finish still comes, frees the
// other parts, and has the commit begin again.
Result RecordStore::stage(const SpaceRow& space, const RecordWrite::Stage& stage) {
  const Position position = spaces_.position_of(space);
  if (has_room_for_a_part(space, parts_.count_in(position))) {
    parts_.stage({position, stage.upload, stage.index, now_ + kPartLasts, stage.part});
  }
  return PartStaged{};
}

void RecordStore::remove_parts(const SpaceRow& space, const RecordWrite::Finish& finish) {
  if (finish.parts > 0) parts_.remove(spaces_.position_of(space), finish.upload);
}

std::optional<CommitDeferred> RecordStore::deferral(const SpaceRow& space) const {
  if (space.paid_until <= now_ + kBurst) return std::nullopt;
  const auto excess = std::chrono::ceil<Millis>(space.paid_until - (now_ + kBurst));
  return CommitDeferred{.pause = std::max(excess, kLeastPause)};
}

Result RecordStore::finish(const SpaceRow& space, const RecordWrite::Finish& finish,
                           const Leases& leases) {
  // An upload that cannot commit keeps no room while it waits for the rate.
  const bool may_wait = leases.version < nopaxos::kVersion5 ||
                        parts_.has(spaces_.position_of(space), finish.upload, finish.parts);
  if (const std::optional deferred = deferral(space); deferred && may_wait) return *deferred;
  std::optional encoded = parts_.join(spaces_.position_of(space), finish.upload, finish.parts);
  remove_parts(space, finish);
  if (!encoded) return CommitDeferred{.lacks_parts = true};
  *encoded += finish.rest;
  charge(space, encoded->size() / kBytesPerRecordOfRate);

  std::optional decoded = wire::decode<Commit>(*encoded);
  const Problem problem =
      decoded ? find_problem_in(*decoded, encoded->size()) : "the commit is malformed";
  if (!problem) return commit(space, *decoded, leases);
  charge(space, encoded->size() / kLeastBytesPerChange);  // It may have had that many to decode.
  return Failed{Failed::Reason::kInvalid, *problem};
}

Result RecordStore::commit(const SpaceRow& space, const Commit& commit, const Leases& leases) {
  const SpaceIndex& index = index_of(space);
  std::size_t guarded = 0;
  for (std::uint32_t i = 0; i < commit.guards.size(); ++i) {
    guarded += std::max<std::size_t>(commit.guards[i].count, 1);
    if (holds(commit.guards[i], index)) continue;
    charge(space, guarded);
    return GuardFailed{i, space.revision};
  }
  const Effect effect = effect_of(space, commit);
  charge(space, std::max({guarded, effect.changed, commit.changes.size()}));
  if (effect.changed > kMaxCommitRecords) {
    return Failed{Failed::Reason::kInvalid,
                  fmt::format("the commit changes over {0} records; at most {0} are allowed",
                              kMaxCommitRecords)};
  }
  for (const auto& [id, gained] : effect.anchored) {
    const AnchorIndex::Anchor* anchor = index.anchors().find(id);
    if (anchor == nullptr) return AnchorRefused{id, space.revision};
    if (std::cmp_less_equal(std::ssize(anchor->keys) + gained, kMaxAnchoredRecords)) continue;
    return Failed{Failed::Reason::kFull,
                  fmt::format("the lease would have {} keys; at most {} are allowed",
                              std::ssize(anchor->keys) + gained, kMaxAnchoredRecords)};
  }
  if (auto failure = over_quota(space, effect)) return *failure;
  return make_commit(space, commit, effect, leases.draw_token);
}

std::optional<Failed> RecordStore::over_quota(const SpaceRow& space, const Effect& effect) const {
  const std::uint64_t live_bytes =
      index_of(space).live_bytes() + effect.put_bytes - effect.freed_bytes;
  if (live_bytes <= space.quota.bytes / 2 || effect.put_bytes <= effect.freed_bytes) return {};
  return Failed{Failed::Reason::kFull,
                fmt::format("the space {} is at its quota: its records may take {} bytes, which "
                            "is half of it; an operator can raise that with `tidelock set-space "
                            "--max-bytes`",
                            space.name, space.quota.bytes / 2)};
}

Committed RecordStore::make_commit(const SpaceRow& space, const Commit& commit,
                                   const Effect& effect, DrawToken draw_token) {
  Committed done{.before = space.revision, .revision = space.revision};
  if (effect.changed == 0) return done;

  spaces_.edit(space).revision = done.revision = draw_token();
  done.deleted = make_changes(space, commit);
  // More is forgotten than a commit can add, so the history soon returns to its quota.
  sweep(space, 2 * (effect.changed + effect.put_bytes / kBytesPerVersion));
  return done;
}

void RecordStore::Effect::replace(const Version* old, AnchorId anchor) {
  freed_bytes += bytes_of(old);
  if (anchor_of(old) != AnchorId{}) --anchored[old->anchor];
  if (anchor != AnchorId{}) ++anchored[anchor];
}

// It stops once the commit is too large. A record in two deleted ranges counts twice against that.
RecordStore::Effect RecordStore::effect_of(const SpaceRow& space, const Commit& commit) const {
  const SpaceIndex& index = index_of(space);
  Effect effect;
  std::vector<const Version*> deleted;
  for (const Commit::Change& change : commit.changes) {
    if (const auto* put = std::get_if<Commit::Put>(&change)) {
      ++effect.changed;
      effect.put_bytes += bytes_of_version(put->key, put->value);
      const RecordKey* key = index.find(put->key);
      effect.replace(key != nullptr ? key->live() : nullptr, put->anchor);
    } else {
      each_in(index, std::get<Commit::Delete>(change).keys, [&](const Version& row) {
        deleted.push_back(&row);
        return ++effect.changed <= kMaxCommitRecords;
      });
    }
    if (effect.changed > kMaxCommitRecords) return effect;
  }
  std::ranges::sort(deleted);
  deleted.erase(std::ranges::unique(deleted).begin(), deleted.end());
  for (const Version* row : deleted) effect.replace(row, {});
  return effect;
}

// Returns how many records it has deleted.
std::uint32_t RecordStore::make_changes(const SpaceRow& space, const Commit& commit) {
  const Position position = spaces_.position_of(space);
  SpaceIndex& index = index_at(position);
  const RecordRevision revision = space.revision;
  std::uint32_t place = 0;
  std::uint32_t deleted = 0;
  for (const Commit::Change& change : commit.changes) {
    if (const auto* put = std::get_if<Commit::Put>(&change)) {
      RecordKey& key = index.enter(put->key);
      const Version* old = key.live();
      add_version(key,
                  {position, ++place, put->key, revision, old != nullptr ? old->created : revision,
                   old != nullptr ? old->version + 1 : 1, put->value, put->anchor});
      continue;
    }
    std::vector<RecordKey*> keys;
    each_in(index, std::get<Commit::Delete>(change).keys, [&](const Version& row) {
      keys.push_back(row.key);
      return true;
    });
    for (RecordKey* key : keys) add_version(*key, {position, ++place, key->text(), revision});
    deleted += keys.size();
  }
  return deleted;
}

void RecordStore::charge(const SpaceRow& space, std::size_t records) {
  const Duration time = Duration(1s) * static_cast<Duration::rep>(records) / space.quota.rate;
  spaces_.edit(space).paid_until = std::max<LeaseTime>(space.paid_until, now_) + time;
}

void RecordStore::add_version(RecordKey& key, const SavedVersion& saved) {
  undo_.note_change(saved.revision);
  const Version& row = versions_.add(version_of(key, saved));
  check(index_at(row.space).add(row), "each commit has a new revision");
}

}  // namespace tidelock::leases
