#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/time.h"

namespace tidelock::frontend {

// How much ordinary work a frontend may have in flight: what it has lately had answered in one hold
// time. So in an overload the log holds that time's work, and the rest waits at the frontends,
// where hosts take turns. The sequencer sets the hold time (sequencer/hold_time.h). It is well
// above a call's journey, so the credit grows quickly while the group keeps up.
class Credit {
 public:
  // The frontend's least window says how fast it is meant to be.
  explicit Credit(std::uint32_t window) : idle_rate_(window * 1s / kIdleWindowLasts) {}

  void set_hold(Duration hold) {  // With zero, there is no limit.
    hold_ = hold > 0ns ? std::optional(std::min(hold, kLongestHold)) : std::nullopt;
    update();
  }
  void note_answered(std::uint32_t cost) { answered_ += cost; }

  // The rate is the best of late, so that a stall does not narrow the window for its own backlog.
  void advance(Instant now) {
    period_began_at_ = std::min(period_began_at_, now);
    const Duration period = now - period_began_at_;
    if (period < 2 * hold_.value_or(kLongestHold)) return;
    period_began_at_ = now;
    rate_ = std::max(std::exchange(answered_, 0) * kMicros / (period / 1us + 1), rate_ * 15 / 16);
    update();
  }

  [[nodiscard]] std::uint64_t units() const { return units_; }
  [[nodiscard]] std::optional<Duration> hold() const { return hold_; }

 private:
  static constexpr Duration kLongestHold = 1s;
  static constexpr Duration kIdleWindowLasts = 160ms;
  static constexpr std::uint64_t kMicros = 1'000'000;
  static constexpr std::uint64_t kLeast = 16;  // More than the frontend's own requests cost.
  static constexpr std::uint64_t kUnlimited = UINT64_MAX;

  // Every frontend gets the same amount more than it has used, so in an overload their rates even
  // out. With a quarter of it, a busy machine throttled them: see journal/one-credit-window.md.
  void update() {
    const std::uint64_t rate = rate_ + idle_rate_;
    units_ = hold_ ? std::max(rate * (*hold_ / 1us) / kMicros, kLeast) : kUnlimited;
  }

  std::uint64_t idle_rate_;  // These two are in units of cost a second.
  std::uint64_t rate_ = 0;
  std::optional<Duration> hold_;
  std::uint64_t units_ = kUnlimited;
  std::uint64_t answered_ = 0;  // In this period.
  Instant period_began_at_ = kNever;
};

}  // namespace tidelock::frontend
