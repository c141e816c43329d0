#pragma once

#include <cstdint>

#include "nopaxos/batch.h"
#include "nopaxos/entry.h"

namespace tidelock::nopaxos {

// A hash of a request's connection and body, so a client's retries all have the same one.
using RequestHash = Opaque<struct RequestHashTag>;
[[nodiscard]] RequestHash hash_of(const Request& request);

// An operator's order not to run a request that crashes the state machine. It changes what the log
// means, so every replica must have it before it executes `from`.
struct SkippedRequest {
  Slot from;  // It holds for every copy in this slot or a later one.
  RequestHash request;

  friend auto operator<=>(SkippedRequest, SkippedRequest) = default;
};

// What the state machine is executing at this instant, for the report of a crash.
struct Execution {
  Slot slot;                         // Zero between slots.
  const Request* request = nullptr;  // Null during the work that belongs to no one request.
};

}  // namespace tidelock::nopaxos
