#pragma once

#include <array>
#include <optional>

#include "nopaxos/context.h"
#include "nopaxos/tally.h"

namespace tidelock::nopaxos {

// Collects the promises for one view, and picks the log that it starts from.
//
// A promise may be forgotten while it is on its way, if its sender loses its disk. So it counts
// only when the same process repeats it in a later round: then all that count stood at one moment,
// and whoever loses a disk after that moment learns of the view from one of the others.
class Candidacy {
 public:
  struct Choice {
    ReplicaIndex holder = 0;
    DoViewChange promise;
  };

  // `heard` is kept up to date with the last incarnation heard from each replica.
  Candidacy(Context& context, const View& view, const Roster& heard);

  void record(ReplicaIndex from, const DoViewChange& promise);
  // Asks, and goes on asking as a sign of life. Returns the best log, once.
  [[nodiscard]] std::optional<Choice> advance(const DoViewChange& own_log);

  [[nodiscard]] StartViewChange question() const { return {view_, round_}; }
  [[nodiscard]] const Roster& roster() const { return roster_; }
  [[nodiscard]] Instant began_at() const { return began_at_; }

 private:
  struct Promiser {
    DoViewChange promise;
    Round first_heard_in;
  };

  [[nodiscard]] bool confirmed(const Promiser& promiser) const;
  [[nodiscard]] Tally tally(auto counts) const;
  [[nodiscard]] bool needs_new_round(bool overdue) const;
  [[nodiscard]] Choice best_log(const DoViewChange& own_log) const;

  Context& context_;
  View view_;
  const Roster& heard_;
  Instant began_at_;
  Round round_{1};
  Roster roster_{};
  Instant ask_at_;
  std::array<std::optional<Promiser>, kMaxReplicas> promisers_;
  bool decided_ = false;
};

}  // namespace tidelock::nopaxos
