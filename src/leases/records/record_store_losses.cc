// What a restore or an accepted loss keeps of the records.
#include <map>

#include "leases/records/record_store.h"
#include "leases/tail_records.h"

namespace tidelock::leases {

void RecordStore::inherit(const RecordStore& lost, RecordRevision revision) {
  for (const auto& [name, old] : lost.by_name_) {
    if (old->removed) continue;
    const SpaceRow& space = spaces_.add({old->name, old->quota, revision, revision});
    const Position position = spaces_.position_of(space);
    index(space);
    for (const RecordKey* key : lost.index_of(*old).live()) {
      const Version& row = *key->live();
      if (row.anchor != AnchorId{}) continue;
      add_version(index_at(position).enter(key->text()),
                  {position, 0, key->text(), revision, row.created, row.version, row.value});
    }
  }
}

std::vector<RecordWrite> RecordStore::staged_parts() const {
  std::vector<RecordWrite> staged;
  for (Position position = 0; position < parts_.rows().shape().end; ++position) {
    const PartRow* part = parts_.rows().at(position);
    const SpaceRow* space = part != nullptr ? spaces_.at(part->space) : nullptr;
    if (space == nullptr) continue;
    staged.push_back(
        {space->name, RecordWrite::Stage{part->upload, part->index, Bytes(part->bytes.view())}});
  }
  return staged;
}

std::vector<RecordWrite> RecordStore::as_commits() const {
  std::vector<RecordWrite> commits;
  for (const auto& [name, space] : by_name_) {
    for (const RecordKey* key : index_of(*space).live()) {
      if (key->live()->anchor != AnchorId{}) continue;
      const Commit put{
          .changes = {Commit::Put{Bytes(key->text()), Bytes(key->live()->value.view())}}};
      commits.push_back({space->name, RecordWrite::Finish{{}, 0, wire::encode(put)}});
    }
  }
  return commits;
}

// Some of `tail` may have changed nothing, so this can go further back than it must.
std::vector<RecordWrite> RecordStore::undoing(std::span<const TailWrite> tail) const {
  std::map<ByteView, std::size_t> counts;
  for (const TailWrite& each : tail) {
    if (std::holds_alternative<RecordWrite::Finish>(each.write.step)) ++counts[each.write.space];
  }
  std::vector<RecordWrite> commits;
  for (auto& [name, left] : counts) {
    const auto space = by_name_.find(name);
    if (space == by_name_.end()) continue;
    const SpaceIndex::History& history = index_of(*space->second).history();
    for (auto change = history.rbegin(); left > 0 && change != history.rend();) {
      const RecordRevision revision = change->second->revision;
      Commit undo;
      for (; change != history.rend() && change->second->revision == revision; ++change) {
        const Bytes key(change->second->key->text());
        const Version* before = change->second->key->at(revision.previous());
        // The loss would have ended a record that had an anchor.
        if (before != nullptr && before->anchor == AnchorId{}) {
          undo.changes.emplace_back(Commit::Put{key, Bytes(before->value.view())});
        } else if (!change->second->is_deletion()) {
          undo.changes.emplace_back(Commit::Delete{{key}});
        }
      }
      if (undo.changes.empty()) continue;  // It may be an anchor's end, which is no commit.
      --left;
      commits.push_back({Bytes(name), RecordWrite::Finish{{}, 0, wire::encode(undo)}});
    }
  }
  return commits;
}

}  // namespace tidelock::leases
