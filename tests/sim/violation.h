#pragma once

#include <fmt/core.h>

#include <stdexcept>
#include <string>

#include "base/check.h"
#include "sim/describe.h"

namespace tidelock::sim {

// A broken promise. In the simulator a failed check() throws one too, so that it is reported with
// its seed and the other seeds go on.
class Violation : public std::logic_error {
  using std::logic_error::logic_error;
};

[[noreturn]] void violated(const std::string& what);

// The evidence is anything that describe() can show.
void require(bool holds, std::string_view promise, const auto&... evidence) {
  if (holds) [[likely]] {
    return;
  }
  violated((std::string(promise) + ... + (" | " + describe(evidence))));
}

}  // namespace tidelock::sim
