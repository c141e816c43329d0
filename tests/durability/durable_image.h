// What a power cut would leave of the real files that this process has written. The linker routes
// our writes and syncs through here, and the descriptors' flags are read from the kernel.
//
// Only what the kernel has promised survives: bytes written through O_DSYNC or before a sync of
// their file, and names that were in a directory when that directory was synced.
#pragma once

#include <cstdint>
#include <filesystem>

namespace tidelock::durability {

// Makes `copy` hold what is durable of the contents of `directory`, and of its subdirectories.
void copy_what_is_durable(const std::filesystem::path& directory,
                          const std::filesystem::path& copy);

// From now on, nothing that was done before counts as durable.
void forget_all_syncs();

// The next write first takes this many bytes off its file, as another program might at that moment.
void truncate_at_next_write(std::uintmax_t lost_bytes);

// How many writes have gone through io_uring.
[[nodiscard]] int ring_writes();

}  // namespace tidelock::durability
