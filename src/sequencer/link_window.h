#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>

#include "nopaxos/agenda.h"
#include "nopaxos/settings.h"
#include "protocol/entry.h"

namespace tidelock::nopaxos {

// Congestion control for the sequencer's own link: how many stamps may be on their way. Further
// requests wait in the sequencer's queue, where urgent ones go first, and the frontends' credit
// shrinks with the rate of their answers.
//
// There is no limit until the replicas ask for many stamps again. Then probes follow the stamps,
// and the first echo from any replica shows that those have left the link. So random loss, slow
// disks and a slow minority close no window. See journal/filling-the-link.md.
class LinkWindow {
 public:
  LinkWindow(const Settings& settings, Slot opened_at, Instant now);

  void note_stamp() { ++stamped_; }
  void note_repair(Instant now);
  void note_commit(Slot committed, Duration took);
  // A probe that left at `sent_at` has come back.
  void note_echo(Instant sent_at);

  void advance(Instant now);
  // Whether to send a probe now, behind the stamps so far.
  [[nodiscard]] bool begin_probe(Agenda& agenda);

  [[nodiscard]] bool has_room() const { return lead(stamped_, passed_) < slots_; }
  [[nodiscard]] bool is_filling() const { return lead(stamped_, passed_) >= slots_ / 4; }

 private:
  struct Probe {
    Instant sent_at;
    Slot behind;
  };

  static constexpr std::uint64_t kUnlimited = UINT64_MAX;

  void pass(Slot slot);

  std::uint64_t least_;
  std::uint64_t slots_ = kUnlimited;
  Slot stamped_;
  Slot passed_;               // Up to here they have left the link, or were dropped.
  std::deque<Probe> probes_;  // Behind later stamps than that.
  Probe last_probe_;
  Duration shortest_commit_ = Duration::max();
  Instant dropped_at_ = Instant::min();

  Instant period_began_at_;
  Slot stamped_before_;    // This period.
  double repairs_ = 0;     // In it.
  double per_period_ = 0;  // Stamps, the most of late.
};

}  // namespace tidelock::nopaxos
