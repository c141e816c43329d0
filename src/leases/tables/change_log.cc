#include "leases/tables/change_log.h"

#include "leases/events.h"
#include "wire/nib.h"

namespace tidelock::leases {

[[gnu::flatten]] void ChangeLog::record(Change::Kind kind, const Claim& claim, Token replaces) {
  if (!claim.granted()) return;
  if (counted_) ++*counted_;
  const ByteView value = kind <= Change::Kind::kTransferred ? claim.value.view() : ByteView();
  ChangeRecord record{{{}, kind, claim.name->text, claim.token, replaces, value},
                      claim.stage == Stage::kCordon ? kCordonsLimit : claim.limit,
                      witness_.note_change(kind, claim, replaces)};
  if (outbox_ == nullptr) return history_.add(record);
  outbox_->add_change(History::room_for(record),
                      [&](char* next) { return wire::put_in_place(next, record); });
}

}  // namespace tidelock::leases
