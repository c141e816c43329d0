#pragma once

#include <source_location>
#include <string_view>

namespace tidelock {

[[noreturn]] void invariant_broken(std::string_view what, std::source_location where);

// Stops the process, in release builds too, if one of our own invariants is broken. Never use it
// on input: bad input is dropped or refused.
inline void check(bool holds, std::string_view invariant,
                  std::source_location where = std::source_location::current()) {
  if (!holds) [[unlikely]] {
    invariant_broken(invariant, where);
  }
}

}  // namespace tidelock
