#pragma once

#include <array>
#include <optional>
#include <vector>

#include "nopaxos/state/context.h"

namespace tidelock::nopaxos {

// A replica may stand for election only once a quorum says that it has no working leader. So one
// replica that is cut off, or that has just returned, cannot depose a leader that works.
class PreVote {
 public:
  explicit PreVote(Context& context) : context_(context) {}

  void record(ReplicaIndex from, const Suspicion& suspicion);
  // Announces `own`. Once a quorum has agreed for `delay`, returns a view number that is above
  // every known promise. In a cold start the delay begins when one has replayed its log.
  [[nodiscard]] std::optional<ViewNumber> advance(const Suspicion& own, Duration delay);
  // This replica has a leader, or a candidate, again.
  void withdraw();

  [[nodiscard]] std::vector<ReplicaIndex> absent() const;
  [[nodiscard]] Slot committed_by_two() const;  // The second sync point of peers that could lead.

 private:
  struct Heard {
    Suspicion suspicion;
    Instant at;
  };

  [[nodiscard]] const Suspicion* recent(ReplicaIndex peer) const;

  Context& context_;
  std::array<Heard, kMaxReplicas> heard_{};
  Instant announce_at_;
  std::optional<Instant> stand_at_;  // Set while a quorum agrees.
};

}  // namespace tidelock::nopaxos
