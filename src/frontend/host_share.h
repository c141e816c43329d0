#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace tidelock::frontend {

// How much ordinary work one host may have in flight. It limits only a host that has more than all
// the others together, and soon only a flood: a client bounds its open calls, so it does not
// overflow its queue while it waits. Without this limit a flood would fill every core, which the
// credit cannot prevent. See journal/one-credit-window.md.
class HostShare {
 public:
  // The other hosts have `others` in flight.
  [[nodiscard]] std::uint64_t units(std::uint64_t equal_share, std::uint64_t others) const {
    return floods_ ? equal_share : std::max(equal_share << doublings_, others);
  }
  [[nodiscard]] bool floods() const { return floods_; }

  void note_overflow(Instant now) {
    floods_ = true;
    doublings_ = 0;
    grows_at_ = now + kTrial;
  }
  // The host has used up its share.
  void note_full(Instant now) {
    grows_at_ = std::min(grows_at_, now + kTrial);
    if (now < grows_at_) return;
    grows_at_ = now + kTrial;
    if (!floods_ && doublings_ < kMostDoublings) ++doublings_;
    floods_ = false;
  }

 private:
  static constexpr Duration kTrial = 1s;
  static constexpr std::uint8_t kMostDoublings = 10;

  Instant grows_at_ = kNever;
  std::uint8_t doublings_ = 0;
  bool floods_ = false;
};

}  // namespace tidelock::frontend
