#pragma once

#include <cstddef>

namespace tidelock::server {

// Raises this process's soft limit on open files to its hard limit, and returns that.
[[nodiscard]] std::size_t raise_open_file_limit();

}  // namespace tidelock::server
