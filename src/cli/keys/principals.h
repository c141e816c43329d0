#pragma once

#include "cli/commands.h"

namespace tidelock::cli {

// Does `write-principal-key default` for the configuration's client key. Throws Error.
void write_client_key(const Options& options);

}  // namespace tidelock::cli
