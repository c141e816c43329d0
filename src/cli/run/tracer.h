#pragma once

#include <sys/types.h>

#include <set>

namespace tidelock::cli {

// Stands in for a PID namespace. The kernel kills a tracer's tracees when the tracer dies
// (PTRACE_O_EXITKILL), and it makes each new process and thread a tracee before that first runs.
// A tracee stops at each fork and each signal, until resume() is called.
class Tracer {
 public:
  void seize(pid_t child);  // And all that it will start. Throws Error.
  // Takes every result of waitpid(-1, __WALL).
  void resume(pid_t pid, int status);
  // For a subreaper. Returns when they are all gone, or at once if only our exit can kill one.
  void kill_all() const;

 private:
  std::set<pid_t> tracees_;  // Threads too. One that executed a program may have left a stale id.
};

}  // namespace tidelock::cli
