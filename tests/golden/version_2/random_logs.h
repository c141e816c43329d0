// What the random logs of every cluster version share.
#pragma once

#include "golden/version_2/fleet.h"

namespace tidelock::leases {

inline constexpr Limits kCramped{.max_ttl = 4s,
                                 .max_wait = 5s,
                                 .confirm_within = 300ms,
                                 .client_idle = 12s,
                                 .max_leases = 45,
                                 .max_waiters = 16,
                                 .max_clients = 16,
                                 .max_results = 400,
                                 .result_reserve_bytes = 64,
                                 .max_changes = 100};
inline constexpr Limits kRoomy{.max_ttl = 4s,
                               .max_wait = 40s,
                               .confirm_within = 500ms,
                               .client_idle = 30s,
                               .max_leases = 600,
                               .max_waiters = 400,
                               .max_clients = 100,
                               .max_results = 10'000,
                               .result_reserve_bytes = 2048,
                               .max_changes = 200};

inline void change_limits(Transcript& log, const Limits& limits) {
  nopaxos::ClusterConfig next = log.machine().config();
  LoggedLimits logged = log.machine().limits();
  logged.in_force = limits;
  logged.ttl_ceiling = std::max(logged.ttl_ceiling, limits.max_ttl);
  next.limits = wire::encode(logged);
  ++next.number;
  log.machine().configure(next);
}

// Raises the cluster's version, one step at a time, to the one that these files pin.
inline void upgrade(Transcript& log) {
  for (nopaxos::ClusterConfig next = log.machine().config(); next.version < GOLDEN_VERSION;) {
    ++next.version;
    ++next.number;
    log.machine().configure(next);
  }
}

inline void run_rounds(Transcript& log, Fleet& fleet, int rounds, std::string_view title) {
  log.notes().hash_state_every(50);
  for (; rounds > 0; --rounds) {
    fleet.act(10'000);
    log.checkpoint(title);
  }
}

}  // namespace tidelock::leases
