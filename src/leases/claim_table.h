#pragma once

#include <cstddef>

#include "leases/alarms.h"
#include "leases/claim.h"
#include "leases/hash_index.h"
#include "leases/name_index.h"
#include "leases/table.h"
#include "leases/tally.h"

namespace tidelock::leases {

void save(Bytes& out, const Claim& claim);

// Stores the claims, and keeps their indexes in step. It knows none of the rules.
class ClaimTable {
 public:
  const Claim& add(Name& name, ClaimState state);
  // Leaves the name, even with no claim, until forget_if_unused().
  void remove(const Claim& claim);
  void forget_if_unused(const Name& name);

  void extend(const Claim& claim, LeaseTime deadline);
  void revoke(const Claim& claim) { rows_.edit(claim).revoked = true; }
  void set_alarm(const Claim& claim, LeaseTime alarm);

  [[nodiscard]] const Claim* find(Token token) const { return by_token_.find(token); }
  void prefetch(Token token) const { by_token_.prefetch(token); }

  // Places in line have their own alarms, so that no heap of expired leases can delay a waiter.
  [[nodiscard]] const Claim* ringing_place(LeaseTime now) const;
  [[nodiscard]] const Claim* ringing_lease(LeaseTime now) const;

  [[nodiscard]] std::size_t size() const { return rows_.size(); }
  [[nodiscard]] std::size_t waiters() const { return waiters_by_owner_.total(); }
  [[nodiscard]] const Tally& by_owner() const { return by_owner_; }
  [[nodiscard]] const Tally& waiters_by_owner() const { return waiters_by_owner_; }
  [[nodiscard]] NameIndex& names() { return names_; }
  [[nodiscard]] const NameIndex& names() const { return names_; }
  [[nodiscard]] Table<Claim>& rows() { return rows_; }  // For snapshots.

  // Adds a claim from a snapshot, unless no machine could have saved it.
  [[nodiscard]] bool restore(ByteView name, ClaimState state);

 private:
  Alarms<Token>& alarms_for(const Claim& claim);

  Table<Claim> rows_;
  HashIndex<Token, Claim> by_token_;
  NameIndex names_;
  Alarms<Token> place_alarms_;
  Alarms<Token> lease_alarms_;
  Tally by_owner_;
  Tally waiters_by_owner_;
};

}  // namespace tidelock::leases
