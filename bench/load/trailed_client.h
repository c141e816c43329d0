#pragma once

#include "bench/load/trail.h"
#include "client/client.h"

namespace tidelock::bench {

// Keeps the trail of the operations that wait for their turn at a shared socket. If those cost a
// worker much more than others do, a backlog would keep itself going.
class TrailedClient final : public client::Client {
 public:
  using Client::Client;

  // The first step of each trail is the actor.
  void keep_present_trail() { waiting_.append(present_trail, waiting_.size() > 0 ? 1 : 0); }

 private:
  void prefetch(Prefetch step) const override {
    Client::prefetch(step);
    step == Prefetch::kIndex ? prefetch_object(waiting_) : waiting_.prefetch();
  }
  void take_turn(Instant now) override {
    present_trail = waiting_;
    waiting_.keep_first(1);
    Client::take_turn(now);
  }

  Trail waiting_;
};

}  // namespace tidelock::bench
