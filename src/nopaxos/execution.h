#pragma once

#include "protocol/batch.h"
#include "protocol/entry.h"

namespace tidelock::nopaxos {

// What a thread of the state machine is executing at this instant, for the report of a crash.
struct Execution {
  Slot slot;                         // Zero between slots.
  const Request* request = nullptr;  // Null during the work that belongs to no one request.
};

inline constinit thread_local Execution this_threads_execution;

}  // namespace tidelock::nopaxos
