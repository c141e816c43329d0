#pragma once

#include <algorithm>

#include "nopaxos/timing.h"

namespace tidelock::nopaxos {

// The round trip to one peer. It falls at once, but rises only when every echo has been slow for a
// while, so that a pause at either end does not pass for distance.
class RoundTrip {
 public:
  // Zero for a peer that is near enough for the timeouts, or too far to be worth waiting for.
  [[nodiscard]] Duration if_far(const Timing& timing) const {
    return value_ > timing.near && value_ <= timing.farthest ? value_ : 0s;
  }

  // An election gives only one sample. The first echoes of its view correct that.
  void set(Duration sample) {
    value_ = sample;
    least_ = Duration::max();
  }

  void note_echo(Instant sent_at, Instant now, const Timing& timing) {
    if (least_ == Duration::max()) window_ends_ = now + timing.quorum_timeout;
    least_ = std::min(least_, now - sent_at);
    value_ = std::min(value_, least_);
    if (sent_at >= window_ends_) set(least_);
  }

 private:
  Duration value_{};
  Duration least_ = Duration::max();  // In this window.
  Instant window_ends_;
};

}  // namespace tidelock::nopaxos
