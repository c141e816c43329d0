#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.h"
#include "protocol/batch.h"

namespace tidelock::nopaxos {

// How holders fare, as Doubt sees it.
enum class Service : std::uint8_t {
  kNormal,
  kStrained,    // Some may be unheard, perhaps for good.
  kRecovering,  // Some may be unheard, from an outage that is ending.
  kDown,        // Nobody is heard.
};

// The clock that a sequencer puts in its batches. It runs at full speed while anybody is served:
//
// - It stands still while nothing is committed and answered. The stamps of an outage are committed
// in the
//   end, and their readings would count against every lease. It also begins that way, or each
//   session of an outage would take its share. Only slow disks are no outage, for 2 s.
// - It skips a pause of this process. A sequencer that gets a moment of CPU now and then commits a
//   tick each time, but serves hardly any holder.
// - Time is in doubt while the service is, and once the renewals' last commit is too long ago.
//
// Before cluster version 4 a batch cannot say that it is in doubt. The clock then leaves that time
// out instead, but for enough that a dead holder's lease passes on in a strain that never ends.
class ServiceClock {
 public:
  // Several ticks, so that a late commit raises no doubt.
  static constexpr Duration kRunsAfterCommit = 95ms;
  // A longer wait for the disks is an outage.
  static constexpr Duration kSlowestCommit = 2s;
  static constexpr int kSlowdownBeforeVersion4 = 32;

  ServiceClock(Duration least_pause, Instant now)
      : least_pause_(least_pause),
        since_(now),
        awake_since_(now),
        runs_until_(now),
        answers_until_(now - kSlowestCommit) {}

  [[nodiscard]] Duration read(Instant now) const { return reading_ + counted(now); }
  [[nodiscard]] bool awaits_commit(Instant now) const { return now > runs_until_; }
  void note_commit(Instant now) {
    restart(now);
    runs_until_ = now + kRunsAfterCommit;
    note_answer(now);
  }
  // A quorum has voted for a new slot. Its answer may come much later, when an outage has begun.
  void note_votes(Instant now) {
    restart(now);
    votes_until_ = now + kRunsAfterCommit;
  }
  // Some slot is answered, though perhaps renewals are not.
  void note_answer(Instant now) {
    restart(now);
    answers_until_ = now + kRunsAfterCommit;
  }
  // While it does, keys may be usable, so their graces run. That takes nothing from a lease.
  void set_hears_replicas(bool hears, Instant now) {
    restart(now);
    hears_replicas_ = hears;
  }
  void set_awaits_disks(bool awaits, Instant now) {
    restart(now);
    awaits_disks_ = awaits;
  }
  // Call it at every turn.
  void set_service(Service service, Instant now) {
    restart(now);
    service_ = service;
  }
  [[nodiscard]] Service service() const { return service_; }
  // From now on, batches can say that they are in doubt.
  void begin_to_mark_doubt(Instant now) {
    restart(now);
    marks_doubt_ = true;
  }

  // For the next batch: whether there has been doubt since the last one. Even a batch with no time
  // of its own must say so, since it takes over the time of those before it that are lost.
  [[nodiscard]] bool take_doubt(Instant now) {
    restart(now);
    return std::exchange(has_doubt_, false);
  }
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
  [[nodiscard]] Duration counted(Instant now) const {
    if (service_ >= (marks_doubt_ ? Service::kDown : Service::kRecovering)) return 0ns;
    const Duration rest =
        std::clamp((since_ - awake_since_ - least_pause_) / 16, 0ns, kLongestRest);
    const Instant end =
        now - since_ > least_pause_ ? since_ + floor<std::chrono::milliseconds>(rest) : now;
    const Instant until = marks_doubt_
                              ? std::min(answers_until_, votes_until_) + timeout(awaits_disks_)
                              : runs_until_;
    const bool is_slow = service_ == Service::kStrained && !marks_doubt_;
    return std::max(std::min({now, end, until}) - since_, 0ns) /
           (is_slow ? kSlowdownBeforeVersion4 : 1);
  }
  [[nodiscard]] Duration answering(Instant now) const {
    const Instant until = answers_until_ + timeout(hears_replicas_ || awaits_disks_);
    return std::max(std::min(now, until) - since_, 0ns);
  }
  [[nodiscard]] static Duration timeout(bool has_cause) {
    return has_cause ? kSlowestCommit - kRunsAfterCommit : 0ns;
  }
  void restart(Instant now) {
    reading_ += counted(now);
    has_doubt_ |= marks_doubt_ && (service_ != Service::kNormal || awaits_commit(now));
    answering_ += answering(now);
    if (now - since_ > least_pause_) awake_since_ = now;
    since_ = std::max(since_, now);
  }

  Duration least_pause_;
  Duration reading_{};    // At `since_`.
  Duration answering_{};  // Likewise: for how long slots have been answered.
  Duration taken_{};
  Instant since_;
  Instant awake_since_;
  Instant runs_until_;
  Instant answers_until_;
  Instant votes_until_ = kNever;  // No slot is answered before the first.
  Service service_ = Service::kNormal;
  bool hears_replicas_ = false;
  bool awaits_disks_ = false;
  bool marks_doubt_ = false;
  bool has_doubt_ = false;  // Since the last batch.
};

}  // namespace tidelock::nopaxos
