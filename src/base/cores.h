#pragma once

#include <cstddef>
#include <filesystem>
#include <optional>

namespace tidelock {

// How many cores this process may keep busy: those that it may run on, or fewer under a container's
// or a service's CPU quota. At least one. Every number of threads follows from it.
[[nodiscard]] std::size_t usable_cores();

// The tightest quota of this process's cgroup and its ancestors, in whole cores, and at least one.
[[nodiscard]] std::optional<std::size_t> cpu_quota(const std::filesystem::path& root = "/");

}  // namespace tidelock
