#pragma once

#include <csignal>

#include "base/time.h"
#include "cli/stop_signal_set.h"

namespace tidelock::cli {

// Holds back Ctrl-C and its like until they are asked for. Make it before any thread.
class StopSignals {
 public:
  StopSignals() { ::pthread_sigmask(SIG_BLOCK, &signals_, nullptr); }

  [[nodiscard]] bool arrive_within(Duration wait) const {
    const timespec time{.tv_sec = wait / 1s, .tv_nsec = (wait % 1s).count()};
    return ::sigtimedwait(&signals_, nullptr, &time) > 0;
  }

 private:
  sigset_t signals_ = stop_signal_set({SIGINT, SIGTERM, SIGHUP});
};

}  // namespace tidelock::cli
