#pragma once

#include <functional>
#include <string_view>

#include "cli/commands.h"

namespace tidelock::cli {

// Runs a server with a log under `label`. A supervisor waits for it to exit, so once `serve` has
// returned or thrown, a log that takes no more lines delays that by only half a second.
[[nodiscard]] Exit run_daemon(const Options& options, std::string_view label,
                              const std::function<void()>& serve);

}  // namespace tidelock::cli
