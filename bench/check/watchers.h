#pragma once

#include <span>
#include <vector>

#include "bench/check/checker.h"
#include "bench/history/hearing.h"

namespace tidelock::bench {

// Every grant and release that a client saw must have reached every watcher of its name. A watcher
// that lacks one has skipped it if it got past it, and is otherwise only behind. For each
// population, this returns how much later than that client they were told, from `start` on.
[[nodiscard]] std::vector<std::vector<Duration>> check_watchers(const Archive& archive,
                                                                std::span<const Hearing> hearings,
                                                                Instant start, Findings& findings);

}  // namespace tidelock::bench
