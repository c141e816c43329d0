#include "leases/records/undo_log.h"

#include <algorithm>

namespace tidelock::leases {

UndoLog::Step& UndoLog::step() {
  if (steps_.empty() || steps_.back().slot != uncommitted_slot_)
    steps_.push_back({uncommitted_slot_});
  return steps_.back();
}

void UndoLog::note_change(RecordRevision revision) {
  if (uncommitted_slot_ != 0 && !step().first_change) step().first_change = revision;
}

void UndoLog::note_space(ByteView name, const SpaceRow* before) {
  if (uncommitted_slot_ == 0) return;
  step().spaces.try_emplace(Bytes(name), before != nullptr ? std::optional(*before) : std::nullopt);
}

void UndoLog::note_removal(ByteView space, const PartRow& part) {
  if (uncommitted_slot_ == 0) return;
  step().parts.push_back(
      {Bytes(space), RecordWrite::Stage{part.upload, part.index, Bytes(part.bytes.view())}});
}

bool UndoLog::wants(RecordRevision until) const {
  const auto oldest =
      std::ranges::find_if(steps_, [](const Step& each) { return each.first_change.has_value(); });
  return oldest != steps_.end() && oldest->first_change <= until;
}

// Revisions are tokens, so they rise over all spaces.
UndoLog::Past UndoLog::past(std::uint64_t slot) const {
  Past past;
  for (const Step& each : steps_) {
    if (each.slot <= slot) continue;
    if (each.first_change) past.revision = std::min(past.revision, each.first_change->previous());
    for (const auto& [name, row] : each.spaces)
      past.spaces.try_emplace(name, row ? &*row : nullptr);
    for (const Replaced& version : each.versions) {
      if (version.row.revision > past.revision || version.until <= past.revision) continue;
      past.records[version.space].push_back(&version);
    }
    past.parts.insert(past.parts.end(), each.parts.begin(), each.parts.end());
  }
  return past;
}

}  // namespace tidelock::leases
