#pragma once

#include <vector>

#include "server/process/process.h"

namespace tidelock::cli {

// The processes whose work may rely on this command's lease: the program that started it, and any
// subshells in between. A wrapper, such as `timeout`, only waits for us, and is left out.
// Empty if that program cannot be watched, as when it is outside our PID namespace.
// Call this before standard output is redirected. See journal/bugs/a-holder-behind-head.md.
[[nodiscard]] std::vector<server::Process> find_starters();

}  // namespace tidelock::cli
