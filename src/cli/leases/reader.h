#pragma once

#include <memory>

#include "api/engine.h"

namespace tidelock::cli {

// An engine whose key file and host names are read by a child process, the reader. A process cannot
// exit while one of its threads waits for a stalled FUSE filesystem, and nobody waits for the
// reader. Call this after making the Scribes, and before any other thread. Throws Error.
[[nodiscard]] std::shared_ptr<api::Engine> start_engine_with_reader(const ClientOptions& options);

}  // namespace tidelock::cli
