#include "base/last_words.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <tuple>

namespace tidelock {

void write_last_words(std::string_view text) {
  struct sigaction die {};
  die.sa_handler = SIG_DFL;
  // For the first process of a container, the default is to do nothing.
  if (::getpid() == 1) die.sa_handler = [](int signal) { ::syscall(SYS_exit_group, 128 + signal); };
  ::sigaction(SIGALRM, &die, nullptr);
  sigset_t alarm_only;  // This thread may have it blocked, as a signal's handler often does.
  sigemptyset(&alarm_only);
  sigaddset(&alarm_only, SIGALRM);
  ::pthread_sigmask(SIG_UNBLOCK, &alarm_only, nullptr);
  ::alarm(1);
  std::ignore = ::write(STDERR_FILENO, text.data(), text.size());
  ::alarm(0);
}

}  // namespace tidelock
