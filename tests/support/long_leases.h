#pragma once

#include "leases/limits.h"

namespace tidelock::support {

// Lets a lease outlast any test, unless the test has chosen a max_ttl of its own.
inline leases::Limits with_long_leases(leases::Limits limits) {
  if (limits.max_ttl == leases::Limits{}.max_ttl) limits.max_ttl = 24h;
  return limits;
}

}  // namespace tidelock::support
