// How a command is killed where there is no PID namespace.
#pragma once

#include <sys/types.h>

namespace tidelock::cli {

// Descendants are found in /proc, which may be missing, or be that of another PID namespace.
[[nodiscard]] bool proc_is_ours();

// Only the reaper knows that a child in another session made that session. The wrapper may have
// had children before it was executed, in groups that it must leave alone.
enum class Killer : bool { kWrapper, kReaper };

// One round of kill_descendants(). It neither waits nor reaps.
void kill_children(Killer killer);

// For a subreaper. Returns when they are all gone.
void kill_descendants(Killer killer);

// Has the kernel signal a process, or a group if `target` is negative, when the other end of this
// pipe or socket closes or writes. None of our processes needs to run for that.
void signal_on_hangup(int fd, pid_t target, int number);

}  // namespace tidelock::cli
