#pragma once

#include <deque>

#include "nopaxos/sequencer/admission.h"
#include "nopaxos/sequencer/backpressure.h"
#include "nopaxos/sequencer/relay.h"
#include "nopaxos/sequencer/service_clock.h"

namespace tidelock::nopaxos {

// A sequencer at work in its one session.
class Stamper {
 public:
  Stamper(const Settings& settings, const Session& session, Network& network, Courier& courier,
          Instant now);

  [[nodiscard]] bool submit(const Request& request, UrgencyTest is_urgent);  // False if full.
  void receive(ReplicaIndex from, const Votes& votes, Instant now);
  void receive(const Results& results, Instant now);
  void answer(Node to, const GapRequest& request);
  void advance(Agenda& agenda, Events& events);

  [[nodiscard]] const Relay& relay() const { return relay_; }
  [[nodiscard]] Duration linger() const;
  [[nodiscard]] std::size_t queued() const { return queue_.count(); }

 private:
  struct Recent {
    Bytes batch;
    std::size_t requests = 0;  // Zero once they wait for another stamp.
    unsigned earlier_stamps = 0;
  };

  [[nodiscard]] Recent* find_recent(Slot slot);
  [[nodiscard]] bool has_requests() const { return !queue_.empty() || !fruitless_.empty(); }
  [[nodiscard]] Recent take_batch(Instant now, Events& events);
  [[nodiscard]] bool may_stamp(Instant now) const;
  [[nodiscard]] Duration heartbeat_interval() const;
  void stamp(Instant now, Events& events);

  const Settings& settings_;
  SessionNumber session_;
  Network& network_;
  Instant began_at_;
  ServiceClock clock_;
  Admission queue_;
  Relay relay_;
  Backpressure backpressure_{settings_};
  std::deque<Recent> recent_;     // The batches up to the last one stamped.
  std::deque<Recent> fruitless_;  // They go first, so there are never more than may be unanswered.
  Instant stamped_at_;
  Instant spoke_at_;
  bool held_up_ = false;  // At the end of the last turn, it could not have stamped.
  unsigned heartbeats_since_stamp_ = 0;
};

}  // namespace tidelock::nopaxos
