// Switches for designs that are built only to be measured. ALTERNATIVE("X", 0) reads $ALT_X once.
#pragma once

#include <cstdlib>

#define ALTERNATIVE(name, otherwise)                       \
  ([] {                                                    \
    static const int value = [] {                          \
      const char* text = std::getenv("ALT_" name);         \
      return text != nullptr ? std::atoi(text) : otherwise; \
    }();                                                   \
    return value;                                          \
  }())
