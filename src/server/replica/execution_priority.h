#pragma once

#include "base/time.h"

namespace tidelock::server {

// Puts the threads that work on the lease machine under SCHED_IDLE and back. Any other thread then
// takes their core at once, so on a full machine no loop waits behind a laggard's replay.
// All calls are for the loop. See journal/yielding-to-the-voters.md.
class ExecutionPriority {
 public:
  // Without the right to raise a priority (CAP_SYS_NICE, or a LimitNICE below the present nice
  // value), the kernel would not let the threads come back. So they then never yield.
  ExecutionPriority();
  ExecutionPriority(const ExecutionPriority&) = delete;
  ~ExecutionPriority();  // The threads must be able to stop.

  [[nodiscard]] bool can_yield() const { return can_yield_; }
  void set(bool yields, Instant now);

 private:
  const bool can_yield_;
  bool yields_ = false;
  Instant repeat_at_ = kNever;
};

}  // namespace tidelock::server
