#include "cli/leases/lifeline.h"

#include <sys/stat.h>
#include <unistd.h>

#include <limits>

#include "base/error.h"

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

void Lifeline::Choice::check(bool holds) const {
  if (!holds && (process || reader)) throw Error("--while-pid and --while-read need --hold");
  struct stat output {};
  if (reader && (::fstat(STDOUT_FILENO, &output) != 0 ||
                 !(S_ISFIFO(output.st_mode) || S_ISSOCK(output.st_mode)))) {
    throw Error("--while-read needs a pipe or a socket as the output; or else use --while-pid");
  }
}

Lifeline::Lifeline(const Choice& choice, const Scribes& scribes, Doorbell& doorbell)
    : scribes_(scribes), doorbell_(doorbell), follows_reader_(choice.reader) {
  doorbell.ring_when_readable(scribes.abandoned_fd());
  if (!choice.process) return;
  process_ = server::Process::adopt(*choice.process);
  if (!process_ || !process_->running()) {
    throw Error("--while-pid names process {}, which is not running in this PID namespace",
                *choice.process);
  }
  doorbell.ring_when_readable(process_->fd());
}

bool Lifeline::is_cut() const {
  return follows_reader_ ? scribes_.abandoned() : process_ && !process_->running();
}

void Lifeline::begin_holding() {
  if (!follows_reader_) doorbell_.forget(scribes_.abandoned_fd());
}

}  // namespace tidelock::cli
