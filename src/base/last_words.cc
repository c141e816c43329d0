#include "base/last_words.h"

#include <unistd.h>

#include <csignal>
#include <tuple>

namespace tidelock {

void write_last_words(std::string_view text) {
  std::signal(SIGALRM, SIG_DFL);
  sigset_t alarm_only;  // This thread may have it blocked, as a signal's handler often does.
  sigemptyset(&alarm_only);
  sigaddset(&alarm_only, SIGALRM);
  ::pthread_sigmask(SIG_UNBLOCK, &alarm_only, nullptr);
  ::alarm(1);
  std::ignore = ::write(STDERR_FILENO, text.data(), text.size());
  ::alarm(0);
}

}  // namespace tidelock
