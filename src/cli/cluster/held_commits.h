#pragma once

#include <filesystem>
#include <optional>
#include <span>

#include "leases/tails/tail.h"

namespace tidelock::cli {

// Saves the commits in the tails to a new file in the working folder, one JSON object to a line.
// Gives the file, unless there is no such commit. Throws an Error if it cannot be written.
[[nodiscard]] std::optional<std::filesystem::path> save_held_commits(
    std::span<const leases::Tail> tails, std::uint64_t loss);

}  // namespace tidelock::cli
