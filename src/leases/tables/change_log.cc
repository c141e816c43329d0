#include "leases/tables/change_log.h"

#include <array>

#include "leases/operations/events.h"
#include "wire/nib.h"

namespace tidelock::leases {

[[gnu::noinline]] void ChangeLog::record_longer(const auto& change) {
  std::array<char, History::kMaxChangeFraming + kMaxName + 2 * kMaxActor + sizeof(Circumstances)>
      room;
  const ByteView encoded(room.data(), wire::put_in_place(room.data(), change));
  if (outbox_ == nullptr) return history_.add(encoded);
  outbox_->add_change(encoded.size(), [&](char* next) { return copy_short(encoded, next); });
}

[[gnu::flatten]] void ChangeLog::record(Change::Kind kind, const Claim& claim, Token replaces) {
  if (!claim.granted()) return;
  if (counted_) ++*counted_;
  const ByteView value = kind <= Change::Kind::kTransferred ? claim.value.view() : ByteView();
  ChangeRecord record{{{}, kind, claim.name->text, claim.token, replaces, value},
                      claim.stage == Stage::kCordon ? kCordonsLimit : claim.limit,
                      audit_.note_change(kind, claim, replaces)};
  const bool expires = kind == Change::Kind::kExpired && claim.held() && !claim.in_gang();
  const auto explained = [&](bool preempted) {
    const Duration unrenewed = expires ? std::max(now_ - claim.deadline, 0ns) + claim.ttl : 0ns;
    return ExplainedChange{record, {std::chrono::floor<Millis>(unrenewed), preempted}};
  };
  if (claim.revoked && kind >= Change::Kind::kReleased && version_ >= nopaxos::kVersion5) {
    return record_longer(RevokedEnd{explained(/*preempted=*/false)});
  }
  if ((expires || (preempting_ && kind == Change::Kind::kRevoked)) &&
      version_ >= nopaxos::kVersion4) {
    return record_longer(explained(/*preempted=*/!expires));
  }
  if (outbox_ == nullptr) return history_.add(record);
  outbox_->add_change(History::room_for(record),
                      [&](char* next) { return wire::put_in_place(next, record); });
}

}  // namespace tidelock::leases
