#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace tidelock::nopaxos {

// Measures the share of time in which this process had work and was kept from running: by other
// processes, a cgroup's quota or a hypervisor. All replicas get the same stamps, so their figures
// can be compared, although the leader has more to do than the followers.
//
// The sequencer's clock in each message shows how long that message waited in the socket. The
// process's own CPU time is subtracted from those waits, so overload does not count as starvation.
class StarvationMeter {
 public:
  void note_message(Duration sequencer_clock, Instant now) {
    const Duration offset = now.time_since_epoch() - sequencer_clock;
    const Duration since_last = now - message_at_;
    // A message that did not wait has the least offset. It may creep, since clocks drift apart.
    least_offset_ = std::min(offset, least_offset_.value_or(offset) + since_last / kDriftDivisor);
    const Duration waited = std::min(offset - *least_offset_, since_last);
    if (waited > kNetworkJitter) waited_ += waited;
    message_at_ = now;
  }
  // Each session has a clock of its own.
  void begin_session() { least_offset_.reset(); }

  // `read_cpu_time` is called only once in each `period`, since it costs a system call.
  void advance(Instant now, Duration period, const auto& read_cpu_time) {
    const Duration elapsed = now - period_began_;
    if (elapsed < period) return;
    const Duration cpu_time = read_cpu_time();
    const Duration starved = std::clamp(waited_ - (cpu_time - cpu_time_), Duration{}, elapsed);
    share_ += (std::chrono::duration<double>(starved) / elapsed - share_) / kPeriodsAveraged;
    period_began_ = now;
    cpu_time_ = cpu_time;
    waited_ = {};
  }

  [[nodiscard]] std::uint8_t percent() const { return static_cast<std::uint8_t>(100 * share_); }

 private:
  static constexpr int kDriftDivisor = 100;
  static constexpr Duration kNetworkJitter = 1ms;
  // So one pause, however long, gives at most 12%.
  static constexpr int kPeriodsAveraged = 8;

  std::optional<Duration> least_offset_;
  Instant message_at_;
  Instant period_began_;
  Duration cpu_time_{};  // When the period began.
  Duration waited_{};    // In this period.
  double share_ = 0;
};

}  // namespace tidelock::nopaxos
