#include <fcntl.h>
#include <unistd.h>

#include <csignal>

#include "cli/commands.h"

int main(int argc, char** argv) {
  using namespace tidelock::cli;
  // A closed stream (>&-) is not wanted. That is no failure, and no file may take its place.
  for (const int fd : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(fd, F_GETFD) < 0) ::open("/dev/null", O_RDWR | O_CLOEXEC);
  }
  // A write that fails must give us an error, not kill us. A handler, unlike SIG_IGN, is not passed
  // on to the command of `run`.
  for (const int signal : {SIGPIPE, SIGXFSZ}) {
    if (std::signal(signal, [](int) {}) == SIG_IGN) std::signal(signal, SIG_IGN);
  }
  Commands commands(TIDELOCK_VERSION);
  add_all(commands);
  return static_cast<int>(commands.run(std::vector<std::string>(argv + 1, argv + argc)));
}
