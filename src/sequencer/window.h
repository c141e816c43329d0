#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "nopaxos/settings.h"
#include "protocol/frontend_messages.h"

namespace tidelock::nopaxos {

// How many slots may be unanswered. An urgent request waits behind them all, so the bound is a
// time: the window holds what the group has lately answered in kQueue, plus twice its shortest
// commit. It is a whole multiple of the least window, and the frontends multiply their own windows
// by the same factor. See journal/windows-follow-the-rate.md.
class Window {
 public:
  Window(const Settings& settings, Instant now)
      : least_(settings.least_window()),
        most_(std::min(settings.max_unanswered_slots, settings.repair_window_slots)),
        period_began_at_(now) {}

  void note_commit(Duration took) {
    shortest_commit_ = std::min(shortest_commit_, took);
    new_commit_ = std::max(new_commit_, took);
  }
  void note_answered(std::size_t batch_bytes) { answered_bytes_ += batch_bytes; }

  void advance(Instant now) {
    if (const Duration took = std::exchange(new_commit_, 0ns); took > 0ns) {
      pause_ = std::max(pause_, std::min(took, now - std::exchange(committed_at_, now)));
    }
    // The shortest of the whole session, since the window's own queue is in every later commit. But
    // a queue drains steadily, where slow syncs make pauses. One pause is only a stall, and kQueue
    // has room for two short ones.
    const Duration pause = std::min({pause_, pause_before_, kLongestSync});
    const Duration sync = 2 * pause >= kQueue ? pause : 0ns;
    const Duration held =
        kQueue + 2 * std::max(shortest_commit_ == kNoCommit ? 0ns : shortest_commit_, sync);
    const Duration period = now - period_began_at_;
    // A longer period than that, or the answers after a stall would widen the window without end.
    if (period < held * 5 / 2) return;
    period_began_at_ = now;
    pause_before_ = std::exchange(pause_, 0ns);
    const std::uint64_t slots = std::exchange(answered_bytes_, 0) / kMaxBatch * held / period;
    // The better of two periods, so that one stall does not narrow the window for the backlog.
    const std::uint64_t wanted = std::max(slots, std::exchange(slots_before_, slots));
    const std::uint64_t factor = std::min<std::uint64_t>(wanted, most_) / least_;
    factor_ = std::clamp<std::uint64_t>(factor, 1, kMaxWindowFactor);
  }

  [[nodiscard]] std::uint32_t factor() const { return factor_; }
  [[nodiscard]] std::size_t slots() const { return least_ * factor_; }

 private:
  static constexpr Duration kQueue = 40ms;
  static constexpr Duration kLongestSync = 40ms;  // An urgent call is late after 150 ms.
  static constexpr Duration kNoCommit = Duration::max();

  std::size_t least_;
  std::size_t most_;  // An older stamp could not be sent again.
  Duration shortest_commit_ = kNoCommit;
  Instant period_began_at_;
  Instant committed_at_ = period_began_at_;
  Duration new_commit_{};  // Its time, until advance() has seen it.
  Duration pause_{};       // The longest wait for a commit, in this period and in the one before.
  Duration pause_before_{};
  std::uint64_t answered_bytes_ = 0;  // In this period.
  std::uint64_t slots_before_ = 0;    // That the period before asked for.
  std::uint32_t factor_ = 1;
};

}  // namespace tidelock::nopaxos
