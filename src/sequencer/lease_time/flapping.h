#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace tidelock::nopaxos {

// Notices that a sequencer's link to the replicas keeps coming and going. The clients' link may do
// the same. They then search for a frontend with a backoff, and most miss the moments of service.
class Flapping {
 public:
  // A client's search has tried five frontends in this time.
  static constexpr Duration kSettlesIn = 1s;

  explicit Flapping(Duration noticed_after) : noticed_after_(noticed_after) {}

  void observe(bool linked, Instant now) {
    // The silence during a pause of this process says nothing about the link.
    if (std::exchange(observed_at_, now) < now - noticed_after_) awake_since_ = now;
    if (linked == linked_) return;
    linked_ = linked;
    if (!linked) {
      outages_ = now - returned_at_ < kSettlesIn ? outages_ + 1 : 1;
      lost_at_ = std::max(now - noticed_after_, awake_since_);
      longest_hold_ = kSettlesIn;
    } else {
      returned_at_ = now;
    }
  }

  // A client has reached a frontend since `time`. Frontends keep such calls through the outage, so
  // they need only a moment to forward them.
  void note_client_since(Instant time) {
    if (!linked_ && time > lost_at_ + noticed_after_) longest_hold_ = kForwardsIn;
  }

  // From the second of two outages in quick succession, until the link has held for as long as it
  // was down, or for kSettlesIn. So this at most doubles what an outage costs a waiter.
  [[nodiscard]] bool goes_on(Instant now) const {
    return outages_ > 1 &&
           (!linked_ || now - returned_at_ < std::min(returned_at_ - lost_at_, longest_hold_));
  }

 private:
  static constexpr Duration kForwardsIn = 100ms;

  Duration noticed_after_;
  Duration longest_hold_ = kSettlesIn;
  bool linked_ = false;
  Instant observed_at_ = Instant::min();
  Instant awake_since_;
  Instant lost_at_;
  Instant returned_at_;
  std::uint64_t outages_ = 0;
};

}  // namespace tidelock::nopaxos
