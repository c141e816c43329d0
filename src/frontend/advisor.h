#pragma once

#include <algorithm>
#include <array>
#include <chrono>

#include "nopaxos/flow_settings.h"
#include "protocol/client_messages.h"

namespace tidelock::frontend {

// Estimates how long calls are taking, which tells clients when to retry. One client sees eight
// latencies a second, and a frontend sees tens of thousands, so the frontend notices a change
// within milliseconds. The estimate sizes no window, so it cannot feed back into the latency.
class Advisor {
 public:
  explicit Advisor(const nopaxos::FlowSettings& settings) : settings_(settings) {}

  void record(Duration latency) {
    reads_in_a_row_ = 0;
    add(latency);
  }
  // Reads wait for no disk. Beside writes they would lower the estimate, and cause needless copies.
  void record_read(Duration latency) {
    if (++reads_in_a_row_ > kReadsThatCount) add(latency);
  }
  // With its wait in the backlog.
  void record_write(Duration latency, Instant now) {
    if (now >= span_ends_at_) {
      shortest_writes_ = {latency, shortest_writes_[0]};
      span_ends_at_ = now + kSpan;
    }
    shortest_writes_[0] = std::min(shortest_writes_[0], latency);
    recent_write_ += (latency - recent_write_) / kRecentWrites;
  }

  // Whether writes take much longer than they can. No call has been answered for `silence`.
  [[nodiscard]] bool is_queueing(Duration silence) const {
    return std::max(recent_write_, silence) > 2 * std::ranges::min(shortest_writes_) + kSlack;
  }
  // About 19 calls in 20 take no longer. As in TCP, it is the mean plus some mean deviations.
  [[nodiscard]] Duration usual_latency() const {
    return std::max(mean_ + 3 * deviation_, settings_.shortest_advice);
  }
  [[nodiscard]] Duration mean_latency() const { return mean_; }

 private:
  static constexpr std::uint64_t kReadsThatCount = 20;  // In a row: then writes are rare enough.
  static constexpr int kRecentWrites = 16;
  static constexpr Duration kSpan = 30s;
  static constexpr Duration kSlack = 4ms;

  // A single stalled call moves the estimate little, and a standing queue moves it quickly.
  // An estimate beyond the longest advice would only take longer to forget.
  void add(Duration latency) {
    const Duration error =
        std::min<Duration>({latency, 2 * usual_latency(), nopaxos::kMaxWait}) - mean_;
    mean_ += error / settings_.advice_samples;
    deviation_ += (std::chrono::abs(error) - deviation_) / settings_.advice_samples;
  }

  const nopaxos::FlowSettings& settings_;
  Duration mean_ = 10 * settings_.shortest_advice;
  Duration deviation_{};
  std::uint64_t reads_in_a_row_ = kReadsThatCount;
  Duration recent_write_{};
  std::array<Duration, 2> shortest_writes_{1s, 1s};  // Of this span, and of the one before.
  Instant span_ends_at_ = Instant::min();
};

}  // namespace tidelock::frontend
