#pragma once

#include <cstddef>

#include "leases/claim_table.h"
#include "leases/lines.h"
#include "leases/operations.h"

namespace tidelock::leases {

// The rules of the operations that change leases, and the source of all tokens.
class Registrar {
 public:
  Registrar(ClaimTable& claims, Lines& lines, const LeaseTime& now, const Limits& limits)
      : claims_(claims), lines_(lines), now_(now), limits_(limits) {}

  // The operation must be valid.
  Result apply(const nopaxos::Caller& caller, const Operation& operation);

  [[nodiscard]] Token revision() const { return revision_; }
  void restore_revision(Token revision) { revision_ = revision; }

 private:
  Result acquire(const nopaxos::Caller& caller, const Acquire& request);
  Result acquire_all(const nopaxos::Caller& caller, const AcquireAll& request);
  Result confirm(const Confirm& request);
  Result renew(const Renew& request);
  Result release(const Release& request);
  Result transfer(const Transfer& request);
  Result redeem(const nopaxos::Caller& caller, const Redeem& request);
  Result revoke(const Revoke& request);

  [[nodiscard]] const Claim* find_live(Handle handle) const;
  [[nodiscard]] bool has_room_for(std::size_t claims) const;
  Token issue(Name& name, ClaimState state, Stage stage, Duration lifetime);
  Token reissue(const Claim& old, ClaimState state, Stage stage);

  ClaimTable& claims_;
  Lines& lines_;
  const LeaseTime& now_;
  const Limits& limits_;
  Token revision_;
};

}  // namespace tidelock::leases
