#pragma once

#include <utility>
#include <vector>

#include "leases/lease_clock.h"
#include "leases/limits.h"
#include "leases/logged_limits.h"
#include "leases/machine/keeper.h"
#include "leases/machine/lines.h"
#include "leases/machine/registrar.h"
#include "leases/tables/action_log.h"
#include "leases/tables/claim_table.h"
#include "leases/tables/client_table.h"
#include "leases/tables/group_table.h"
#include "leases/tables/history.h"
#include "leases/tables/lookahead.h"
#include "leases/tables/principal_table.h"
#include "leases/tables/receipt_table.h"
#include "leases/tables/witness.h"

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
struct State {
  explicit State(const Limits& limits) : limits(limits) {
    registrar.restore_revision({limits.counts_from});
    registrar.restore_grants_from(LeaseTime(limits.grants_from));
    registrar.restore_loss({limits.counts_from});
    clients.restore_last_id({limits.counts_from});
    history.start_after({limits.counts_from});
    history.set_witness(witness);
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
    return claims.dismantle() && clients.dismantle() && history.dismantle() &&
           receipts.dismantle() && groups.dismantle();
  }

  nopaxos::ClusterConfig config;  // Its version decides which rules apply.
  Limits limits;                  // The configuration's, or the file's at version 1.
  PastLimits past_limits;
  Skimmed skimmed;
  LeaseClock clock;
  ClientTable clients{clock.now, limits, past_limits, config.version};
  ClaimTable claims{config.version, clock.now};
  GroupTable groups{clients, claims, clock.now.horizon, limits};
  PrincipalTable principals{clients, claims, clock.now, config.version};
  ReceiptTable receipts{claims, principals, clock.now, limits, config.version};
  Witness witness{principals, config.version};
  ActionLog actions{config.version};
  History history{limits.max_changes, config.version};
  Lines lines{principals,    claims, history, witness, clock.now, limits.confirm_within,
              config.version};
  Registrar registrar{principals, witness, claims, history, lines, clock.now, limits};
  Keeper keeper{clients, groups, claims, lines, clock.now};
  Lookahead lookahead{clients, groups, claims};
};

}  // namespace tidelock::leases
