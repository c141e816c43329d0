#pragma once

#include <cstdlib>

namespace tidelock {

// Lets one binary run the rival designs of journal/flow-control.md. The next commit removes it.
inline int rival(const char* variable, int otherwise) {
  const char* value = std::getenv(variable);
  return value == nullptr ? otherwise : std::atoi(value);
}

}  // namespace tidelock
