#pragma once

#include <cstddef>
#include <optional>

#include "base/time.h"
#include "wire/limits.h"

namespace tidelock::nopaxos {

// How many bytes of a bulk transfer may be on their way. Votes share the links, so the window fills
// a path and keeps its queue nearly empty. It shrinks on delay and on loss, but only on what it can
// have caused: whatever remains at the least window belongs to the path. See
// journal/one-fetcher.md.
class CongestionWindow {
 public:
  static constexpr double kLeast = 2 * wire::kMaxMessage;
  static constexpr double kFirst = 32 * wire::kMaxMessage;

  [[nodiscard]] double bytes() const { return draining_ ? kLeast : bytes_; }
  // With empty queues. Nothing until there is a sample.
  [[nodiscard]] std::optional<Duration> base_round_trip() const { return base_; }
  // The pace that spreads the window over a round trip, and leaves it room to grow.
  [[nodiscard]] double bytes_per_second() const;

  // It may keep a queue that is longer by this much.
  void allow_queue(Duration more) { more_queue_ = more; }

  // An answer has come to the ask of that time. For `silence` of its wait, nothing at all came.
  void note_answer(Instant asked_at, Duration silence, std::size_t bytes, Instant now);
  // A cut has already answered for what was asked before it.
  void note_loss(Instant asked_at) { round_.lost += asked_at >= cut_for_loss_at_ ? 1 : 0; }
  // The window has held back an ask. Otherwise it has not been tried, and does not grow.
  void note_full() { round_.was_full = true; }

 private:
  // The time in which one size of the window is tried: a round trip, and then some samples.
  struct Round {
    Instant began_at = Instant::min();
    Instant ends_at = kNever;
    Duration least = Duration::max();  // Of the round trips of what was asked for since it began.
    Duration least_without_silence = Duration::max();
    Duration sum{};
    int samples = 0;
    int answered = 0;
    int lost = 0;
    bool was_full = false;
  };

  [[nodiscard]] double growth() const;  // In a round.
  [[nodiscard]] Duration target() const;
  void learn_path();
  void resize(Instant now);
  void begin_round(Instant now);

  double bytes_ = kFirst;
  bool slow_start_ = true;
  bool draining_ = false;  // For one round in each period, so that the base can be seen.
  Round round_;
  int rounds_since_cut_ = 0;
  Instant cut_for_loss_at_ = Instant::min();
  std::optional<Duration> base_;
  Instant period_began_at_ = kNever;
  Duration period_ = 60ms;  // Short at first, so that the jitter is soon known.
  Duration period_least_ = Duration::max();
  bool starved_ = false;                     // It has had the least window all through this period.
  std::optional<Duration> last_idle_least_;  // If the last round had the least window.
  Duration jitter_{};
  Duration more_queue_{};
  int idle_rounds_ = 0;
  double loss_ = 0;  // As shares of the asks.
  double background_loss_ = 0;
};

}  // namespace tidelock::nopaxos
