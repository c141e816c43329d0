#pragma once

#include <absl/cleanup/cleanup.h>

#include <csignal>
#include <functional>
#include <thread>

namespace tidelock {

// The thread blocks all signals, since its process may mean to read them from a signalfd.
inline std::thread start_background_thread(std::function<void()> work) {
  sigset_t all;
  sigset_t before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  const absl::Cleanup restore = [&] { ::pthread_sigmask(SIG_SETMASK, &before, nullptr); };
  return std::thread(std::move(work));
}

}  // namespace tidelock
