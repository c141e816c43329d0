#pragma once

#include <deque>

#include "nopaxos/relay.h"
#include "nopaxos/request_queue.h"

namespace tidelock::nopaxos {

// A sequencer at work in its one session.
class Stamper {
 public:
  Stamper(const Settings& settings, const Session& session, Network& network, Courier& courier,
          Instant now);

  [[nodiscard]] bool submit(const Request& request);  // False if the queue is full.
  void answer(Node to, const GapRequest& request);
  void advance(Agenda& agenda, Events& events);

  [[nodiscard]] Relay& relay() { return relay_; }
  [[nodiscard]] const Relay& relay() const { return relay_; }
  [[nodiscard]] std::size_t queued() const { return queue_.count(); }

 private:
  [[nodiscard]] bool may_stamp(Instant now) const;
  [[nodiscard]] Duration heartbeat_interval() const;
  void stamp(Instant now, Events& events);

  const Settings& settings_;
  SessionNumber session_;
  Network& network_;
  Instant began_at_;
  RequestQueue queue_;
  Relay relay_;
  std::deque<Bytes> recent_;  // The batches up to the last one stamped.
  Instant stamped_at_;
  Instant spoke_at_;
  Slot covered_;  // By a copy or by parity.
  Instant tick_at_ = kNever;
  unsigned heartbeats_since_stamp_ = 0;
};

}  // namespace tidelock::nopaxos
