#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"
#include "protocol/batch.h"

namespace tidelock::nopaxos {

// The clock that a sequencer puts in its batches. A lease may always last longer than its TTL, so
// this clock loses time whenever the service keeps holders from renewing:
//
// - It stands still while nothing is saved and answered. The stamps of an outage are saved in the
//   end, and their readings would count against every lease. It also begins that way, or each
//   session of an outage would take its share.
// - It skips a pause of this process. A sequencer that gets a moment of CPU now and then saves a
//   tick each time, but serves hardly any holder.
// - It runs slowly while the frontends do not serve due renewals. It does not stop then, so a dead
//   holder's lease passes on even in an overload that never ends.
class ServiceClock {
 public:
  // Several ticks, so that a late save does not stop the clock.
  static constexpr Duration kRunsAfterSave = 95ms;
  // For a key's grace, a longer wait for the disks is an outage.
  static constexpr Duration kSlowestSave = 2s;
  static constexpr std::uint32_t kStopped = ~0U;  // A slowdown that leaves nothing of a turn.

  ServiceClock(Duration least_pause, Instant now)
      : least_pause_(least_pause),
        since_(now),
        awake_since_(now),
        runs_until_(now),
        answers_until_(now - kSlowestSave) {}

  [[nodiscard]] Duration read(Instant now) const { return reading_ + served(now) / slowdown_; }
  [[nodiscard]] bool awaits_save(Instant now) const { return now > runs_until_; }
  void note_save(Instant now) {
    restart(now);
    runs_until_ = now + kRunsAfterSave;
    note_answer(now);
  }
  // Some slot is answered, though perhaps renewals are not.
  void note_answer(Instant now) {
    restart(now);
    answers_until_ = now + kRunsAfterSave;
  }
  // While it does, a wait for an answer is a wait for their disks, and keys can be used.
  void set_hears_replicas(bool hears, Instant now) {
    restart(now);
    patience_ = hears ? kSlowestSave - kRunsAfterSave : 0ns;
  }
  // Call it at every turn. 1 is full speed.
  void set_slowdown(std::uint32_t slowdown, Instant now) {
    restart(now);
    slowdown_ = slowdown;
  }
  [[nodiscard]] std::uint32_t slowdown() const { return slowdown_; }

  // For the next batch: the time in which keys could be used, and that neither this clock nor an
  // earlier batch has counted. Small amounts wait, since each makes work for the state machine.
  [[nodiscard]] std::chrono::milliseconds take_withheld(Instant now) {
    const Duration reading = read(now);
    const auto owed =
        floor<std::chrono::milliseconds>(answering_ + answering(now) - reading - taken_);
    if (owed < 10ms) return {};
    const auto taken = std::min(owed, most_withheld_beside(reading));
    taken_ += taken;
    return taken;
  }

 private:
  static constexpr Duration kLongestRest = 10ms;  // Between two turns, with default settings.

  // A pause begins only when the next turn is due. But a process that has hardly run since its last
  // pause was not resting.
  [[nodiscard]] Duration served(Instant now) const {
    const Duration rest =
        std::clamp((since_ - awake_since_ - least_pause_) / 16, 0ns, kLongestRest);
    const Instant end =
        now - since_ > least_pause_ ? since_ + floor<std::chrono::milliseconds>(rest) : now;
    return std::max(std::min({now, end, runs_until_}) - since_, 0ns);
  }
  [[nodiscard]] Duration answering(Instant now) const {
    return std::max(std::min(now, answers_until_ + patience_) - since_, 0ns);
  }
  void restart(Instant now) {
    reading_ += served(now) / slowdown_;
    answering_ += answering(now);
    if (now - since_ > least_pause_) awake_since_ = now;
    since_ = std::max(since_, now);
  }

  Duration least_pause_;
  Duration reading_{};    // At `since_`.
  Duration answering_{};  // Likewise: for how long slots have been answered.
  Duration taken_{};
  Duration patience_{};
  Instant since_;
  Instant awake_since_;
  Instant runs_until_;
  Instant answers_until_;
  std::uint32_t slowdown_ = 1;
};

}  // namespace tidelock::nopaxos
