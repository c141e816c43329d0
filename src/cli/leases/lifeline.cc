#include "cli/leases/lifeline.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <limits>

#include "base/error.h"
#include "cli/leases/starters.h"

namespace tidelock::cli {

void Lifeline::Choice::declare(CLI::App& app) {
  CLI::Option* by_process =
      app.add_option("--while-pid", process,
                     "Exit 4, and leave the lease to expire, once this process has exited. In a "
                     "script, give $$")
          ->check(CLI::Range(1, std::numeric_limits<pid_t>::max()).description(""));
  app.add_flag("--while-read", reader,
               "Exit 4, and leave the lease to expire, once the pipe on the output has no reader")
      ->excludes(by_process);
}

Lifeline::Lifeline(const Choice& choice, Doorbell& doorbell)
    : choice_(choice), doorbell_(doorbell) {
  if (choice.reader) {
    struct stat output {};
    if (::fstat(STDOUT_FILENO, &output) != 0 ||
        !(S_ISFIFO(output.st_mode) || S_ISSOCK(output.st_mode))) {
      throw Error("--while-read needs a pipe or a socket as the output; or else use --while-pid");
    }
  } else if (choice.process) {
    std::optional process = server::Process::adopt(*choice.process);
    if (!process || !process->running()) {
      throw Error("--while-pid names process {}, which is not running in this PID namespace",
                  *choice.process);
    }
    doorbell.ring_when_readable(process->fd());
    processes_.push_back(std::move(*process));
  } else {
    processes_ = find_starters();
  }
}

bool Lifeline::named_process_has_exited() const {
  return choice_.process && !processes_.front().running();
}

bool Lifeline::is_cut(const Scribes& scribes) {
  if (named_process_has_exited()) return true;
  if (!scribes.abandoned()) return false;
  if (choice_.reader) return true;
  const auto running = std::ranges::find_if(processes_, &server::Process::running);
  if (running == processes_.end() && !processes_.empty()) return true;
  // Starters that cannot be watched count as running. A named process is watched already.
  if (const int before = awaited_fd_.value_or(scribes.abandoned_fd()); before >= 0) {
    doorbell_.forget(before);
  }
  awaited_fd_ = processes_.empty() || choice_.process ? -1 : running->fd();
  if (*awaited_fd_ >= 0) doorbell_.ring_when_readable(*awaited_fd_);
  return false;
}

}  // namespace tidelock::cli
