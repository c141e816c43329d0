#pragma once

#include <cstdint>

namespace tidelock::net {

// Unpredictable bits from the kernel. This is the Entropy of a real process.
[[nodiscard]] std::uint64_t system_entropy();

}  // namespace tidelock::net
