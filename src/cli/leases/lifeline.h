#pragma once

#include <optional>

#include "cli/leases/access.h"
#include "cli/leases/doorbell.h"
#include "cli/leases/scribes.h"
#include "server/process/process.h"

namespace tidelock::cli {

// What tells a holder that the program which it serves has gone. The caller names it, since a
// killed program looks like a worker that has passed the grant on and exited. With none named it
// is never cut. See journal/bugs/a-holder-outlived-its-program.md.
class Lifeline {
 public:
  struct Choice {
    std::optional<pid_t> process;
    bool reader = false;

    void declare(CLI::App& app);
    void check(bool holds) const;  // Call it before the Scribes take the output. Throws Error.
  };

  // Has the doorbell ring when it is cut, and when the output's reader goes. Throws Error.
  Lifeline(const Choice& choice, const Scribes& scribes, Doorbell& doorbell);

  [[nodiscard]] bool is_cut() const;
  // A script may read the grant and close the pipe, so from now on that alone rings no bell.
  void begin_holding();

 private:
  const Scribes& scribes_;
  Doorbell& doorbell_;
  bool follows_reader_;
  std::optional<server::Process> process_;
};

}  // namespace tidelock::cli
