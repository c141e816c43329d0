#include "leases/tables/audit_context.h"

#include <fmt/core.h>

#include "base/short_bytes.h"
#include "leases/tables/principal_table.h"
#include "wire/pen.h"

namespace tidelock::leases {

Provenance AuditContext::provenance() const {
  const std::int64_t second = (state_.date - WallTime(nopaxos::kDateOrigin)) / 1s;
  const bool fits = second > 0 && second <= Provenance::kLastSecond;
  return {host_, fits ? static_cast<std::uint32_t>(second) : 0};
}

Actor AuditContext::actor() const {
  return {Bytes(name_of(principal_.value_or(principal_of(kOperator)))), Bytes(host_.view()),
          state_.date};
}

ByteView AuditContext::describe(const Claim& claim) const {
  const std::chrono::seconds age(std::int64_t{claim.provenance.second()});
  return encode(name_of(claim.owner), claim.provenance.host().view(),
                age == 0s ? WallTime{} : WallTime(nopaxos::kDateOrigin) + age, claim.in_gang());
}

ByteView AuditContext::note_change(Change::Kind kind, const Claim& claim, Token replaces) {
  using enum Change::Kind;
  if (version_ < nopaxos::kVersion2) return {};
  if (replaces != claim.token) {
    Tally& tally = state_.tally;
    tally.grants += kind == kGranted ? 1 : 0;
    tally.releases += kind == kReleased ? 1 : 0;
    tally.expiries += kind == kExpired ? 1 : 0;
    tally.revocations += kind == kRevoked ? 1 : 0;
  }
  if (principal_ && kind != kExpired) {
    const bool value_only =
        replaces == claim.token &&
        (claim.owner != *principal_ || claim.provenance.host().view() != host_.view() ||
         claim.provenance.second() != provenance().second());
    return encode(name_of(*principal_), host_.view(), state_.date, claim.in_gang(), value_only);
  }
  // The sweep finishes a revocation of many holders. An Action says who asked for that.
  if (kind == kRevoked) return encode({}, {}, state_.date, claim.in_gang());
  return encode(name_of(claim.owner), claim.provenance.host().view(), state_.date, claim.in_gang());
}

// No principal's name has a space. One that was added before cluster version 3 can have the name
// that stands for the cluster key.
ByteView AuditContext::name_of(PrincipalId id) const {
  const Account* account = principals_.find(id);
  const bool is_clear =
      account != nullptr && (account->name != kOperatorsName || account->credential == kOperator ||
                             version_ < nopaxos::kVersion3);
  if (is_clear) return account->name;
  return removed_name_ = fmt::format("(number {})", id);
}

// Every grant and release comes here, so this spares the codec's checks for room.
[[gnu::flatten]] ByteView AuditContext::encode(ByteView principal, ByteView host, WallTime time,
                                               bool in_gang, bool value_only) const {
  char* next = encoded_.data();
  for (const ByteView text : {principal, host}) {
    *next++ = static_cast<char>(text.size());
    next = copy_short(text, next);
  }
  next = wire::write_varint(next, time.time_since_epoch().count());
  *next++ = in_gang ? 1 : 0;
  *next++ = value_only ? 1 : 0;
  return {encoded_.data(), next};
}

}  // namespace tidelock::leases
