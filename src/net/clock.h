// The real clocks. Only the code that hosts the logic reads them.
#pragma once

#include "base/time.h"

namespace tidelock::net {

// Stands still while the machine is suspended, so that lease time can only lose on real time.
[[nodiscard]] Instant now();

// Runs on while the machine is suspended, as a holder's belief must.
[[nodiscard]] Instant now_counting_suspend();

}  // namespace tidelock::net
