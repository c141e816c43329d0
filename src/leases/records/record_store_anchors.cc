// Anchors: their grants, their renewals and their ends. See journal/anchors.md.
#include <algorithm>

#include "leases/operations/failures.h"
#include "leases/records/record_store.h"

namespace tidelock::leases {

Result RecordStore::grant(const SpaceRow& space, const RecordWrite::GrantAnchor& grant,
                          const Leases& leases) {
  if (now_ < leases.grants_from) return quarantined(leases.grants_from - now_);
  if (const std::optional deferred = deferral(space)) return *deferred;
  charge(space, 1);
  if (index_of(space).anchors().find(grant.id) != nullptr)
    return AnchorRefused{grant.id, space.revision};
  if (auto failure = over_quota(space, {.put_bytes = kBytesPerAnchor})) return *failure;
  index(anchors_.add({spaces_.position_of(space), grant.id, grant.ttl, now_ + grant.ttl}));
  sweep(space, 2);
  return list(space, {grant.id, true});
}

// An anchor that is due is renewed like any other, since its records are still there.
Result RecordStore::renew(const SpaceRow& space, const RecordWrite::RenewAnchors& renew) {
  AnchorsRenewed renewed{.revision = space.revision};
  for (const AnchorId id : renew.ids) {
    const AnchorIndex::Anchor* anchor = index_of(space).anchors().find(id);
    renewed.ttls.push_back(anchor != nullptr ? anchor->row->ttl : 0ms);
    if (anchor == nullptr) continue;
    const AnchorRow& row = *anchor->row;
    anchors_by_deadline_.erase({row.deadline, anchors_.position_of(row)});
    anchors_.edit(row).deadline = now_ + row.ttl;
    anchors_by_deadline_.emplace(row.deadline, anchors_.position_of(row));
  }
  return renewed;
}

Result RecordStore::revoke(const SpaceRow& space, AnchorId id, const Leases& leases) {
  if (const std::optional deferred = deferral(space)) return *deferred;
  const AnchorIndex::Anchor* anchor = index_of(space).anchors().find(id);
  if (anchor == nullptr) return AnchorRefused{id, space.revision};
  charge(space, std::max<std::size_t>(anchor->keys.size(), 1));
  return end_anchor(*anchor->row, leases.draw_token);
}

Anchors RecordStore::list(const SpaceRow& space, const RecordRead::ListAnchors& list) const {
  const AnchorIndex::ById& all = index_of(space).anchors().by_id();
  Anchors page{.revision = space.revision};
  for (auto next = all.lower_bound(list.from); next != all.end(); ++next) {
    if (list.only_that && next->first != list.from) break;
    page.more = page.anchors.size() == kAnchorsPerPage;
    if (page.more) break;
    const auto& [row, keys] = next->second;
    const Millis remaining = std::max(std::chrono::floor<Millis>(row->deadline - now_), 0ms);
    page.anchors.push_back({row->id, row->ttl, remaining, static_cast<std::uint32_t>(keys.size())});
  }
  return page;
}

bool RecordStore::index(const AnchorRow& anchor) {
  anchors_by_deadline_.emplace(anchor.deadline, anchors_.position_of(anchor));
  return index_at(anchor.space).anchors().add(anchor);
}

Committed RecordStore::end_anchor(const AnchorRow& anchor, DrawToken draw_token) {
  const SpaceRow& space = spaces_.known_at(anchor.space);
  AnchorIndex& index = index_at(anchor.space).anchors();
  Commit deletion;
  for (const RecordKey* key : index.find(anchor.id)->keys)
    deletion.changes.emplace_back(Commit::Delete{{Bytes(key->text())}});
  const Committed done =
      make_commit(space, deletion, {.changed = deletion.changes.size()}, draw_token);
  index.remove(anchor.id);
  anchors_by_deadline_.erase({anchor.deadline, anchors_.position_of(anchor)});
  anchors_.remove(anchor);
  sweep(space, 0);
  return done;
}

// An anchor's records go in one revision, so it may take more steps than a batch has. Later batches
// pay that debt first. No rival of an anchor is ever heard, so in doubt each waits for the horizon.
void RecordStore::expire_anchors(std::size_t steps, DrawToken draw_token) {
  std::size_t spent = expiry_debt_;
  while (spent < steps && !anchors_by_deadline_.empty()) {
    const auto [deadline, position] = *anchors_by_deadline_.begin();
    if (deadline > now_.horizon) break;
    spent += std::max(end_anchor(anchors_.known_at(position), draw_token).deleted, 1U);
  }
  expiry_debt_ = static_cast<std::uint32_t>(spent - std::min(spent, steps));
}

}  // namespace tidelock::leases
