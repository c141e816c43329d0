// When to send a call again. See journal/client-retries.md.
#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace tidelock::client {

// A call's wait for its answer, so far.
struct Wait {
  Duration length{};
  bool in_silence = false;  // No sequencer has said anything at all since it began.
};

// How a call went.
struct Timing {
  Duration latency{};      // From the first copy to the answer.
  Duration last_try{};     // From the last copy to the answer.
  Duration first_delay{};  // The one that it had.
};

// With 1% loss, one call in fifty loses its request or its answer, so the first delay sets p99.
// It is the second highest of the last 32 latencies. However latency is distributed, the next call
// exceeds that with probability 2/33, so about 6% of calls are sent twice.
class RetryPolicy {
 public:
  [[nodiscard]] Duration first_delay() const { return std::max(first_delay_, caution_); }
  // The next delay. `random` spreads a fleet out.
  [[nodiscard]] Duration later_delay(Wait wait, std::uint64_t random) const;
  [[nodiscard]] Duration delay_when_overloaded(Duration waited, std::uint64_t random) const;
  // How long a connection is silent after sending, given its oldest call's `wait`. Its new
  // calls and its retries then share datagrams, and datagrams are what an overloaded service lacks.
  // It is zero unless the service is in trouble.
  [[nodiscard]] Duration pause(Wait wait) const;

  void record(const Timing& timing);

 private:
  using Sample = std::chrono::duration<std::uint32_t, std::nano>;
  static constexpr std::size_t kWindow = 32;

  [[nodiscard]] Duration patience(Wait wait) const;

  std::array<Sample, kWindow> samples_{};
  std::size_t recorded_ = 0;
  Duration first_delay_ = 5ms;
  // The time to allow for a queue, while answers are very late. One prompt answer ends it.
  Duration caution_{};
  // Of the last calls, those that were very late although their last copy was answered promptly.
  std::bitset<kWindow> lost_often_;
};

}  // namespace tidelock::client
