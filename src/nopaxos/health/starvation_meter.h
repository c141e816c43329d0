#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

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
    least_offset_ = std::min(least_offset_, offset);
    const Duration prompt = std::min(least_offset_, earlier_least_offset_);
    const Duration waited = std::min(offset - prompt, now - message_at_);
    if (waited > kNetworkJitter) waited_ += waited;
    message_at_ = now;
  }
  // Each session has a clock of its own.
  void begin_session() { least_offset_ = earlier_least_offset_ = Duration::max(); }

  // `read_cpu_time` is called only once in each `period`, since it costs a system call.
  void advance(Instant now, Duration period, const auto& read_cpu_time) {
    const Duration elapsed = now - period_began_;
    if (elapsed < period) return;
    const Duration cpu_time = read_cpu_time();
    const Duration starved = std::clamp(waited_ - (cpu_time - cpu_time_), Duration{}, elapsed);
    latest_ = std::chrono::duration<double>(starved) / elapsed;
    average_ += (latest_ - average_) / kPeriodsAveraged;
    period_began_ = now;
    cpu_time_ = cpu_time;
    waited_ = {};
    earlier_least_offset_ = std::exchange(least_offset_, Duration::max());
  }

  [[nodiscard]] std::uint8_t percent() const { return static_cast<std::uint8_t>(100 * average_); }
  // In the latest period alone.
  [[nodiscard]] std::uint8_t percent_now() const { return static_cast<std::uint8_t>(100 * latest_); }

 private:
  static constexpr Duration kNetworkJitter = 1ms;
  // So one pause, however long, gives at most 12%.
  static constexpr int kPeriodsAveraged = 8;

  // The least offsets between the two clocks, in this period and the one before, come from messages
  // that did not wait. Older offsets are forgotten, since clocks and routes change.
  Duration least_offset_ = Duration::max();
  Duration earlier_least_offset_ = Duration::max();
  Instant message_at_;
  Instant period_began_;
  Duration cpu_time_{};  // When the period began.
  Duration waited_{};    // In this period.
  double average_ = 0;
  double latest_ = 0;
};

}  // namespace tidelock::nopaxos
