#include "server/change_log.h"

#include <spdlog/spdlog.h>

namespace tidelock::server {

void ChangeLog::observe(Instant now, absl::FunctionRef<std::string()> describe) {
  if (now < next_look_) return;
  next_look_ = now + kLookEvery;
  std::string state = describe();
  if (state == logged_ || !limit_.admit(kLines, now)) return;
  logged_ = std::move(state);
  spdlog::info("{}", logged_);
}

}  // namespace tidelock::server
