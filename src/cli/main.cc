#include <fcntl.h>
#include <unistd.h>

#include "cli/commands.h"

int main(int argc, char** argv) {
  using namespace tidelock::cli;
  // A closed stream (>&-) is not wanted. That is no failure, and no file may take its place.
  for (const int fd : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(fd, F_GETFD) < 0) ::open("/dev/null", O_RDWR | O_CLOEXEC);
  }
  Commands commands(TIDELOCK_VERSION);
  add_all(commands);
  return static_cast<int>(commands.run(std::vector<std::string>(argv + 1, argv + argc)));
}
