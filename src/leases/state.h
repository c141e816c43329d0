#pragma once

#include "leases/claim_table.h"
#include "leases/client_table.h"
#include "leases/history.h"
#include "leases/lease_clock.h"
#include "leases/limits.h"
#include "leases/lines.h"
#include "leases/lookahead.h"
#include "leases/principal_table.h"
#include "leases/registrar.h"

namespace tidelock::leases {

// The parts of the machine, wired together. Each refers only to those above it.
struct State {
  explicit State(const Limits& limits) : limits(limits) {
    registrar.restore_revision({limits.counts_from});
    clients.restore_last_id({limits.counts_from});
    history.start_after({limits.counts_from});
  }
  State(const State&) = delete;
  State& operator=(const State&) = delete;

  // See dismantle.h.
  bool dismantle() { return claims.dismantle() && clients.dismantle() && history.dismantle(); }

  const Limits limits;
  LeaseClock clock;
  ClientTable clients{clock.now, limits};
  ClaimTable claims;
  PrincipalTable principals{clients, claims, clock.now};
  History history{limits.max_changes};
  Lines lines{claims, history, clock.now, limits.confirm_within};
  Registrar registrar{principals, claims, history, lines, clock.now, limits};
  Lookahead lookahead{clients, claims};
};

}  // namespace tidelock::leases
