#pragma once

#include <filesystem>
#include <functional>

#include "audit/recorder/history.h"

namespace tidelock::audit {

struct Succession {
  std::filesystem::path program;  // The tidelock binary, whose processes are the dead waiters.
  std::filesystem::path config_file;
  unsigned dead_waiters = 0;
  std::function<void()> meanwhile;  // Called once the holder is dead, before its deadline.
};

// For P8. Lines up the dead waiters and then a live one behind a holder, and lets the holder die.
// Records when the live waiter got the lease, and when its client had answers meanwhile.
void time_a_succession(const Succession& succession, History& history);

}  // namespace tidelock::audit
