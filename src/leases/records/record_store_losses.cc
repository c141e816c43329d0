// What a restore or an accepted loss keeps of the records.
#include "leases/records/record_store.h"

namespace tidelock::leases {

void RecordStore::inherit(const RecordStore& lost, std::uint64_t slot, RecordRevision revision,
                          nopaxos::ClusterVersion version, DrawToken draw_token) {
  UndoLog::Past past = lost.undo_.past(slot);
  past.spaces.insert(lost.by_name_.begin(), lost.by_name_.end());  // Those that are unchanged.
  for (const auto& [name, old] : past.spaces) {
    if (old == nullptr || old->removed) continue;
    const SpaceRow& space = spaces_.add({old->name, old->quota, revision, revision});
    const Position position = spaces_.position_of(space);
    index(space);
    rise_above_floor(space, version, draw_token);
    const auto add = [&](ByteView key, const Version& row) {
      if (row.anchor != AnchorId{}) return;
      add_version(index_at(position).enter(key),
                  {position, 0, key, revision, row.created, row.version, row.value});
    };
    for (const UndoLog::Replaced* each : past.records[name]) add(each->key, each->row);
    const SpaceRow* present = lost.by_name_.contains(name) ? lost.by_name_.at(name) : nullptr;
    if (present == nullptr) continue;
    lost.index_of(*present).scan("", past.revision, [&](const RecordKey& key) {
      if (const Version* row = key.at(past.revision)) add(key.text(), *row);
      return true;
    });
  }
}

std::vector<RecordWrite> RecordStore::staged_parts(std::uint64_t slot) const {
  std::vector<RecordWrite> staged = undo_.past(slot).parts;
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

}  // namespace tidelock::leases
