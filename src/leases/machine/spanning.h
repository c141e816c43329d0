#pragma once

#include <absl/container/inlined_vector.h>

#include "leases/machine/lanes.h"

namespace tidelock::leases {

// An AcquireAll or an AcquireSome of names in the side lanes, which the client table has let
// through. It needs those lanes at rest, but nothing of the router's, so it can run between two
// runs.
struct SpanningTask {
  [[nodiscard]] static bool can_run(const Operation& operation) {
    return std::holds_alternative<AcquireAll>(operation) ||
           std::holds_alternative<AcquireSome>(operation);
  }
  // These two are for such an operation.
  [[nodiscard]] static bool needs_home(const Operation& operation, const ClaimTables& tables);
  [[nodiscard]] static AcquireSome request_of(const Operation& operation);

  AcquireSome request;
  ClientId client;
  const nopaxos::Request* logged = nullptr;
  const Account* account = nullptr;
  PackedHost host{};
  absl::InlinedVector<Token, kMaxMembers>
      tokens{};  // Set aside for its candidates, in their lanes.

  [[nodiscard]] LaneNumber first_lane() const { return ClaimTables::side_of(tokens.front()); }
  // Replaces `out` with its encoded Result. `elsewhere` counts beside its first lane.
  ByteView run(const Lanes& lanes, Registrar::CountElsewhere elsewhere, Bytes& out) const;
};

}  // namespace tidelock::leases
