#pragma once

#include <string_view>

namespace tidelock {

// Writes to standard error, for a process that is about to end. If that takes over a second, the
// process dies of SIGALRM instead. Safe in a signal handler.
void write_last_words(std::string_view text);

}  // namespace tidelock
