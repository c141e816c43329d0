#pragma once

#include <semaphore.h>

#include <atomic>
#include <thread>

#include "server/setup.h"

namespace tidelock::server {

// Tells the sequencers at which slot this replica has crashed. They outlive it, so `status` can
// say why it is down. A thread of its own does the work, which a signal handler could not.
class CrashMessenger {
 public:
  explicit CrashMessenger(const Setup& setup);
  CrashMessenger(const CrashMessenger&) = delete;
  ~CrashMessenger();

  // Returns once a sequencer has heard, or after kPatience. It takes no lock and no memory.
  void tell(nopaxos::Slot slot);

 private:
  static constexpr Duration kPatience = 250ms;

  void deliver(const Crash& crash) const;

  const Setup& setup_;
  std::atomic<std::uint64_t> slot_ = 0;
  sem_t asked_{};
  sem_t done_{};
  std::thread thread_;
};

}  // namespace tidelock::server
