#pragma once

#include <absl/functional/function_ref.h>

#include "base/rate_limit.h"
#include "base/time.h"
#include "server/process/log.h"

namespace tidelock::server {

// Logs a server's state whenever it has changed, but only so often. The last word always gets out.
class ChangeLog {
 public:
  // Cheap enough for every turn of an event loop: it seldom calls `describe`.
  void observe(Instant now, absl::FunctionRef<log::Fields()> describe);

 private:
  static constexpr Duration kLookEvery = 25ms;
  static constexpr Rate kLines{.per_second = 2, .burst = 20};
  static_assert(kLines.burst < log::kLinesPerEvent.burst, "the log must suppress none of ours");

  Instant next_look_;
  RateLimit limit_;
  log::Fields logged_;
};

}  // namespace tidelock::server
