// The callers that a frontend or a sequencer treats apart.
#pragma once

#include <cstdint>

#include "protocol/batch.h"

namespace tidelock::nopaxos {

inline constexpr Credential kOperatorCredential{0};  // Whoever has the cluster key.

// The high half of the id of a connection that may only read. Its key is bound to its id.
inline constexpr std::uint64_t kReadOnlyConnection = ~std::uint64_t{0};

}  // namespace tidelock::nopaxos
