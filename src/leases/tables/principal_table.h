#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <vector>

#include "leases/containers/table.h"
#include "leases/lease_clock.h"
#include "leases/operations/operations.h"
#include "leases/tables/claim_tables.h"
#include "leases/tables/client_table.h"
#include "protocol/cluster_config.h"

namespace tidelock::leases {

struct Account {
  Bytes name;
  nopaxos::Credential credential;  // The newest.
  nopaxos::Credential previous;    // The one before it,
  LeaseTime grace_until;           // which works until then.
  nopaxos::Credential first;
  Policy policy;
  std::uint64_t amendments = 0;
};

// An account from when a principal's serial numbers were counted from zero.
struct CountedAccount {
  Bytes name;
  nopaxos::Credential credential;
  LeaseTime grace_until;
  Policy policy;
  std::uint64_t amendments = 0;

  [[nodiscard]] Account upgraded() const {
    return {.name = name,
            .credential = credential,
            .previous = {lead(credential, {kGeneration})},
            .grace_until = grace_until,
            .first = credential_of(principal_of(credential), 0),
            .policy = policy,
            .amendments = amendments};
  }
};

void save(Bytes& out, Position position, const Account& account);

struct RivalTime {
  PrincipalId principal = 0;
  Millis time{};
};

// The principals. It holds no key: a sequencer derives a principal's key from its credential.
class PrincipalTable {
 public:
  PrincipalTable(const ClientTable& clients, const ClaimTables& claims, const LeaseTime& now,
                 const nopaxos::ClusterVersion& version);

  // Null unless that key is in force.
  [[nodiscard]] const Account* authenticate(nopaxos::Credential credential) const;
  [[nodiscard]] const Account* find(PrincipalId id) const;  // Null if it was removed.
  [[nodiscard]] const Account* find(const Bytes& name) const;
  // For how long rivals must be heard before an overdue lease of this principal's yields.
  [[nodiscard]] Millis rival_time(PrincipalId id) const;
  [[nodiscard]] Failed why_not_in_force(nopaxos::Credential credential) const;

  Result apply(const Administer& request);  // It must be valid and permitted.
  void give_default_fleet_quota();          // Unless an operator has changed that principal.
  void shorten_graces(Duration by);
  [[nodiscard]] Principals list(const ListPrincipals& request) const;

  [[nodiscard]] std::size_t size() const { return rows_.size(); }
  [[nodiscard]] PrincipalId last_id() const { return last_id_; }
  [[nodiscard]] Table<Account>& rows() { return rows_; }  // For snapshots.
  // Likewise. Only those that differ from the default, by their principals' ids.
  [[nodiscard]] const std::vector<RivalTime>& rival_times() const { return rival_times_; }
  [[nodiscard]] bool restore_rival_times(std::vector<RivalTime> times);

  // For a new table, after a loss or a restore.
  void copy_without_graces(const PrincipalTable& predecessor);
  void suspend_all();            // See kSuspended.
  void forget_suspended_keys();  // See kNeverIssued.

  // Takes out the default principal, since a snapshot says for itself whether that is still there.
  void begin_restore(PrincipalId last_id);
  // Adds an account from a snapshot, unless no machine could have saved it.
  [[nodiscard]] bool restore(Position position, Account account);

 private:
  Result enroll(const Bytes& name, const Administer::Add& change);
  Result amend(const Account& account, const Administer::Amend& change);
  Result edit(const Account& account, const Administer::Edit& change);
  Result rotate(const Account& account, const Administer::Rotate& change);
  Result shorten_grace(const Account& account, Administer::ShortenGrace change);
  Result confirm(const Account& account, Administer::ConfirmKey change);
  Result set_rival_time(const Account& account, std::optional<Millis> time);
  const Account& index(const Account& account);
  Result remove(const Account& account);
  [[nodiscard]] Principal describe(const Account& account) const;

  const ClientTable& clients_;
  const ClaimTables& claims_;
  const LeaseTime& now_;
  const nopaxos::ClusterVersion& version_;
  const Account operator_;
  Table<Account> rows_;
  absl::flat_hash_map<PrincipalId, const Account*> by_id_;
  absl::btree_map<Bytes, const Account*> by_name_;
  std::vector<RivalTime> rival_times_;
  PrincipalId last_id_ = 0;
};

}  // namespace tidelock::leases
