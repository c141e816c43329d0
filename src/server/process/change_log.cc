#include "server/process/change_log.h"

namespace tidelock::server {

void ChangeLog::observe(Instant now, absl::FunctionRef<log::Fields()> describe) {
  if (now < next_look_) return;
  next_look_ = now + kLookEvery;
  log::Fields state = describe();
  if (state == logged_ || !limit_.admit(kLines, now)) return;
  logged_ = std::move(state);
  log::info("state changed", logged_);
}

}  // namespace tidelock::server
