#pragma once

#include <cstdint>
#include <functional>

namespace tidelock {

// A source of random bits: unpredictable in a real process, seeded in the simulator.
using Entropy = std::function<std::uint64_t()>;

}  // namespace tidelock
