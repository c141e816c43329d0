#pragma once

#include <utility>
#include <vector>

#include "leases/lease_clock.h"
#include "leases/limits.h"
#include "leases/logged_limits.h"
#include "leases/machine/lanes.h"
#include "leases/records/record_store.h"
#include "leases/tables/action_log.h"
#include "leases/tables/audit_context.h"
#include "leases/tables/claim_tables.h"
#include "leases/tables/client_table.h"
#include "leases/tables/group_table.h"
#include "leases/tables/history.h"
#include "leases/tables/lookahead.h"
#include "leases/tables/principal_table.h"
#include "leases/tables/receipt_table.h"

namespace tidelock::leases {

// What is kept of the rows of a snapshot that was only skimmed.
struct Skimmed {
  std::size_t leases = 0;
  std::size_t waiters = 0;
  std::size_t clients = 0;
  Millis longest_ttl{};
  std::vector<std::pair<Bytes, ClaimState>> cordons;  // With their names.
};

// The parts of the machine, wired together. Each refers only to those above it.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): it keeps threads apart.
struct State {
  explicit State(const Limits& limits) : limits(limits) {
    registrar.restore_revision({limits.counts_from});
    registrar.restore_grants_from(LeaseTime(limits.grants_from));
    registrar.restore_loss({limits.counts_from});
    clients.restore_last_id({limits.counts_from});
    history.start_after({limits.counts_from});
  }
  State(const State&) = delete;
  State& operator=(const State&) = delete;

  // Puts `next` in force. False if its limits are malformed.
  [[nodiscard]] bool set_config(const nopaxos::ClusterConfig& next) {
    const std::optional<LoggedLimits> logged = logged_limits(next);
    if (!logged) return false;
    config = next;
    limits = logged->in_force;
    history.set_capacity(limits.max_changes);
    return true;
  }

  // Calls `use` with each, until it returns false. See side_table.h.
  bool each_side_table(const auto& use) {
    return use(actions) && use(claims.gangs()) && use(claims.gangs().names()) &&
           use(claims.reservations()) && use(actions.older());
  }

  // See dismantle.h.
  bool dismantle() {
    return tables.dismantle() && clients.dismantle() && history.dismantle() &&
           receipts.dismantle() && groups.dismantle() && records.dismantle();
  }

  nopaxos::ClusterConfig config;  // Its version decides which rules apply.
  Limits limits;                  // The configuration's, or the file's at version 1.
  PastLimits past_limits;
  Skimmed skimmed;
  LeaseClock clock;
  ClientTable clients{clock.now, limits, past_limits, config.version};
  // The lanes' threads read these two, which must share no cache line with what the router writes.
  alignas(kCacheLine) ClaimTables tables{config.version};
  alignas(kCacheLine) PrincipalTable principals{clients, tables, clock.now, config.version};
  alignas(kCacheLine) GroupTable groups{clients, tables, clock.now.horizon, limits};
  ReceiptTable receipts{tables, principals, clock.now, limits, config.version};
  ActionLog actions{config.version};
  History history{limits.max_changes, config.version};
  Lanes lanes{tables, {config.version, limits, principals, history}};
  Lookahead lookahead{clients, groups, tables};
  RecordStore records{clock.now};

  // The home lane's. It has all gangs, reservations and cordons, the date and the newest token.
  ClaimTable& claims = tables.home();
  AuditContext& audit = lanes.home().audit;
  Registrar& registrar = lanes.home().registrar;
};

}  // namespace tidelock::leases
