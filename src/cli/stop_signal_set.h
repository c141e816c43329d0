#pragma once

#include <csignal>
#include <initializer_list>

namespace tidelock::cli {

// The set of `signals`, for a command to block and wait for. A blocked signal is delivered even if
// it is ignored, so SIGHUP is left out under nohup.
[[nodiscard]] inline sigset_t stop_signal_set(std::initializer_list<int> signals) {
  sigset_t set;
  ::sigemptyset(&set);
  for (const int signal : signals) ::sigaddset(&set, signal);
  struct sigaction hangup {};
  ::sigaction(SIGHUP, nullptr, &hangup);
  if (hangup.sa_handler == SIG_IGN) ::sigdelset(&set, SIGHUP);
  return set;
}

}  // namespace tidelock::cli
