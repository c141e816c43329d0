#pragma once

#include <cstdint>
#include <utility>

#include "base/time.h"

namespace tidelock::server {

// Tells whether a proxy needs its sending thread. Answers wait for that thread to wake, so it is
// left asleep while one thread keeps up. See journal/first-target-beside-0.2.md.
class SendPolicy {
 public:
  // `calls` counts all so far.
  [[nodiscard]] bool needs_thread(std::uint64_t calls, Instant now) {
    if (calls - counted_ >= kCallsPerPeriod) {
      counted_ = calls;
      if (std::exchange(counted_at_, now) > now - kPeriod) needed_until_ = now + kMemory;
    }
    return now < needed_until_;
  }

 private:
  // 50,000 calls a second take two thirds of a core, if each has its own datagrams.
  static constexpr std::uint64_t kCallsPerPeriod = 2000;
  static constexpr Duration kPeriod = 40ms;
  static constexpr Duration kMemory = 250ms;  // The answers come after their calls.

  std::uint64_t counted_ = 0;
  Instant counted_at_ = Instant::min();
  Instant needed_until_ = Instant::min();
};

}  // namespace tidelock::server
