#pragma once

#include <optional>

#include "frontend/call.h"
#include "leases/operations.h"

namespace tidelock::frontend {

// Adds the client's address to each registration, so that the service can say where a holder is. A
// cluster of version 1 refuses that form, and then gets the client's own.
class Registrations {
 public:
  // Returns whether `request` is a registration. An old client's is leases::marked_as_old() too.
  bool add_host(std::optional<leases::Request>& request, const Host& host, bool old_client,
                Instant now) const;
  // For the answer to a registration. True if the call must be forwarded again, as it now is.
  [[nodiscard]] bool falls_back(Call& call, ByteView answer, Instant now);

 private:
  Instant plain_until_ = Instant::min();
};

}  // namespace tidelock::frontend
