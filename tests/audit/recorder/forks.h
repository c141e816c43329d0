#pragma once

#include <filesystem>

#include "audit/recorder/history.h"

namespace tidelock::audit {

// A runner with a client of its own forks jobs, two at a time, until it gets SIGTERM. Each job
// makes a new client, and asks for the same exclusive lease. Every other pair gets PID namespaces,
// so both jobs have the pid 1, as the runner has if it is a container's first process. Each job
// writes its own part of the history.
void fork_jobs(const std::filesystem::path& config_file, const std::filesystem::path& folder,
               History& history);

}  // namespace tidelock::audit
