#pragma once

#include <array>
#include <optional>
#include <vector>

#include "nopaxos/state/context.h"

namespace tidelock::nopaxos {

// Decides when a replica without a leader may stand for a new view: only once a quorum has none, so
// that one deaf or returning replica disturbs nobody, and after any that is better placed, so that
// candidates seldom collide. Only the living are waited for, and only briefly.
class Election {
 public:
  explicit Election(Context& context) : context_(context) {}

  void record(ReplicaIndex from, const Suspicion& suspicion);
  // Announces `own`, and returns a view number above every known promise if it is time to stand.
  [[nodiscard]] std::optional<ViewNumber> advance(const Suspicion& own);
  // This replica has a leader, or a candidate, again.
  void withdraw();
  // This replica has failed as leader or candidate, so for a while it lets the others go first.
  // Those who cannot hear each other cannot take turns, and the same two could win for ever.
  void stand_back() { failed_at_ = context_.now(); }

  [[nodiscard]] std::vector<ReplicaIndex> absent() const;

 private:
  struct Heard {
    Suspicion suspicion;
    Instant at;
  };

  [[nodiscard]] const Suspicion* recent(ReplicaIndex peer) const;
  [[nodiscard]] bool better_placed(ReplicaIndex peer, const Suspicion& own) const;

  Context& context_;
  std::array<Heard, kMaxReplicas> heard_{};
  Instant announce_at_;
  Instant failed_at_;
  std::optional<Instant> quorum_since_;
};

}  // namespace tidelock::nopaxos
