#pragma once

#include <array>
#include <optional>

#include "nopaxos/state/context.h"
#include "nopaxos/views/trust_count.h"

namespace tidelock::nopaxos {

// What a replica's word is worth: nothing, if its place has passed to a later generation.
[[nodiscard]] Trust trust_in(const DoViewChange& promise, ReplicaIndex from,
                             const Generations& present);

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

  // `heard` is kept up to date with the last incarnation heard from each replica. `newcomers` are
  // the lost ones that were following in the view which this one renews.
  Candidacy(Context& context, const View& view, const Roster& heard, const Roster& newcomers);

  void record(ReplicaIndex from, const DoViewChange& promise);
  // It has promised, but may say so only once that is on its disk.
  void note_syncing(ReplicaIndex from) { syncing_at_[from] = context_.now(); }
  // Asks, and goes on asking as a sign of life. Returns the best log, once.
  [[nodiscard]] std::optional<Choice> advance(const DoViewChange& own_log);

  [[nodiscard]] StartViewChange question() const { return {view_, round_}; }
  // Once the best log is known.
  [[nodiscard]] const StartView& start() const { return *start_; }
  // Whether a majority has promised, but not without those whose disks hold them up.
  [[nodiscard]] bool waits_for_disks() const;
  [[nodiscard]] Instant began_at() const { return began_at_; }

 private:
  struct Promiser {
    DoViewChange promise;
    Round first_heard_in;
  };

  [[nodiscard]] bool confirmed(const Promiser& promiser) const;
  [[nodiscard]] TrustCount tally(const Generations& present, auto counts) const;
  [[nodiscard]] bool needs_new_round(const Generations& present, bool overdue) const;
  [[nodiscard]] Choice best_log(const DoViewChange& own_log) const;
  void decide(const DoViewChange& best, const DoViewChange& own_log);

  Context& context_;
  View view_;
  const Roster& heard_;
  Instant began_at_;
  Round round_{1};
  Roster roster_{};
  Roster newcomers_;
  Instant ask_at_;
  std::array<std::optional<Promiser>, kMaxReplicas> promisers_;
  std::array<Instant, kMaxReplicas> syncing_at_{};
  std::optional<StartView> start_;
};

}  // namespace tidelock::nopaxos
