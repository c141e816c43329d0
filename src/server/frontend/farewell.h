#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace tidelock::server {

// Paces the Routes that a frontend sends to all of its connections before it leaves. Clients do not
// acknowledge them, and many connections are long dead, so each is simply told several times.
class Farewell {
 public:
  void begin() {
    if (rounds_ == 0) due_at_ = Instant{};
  }
  [[nodiscard]] bool is_over() const { return rounds_ == kRounds; }

  // Calls `tell` with the positions of the next few connections. Returns when to call again.
  Instant advance(std::size_t connections, Instant now, const auto& tell) {
    if (now < due_at_) return due_at_;
    for (const std::size_t end = std::min(next_ + kPerTurn, connections); next_ < end; ++next_) {
      tell(next_);
    }
    if (next_ < connections) return now;
    next_ = 0;
    due_at_ = ++rounds_ == kRounds ? kNever : now + kBetweenRounds;
    return due_at_;
  }

 private:
  static constexpr int kRounds = 5;
  static constexpr Duration kBetweenRounds = 20ms;
  static constexpr std::size_t kPerTurn = 32;  // Then the calls have their turn.

  Instant due_at_ = kNever;
  int rounds_ = 0;
  std::size_t next_ = 0;
};

}  // namespace tidelock::server
