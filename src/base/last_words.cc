#include "base/last_words.h"

#include <unistd.h>

#include <csignal>
#include <tuple>

namespace tidelock {

void write_last_words(std::string_view text) {
  std::signal(SIGALRM, SIG_DFL);
  ::alarm(1);
  std::ignore = ::write(STDERR_FILENO, text.data(), text.size());
  ::alarm(0);
}

}  // namespace tidelock
