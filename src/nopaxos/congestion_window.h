#pragma once

#include <cstddef>
#include <optional>

#include "base/time.h"
#include "wire/limits.h"

namespace tidelock::nopaxos {

// How many bytes of a bulk transfer may be on their way. Votes share the links, so the window fills
// a path and keeps its queue nearly empty. It shrinks on delay and on loss, but only on what it can
// have caused: whatever remains at the least window belongs to the path. See journal/one-fetcher.md.
class CongestionWindow {
 public:
  static constexpr double kLeast = 4 * wire::kMaxMessage;
  static constexpr double kFirst = 32 * wire::kMaxMessage;

  [[nodiscard]] double bytes() const { return draining_ ? kLeast : bytes_; }
  // With empty queues. Nothing until there is a sample.
  [[nodiscard]] std::optional<Duration> base_round_trip() const;

  // An answer has come, to an item that was asked for only once.
  void note_answer(Instant asked_at, std::size_t bytes, Instant now);
  void note_loss() { ++round_.lost; }
  // The window has held back an ask. Otherwise it has not been tried, and does not grow.
  void note_full() { round_.was_full = true; }

 private:
  // The time in which one size of the window is tried: a round trip, and then some samples.
  struct Round {
    Instant began_at = Instant::min();
    Instant ends_at = kNever;
    Duration least = Duration::max();  // Of the round trips of what was asked for since it began.
    Duration sum{};
    int samples = 0;
    int answered = 0;
    int lost = 0;
    bool was_full = false;
  };

  [[nodiscard]] Duration target() const;
  void learn_path();
  void resize();
  void begin_round(Instant now);

  double bytes_ = kFirst;
  bool slow_start_ = true;
  bool draining_ = false;  // For one round in each period, so that the base can be seen.
  Round round_;
  Instant period_began_at_ = kNever;
  Duration period_least_ = Duration::max();
  Duration earlier_period_least_ = Duration::max();
  std::optional<Duration> last_idle_least_;  // If the last round had the least window.
  Duration jitter_{};
  double loss_ = 0;  // As shares of the asks.
  double background_loss_ = 0;
};

}  // namespace tidelock::nopaxos
