#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>

#include "cli/output.h"
#include "leases/tails/tail.h"

namespace tidelock::cli {

[[nodiscard]] std::string held_commits_file(std::uint64_t loss);  // Its name.
[[nodiscard]] Json space_change_json(const leases::RecordWrite& change);

// Saves the tails' changes of rival times, spaces and records to a new file in the working folder,
// one JSON object to a line. Gives the file, unless there is no such change. Throws an Error if it
// cannot be written.
[[nodiscard]] std::optional<std::filesystem::path> save_held_commits(
    std::span<const leases::Tail> tails, std::uint64_t loss);

}  // namespace tidelock::cli
