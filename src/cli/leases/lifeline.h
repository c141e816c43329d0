#pragma once

#include <optional>
#include <vector>

#include "cli/leases/access.h"
#include "cli/leases/doorbell.h"
#include "cli/leases/scribes.h"
#include "server/process/process.h"

namespace tidelock::cli {

// What tells a holder that the program which it serves has gone. Unless the caller names a process
// or the output's reader, that is when the output has no reader and the starters have exited.
class Lifeline {
 public:
  struct Choice {
    // Ends the renewals with this process, even a daemon. Off, since only the caller knows which
    // process lasts as long as the work. Use it when the starters cannot be found. There is no gain
    // to measure. See journal/bugs/a-holder-outlived-its-program.md.
    std::optional<pid_t> process;
    // Ends them with the output's reader. Off, since a script may read the grant, close the pipe
    // and work on. Use it for `--hold | worker`, or across PID namespaces. There is no gain to
    // measure. See the same entry.
    bool reader = false;

    void declare(CLI::App& app);
  };

  Lifeline(const Choice& choice, Doorbell& doorbell);  // Make it before the Scribes. Throws Error.

  [[nodiscard]] bool named_process_has_exited() const;
  // For a holder. If it is not cut, the doorbell rings when it may be.
  [[nodiscard]] bool is_cut(const Scribes& scribes);

 private:
  Choice choice_;
  Doorbell& doorbell_;
  std::vector<server::Process> processes_;  // The one that was named, or else the starters.
  std::optional<int> awaited_fd_;           // Until it is set, the doorbell awaits the reader.
};

}  // namespace tidelock::cli
