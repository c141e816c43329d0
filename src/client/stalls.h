#pragma once

#include <algorithm>

#include "base/time.h"

namespace tidelock::client {

// Adds up how late a client's host has been, which tells a paused holder from one that is cut off.
class Stalls {
 public:
  // The host has run at `now`, and means to run again at `next`.
  void note_run(Instant now, Instant next) {
    total_ = total(now);
    due_ = std::max(now, next);
  }

  // It includes a stall that is not over, since another thread may be the first to wake.
  [[nodiscard]] Duration total(Instant now) const {
    return due_ < now - kUsualDelay ? total_ + (now - due_) : total_;
  }

 private:
  static constexpr Duration kUsualDelay = 10ms;

  Duration total_{};
  Instant due_ = kNever;
};

}  // namespace tidelock::client
