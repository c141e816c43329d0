#pragma once

#include <cstdlib>
#include <string_view>

namespace tidelock {

// For one trial of rules for lease time, in the simulator only.
inline bool on_trial(std::string_view rule) {
  static const char* const chosen = std::getenv("TIDELOCK_TRIAL");
  return chosen != nullptr && rule == chosen;
}

}  // namespace tidelock
