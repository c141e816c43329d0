#pragma once

#include <optional>

#include "protocol/callers.h"
#include "protocol/frontend_id.h"
#include "protocol/read_messages.h"

namespace tidelock::nopaxos {

// What a frontend may ask. A proxy with a role key may read in the operator's name, as every
// frontend must, but not write in it. Nor may it have an answer sent to another frontend, which
// would take it for the answer to a call of its own.
struct Confinement {
  std::optional<FrontendId> proxy;  // Nothing if the frontend has the cluster key.

  [[nodiscard]] bool allows(const Request& request) const {
    if (!proxy) return true;
    const bool is_own_call = frontend_of(request.call) == *proxy && request.call != CallId{};
    return is_own_call &&
           (request.caller.credential != kOperatorCredential || is_read(request.body));
  }
};

}  // namespace tidelock::nopaxos
