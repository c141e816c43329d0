// Switches for comparing designs. They are removed once the journal has their figures.
#pragma once

#include <cstdlib>

namespace tidelock {

inline double experiment(const char* name, double usual) {
  const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): nothing sets any.
  return text == nullptr ? usual : std::strtod(text, nullptr);
}

}  // namespace tidelock
