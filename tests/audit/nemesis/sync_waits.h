#pragma once

#include <filesystem>
#include <thread>

#include "audit/recorder/history.h"

namespace tidelock::audit {

// Syncs a file of its own again and again, and records each sync that was slow. So a reader can
// tell whether other work on the replicas' disk delayed a handover. That excuses nothing.
[[nodiscard]] std::jthread record_slow_syncs(const std::filesystem::path& file, History& history);

}  // namespace tidelock::audit
