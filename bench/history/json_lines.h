// The history for other checkers to read. The format is in docs/internals/bench.md.
#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "bench/history/recording.h"

namespace tidelock::bench {

// Appends one request: an operation, or all the members of an acquire_all. Times count from `zero`.
void append_json(std::span<const Operation> request, const Names& names, Instant zero,
                 std::string& out);

void write_json_lines(const Recording& recording, const Plan& plan, Duration clock_uncertainty,
                      const std::filesystem::path& file);

}  // namespace tidelock::bench
