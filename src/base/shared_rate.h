#pragma once

#include <array>
#include <cstddef>
#include <functional>

#include "base/bytes.h"
#include "base/rate_limit.h"

namespace tidelock {

// A token bucket that many parties draw on. The second half of its burst goes only to a party that
// stays within a sixteenth of the rate. So one party alone can have the whole rate, and it takes
// sixteen greedy ones to shut out a modest one.
class SharedRateLimit {
 public:
  [[nodiscard]] bool admit(Rate rate, ByteView party, Instant now) {
    RateLimit& own = shares_[std::hash<ByteView>{}(party) % shares_.size()];
    const Rate share{(rate.per_second + kShares - 1) / kShares,
                     (rate.burst / 2 + kShares - 1) / kShares};
    if (!own.admit(share, now)) rate.burst -= rate.burst / 2;
    return all_.admit(rate, now);
  }

 private:
  static constexpr std::uint32_t kShares = 16;

  RateLimit all_;
  // Strangers can make up parties, so those with one hash count as one.
  std::array<RateLimit, 509> shares_{};
};

}  // namespace tidelock
