#include "cli/run/tracer.h"

#include <sys/ptrace.h>
#include <sys/wait.h>

#include <csignal>

#include "base/error.h"
#include "net/descriptor.h"

namespace tidelock::cli {

void Tracer::seize(pid_t child) {
  constexpr long kOptions =
      PTRACE_O_EXITKILL | PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK | PTRACE_O_TRACECLONE;
  if (::ptrace(PTRACE_SEIZE, child, nullptr, kOptions) != 0) {
    throw Error(
        "it cannot be traced ({}), so it could outlive the lease; allow ptrace or namespaces",
        net::last_error());
  }
  tracees_.insert(child);
}

void Tracer::resume(pid_t pid, int status) {
  if (!WIFSTOPPED(status)) {
    tracees_.erase(pid);
    return;
  }
  tracees_.insert(pid);
  const int event = status >> 16;
  const long signal = WSTOPSIG(status);
  if (event == PTRACE_EVENT_STOP && signal != SIGTRAP) {
    ::ptrace(PTRACE_LISTEN, pid, nullptr, nullptr);  // Job control: it stays stopped until SIGCONT.
  } else {
    ::ptrace(PTRACE_CONT, pid, nullptr, event == 0 ? signal : 0L);
  }
}

void Tracer::kill_all() const {
  for (const pid_t pid : tracees_) {
    const bool is_ours = ::ptrace(PTRACE_INTERRUPT, pid, nullptr, nullptr) == 0;
    if (is_ours && ::kill(pid, SIGKILL) != 0) return;
  }
  // The rest are new, and have yet to leave their first stop.
  int status = 0;
  for (pid_t pid = 0; (pid = ::waitpid(-1, &status, __WALL)) > 0;) {
    if (WIFSTOPPED(status) && ::kill(pid, SIGKILL) != 0) return;
  }
}

}  // namespace tidelock::cli
