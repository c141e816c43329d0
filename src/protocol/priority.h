// The two classes of calls. Every queue between a client and the log serves them separately.
#pragma once

#include <array>
#include <cstdint>

namespace tidelock::nopaxos {

// A client marks a call as urgent if a lease or a waiter's offer runs out without it. So the rate
// of urgent calls follows the leases that are held, and a burst of calls does not raise it.
enum class Priority : std::uint8_t { kOrdinary, kUrgent, kLast = kUrgent };

inline constexpr std::array kUrgentFirst{Priority::kUrgent, Priority::kOrdinary};

template <class T>
struct ByPriority {
  T ordinary{};
  T urgent{};

  T& operator[](Priority priority) { return priority == Priority::kUrgent ? urgent : ordinary; }
  const T& operator[](Priority priority) const {
    return priority == Priority::kUrgent ? urgent : ordinary;
  }
};

}  // namespace tidelock::nopaxos
