#pragma once

#include <deque>
#include <vector>

#include "nopaxos/network.h"
#include "nopaxos/packed_outputs.h"

namespace tidelock::nopaxos {

// What the leader's latest slots gave, kept in case the messages are lost.
class ResultsWindow {
 public:
  ResultsWindow(Network& network, std::size_t max_slots)
      : network_(network), max_slots_(max_slots) {}

  // Takes `outputs`, and leaves a used buffer in their place.
  void keep(Slot slot, PackedOutputs& outputs);
  void forget_through(Slot answered);
  // For a slot that it does not hold it sends zero parts, and the frontends forward its requests
  // again. The results of compact batches share datagrams, so the last of them wait for flush().
  void send(Slot slot, const View& view, const Session& session);
  void flush(const View& view, const Session& session);
  void clear() { slots_.clear(); }

 private:
  struct Kept {
    Slot slot;
    PackedOutputs outputs;
  };

  Network& network_;
  std::size_t max_slots_;
  std::deque<Kept> slots_;
  std::vector<PackedOutputs> spare_;
  Bytes unsent_;  // PlacedParts.
};

}  // namespace tidelock::nopaxos
