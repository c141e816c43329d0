#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace tidelock::nopaxos {

// Measures the share of time in which this process was kept from running: by other processes, a
// cgroup's quota or a hypervisor. That is how late its turns begin, less the CPU time that it used,
// so overload does not count as starvation.
//
// A replica that sleeps cannot see a pause, and followers sleep longer than the leader. So after
// any sign of a pause the meter asks for a turn every 2 ms, and the replicas' figures can be
// compared.
class StarvationMeter {
 public:
  explicit StarvationMeter(Duration period) : period_(period) {}

  // A message that took longer than the one before it may have waited in the socket.
  void note_message(Duration sequencer_clock, Instant now) {
    const Duration offset = now.time_since_epoch() - sequencer_clock;
    if (offset - std::exchange(offset_, offset) > kJitter) sample_until_ = now + period_;
  }

  // `read_cpu_time` is called only once in each period, since it costs a system call.
  void begin_turn(Instant now, const auto& read_cpu_time) {
    if (now - kJitter > turn_due_at_) {
      late_ += now - turn_due_at_;
      sample_until_ = now + period_;
    }
    const Duration elapsed = now - period_began_;
    if (elapsed < period_) return;
    const Duration cpu_time = read_cpu_time();
    const Duration starved = std::clamp(late_ - (cpu_time - cpu_time_), Duration{}, elapsed);
    latest_ = std::chrono::duration<double>(starved) / elapsed;
    average_ += (latest_ - average_) / kPeriodsAveraged;
    period_began_ = now;
    cpu_time_ = cpu_time;
    late_ = {};
  }

  // Returns when the next turn is due, which is no later than the replica has `wanted`.
  [[nodiscard]] Instant end_turn(Instant now, Instant wanted) {
    turn_due_at_ = now < sample_until_ ? std::min(wanted, now + kSampleInterval) : wanted;
    return turn_due_at_;
  }

  [[nodiscard]] std::uint8_t percent() const { return to_percent(average_); }
  // In the latest period alone.
  [[nodiscard]] std::uint8_t percent_now() const { return to_percent(latest_); }

 private:
  static constexpr Duration kJitter = 1ms;  // Of the network, and of a timer.
  static constexpr Duration kSampleInterval = 2ms;
  // So one pause, however long, gives at most 12%.
  static constexpr int kPeriodsAveraged = 8;

  static std::uint8_t to_percent(double share) { return static_cast<std::uint8_t>(100 * share); }

  Duration period_;
  Duration offset_{};  // Between the two clocks, at the last message.
  Instant sample_until_;
  Instant turn_due_at_ = kNever;
  Instant period_began_;
  Duration cpu_time_{};  // When the period began.
  Duration late_{};      // In this period.
  double average_ = 0;
  double latest_ = 0;
};

}  // namespace tidelock::nopaxos
