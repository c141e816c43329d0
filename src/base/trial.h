#pragma once

#include <cstdlib>
#include <string_view>

inline bool trial(std::string_view name) {
  static const char* const chosen = std::getenv("TIDELOCK_TRIAL");
  return chosen != nullptr && name == chosen;
}
