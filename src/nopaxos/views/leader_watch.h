#pragma once

#include "nopaxos/state/context.h"

namespace tidelock::nopaxos {

// A follower's opinion of the leader, or candidate, of the view that it promised.
class LeaderWatch {
 public:
  explicit LeaderWatch(Context& context)
      : context_(&context), began_at_(context.now()), heard_at_(context.now()) {}

  void heard();
  void heard(const Sync& sync, Slot own_durable);
  void unreachable() { unreachable_ = true; }
  void resigned() { resigned_ = true; }

  // Whether a heartbeat is overdue. Sending to the leader then shows if its process is gone.
  [[nodiscard]] bool overdue() const;
  [[nodiscard]] bool suspects() const;
  // Whether it has been seen to lead, rather than only to ask for promises.
  [[nodiscard]] bool established() const { return established_; }
  [[nodiscard]] Duration watched_for() const { return context_->now() - began_at_; }
  // Whether it has said so itself, or its machine has, that it no longer leads.
  [[nodiscard]] bool known_to_be_gone() const { return resigned_ || unreachable_; }

 private:
  Context* context_;
  Instant began_at_;
  Instant heard_at_;
  bool established_ = false;
  bool unreachable_ = false;
  bool resigned_ = false;

  // A leader with a slow disk, or one that cannot hear, still sends heartbeats. It shows by taking
  // too long to sync a slot that we have synced.
  Slot pacer_;
  Instant pacer_set_at_;
  bool lagging_ = false;
};

}  // namespace tidelock::nopaxos
