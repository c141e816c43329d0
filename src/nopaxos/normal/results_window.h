#pragma once

#include <deque>
#include <vector>

#include "nopaxos/state/context.h"
#include "nopaxos/state_machine.h"

namespace tidelock::nopaxos {

// What the leader's latest slots gave, packed into messages and kept in case they are lost.
class ResultsWindow : public OutputSink {
 public:
  explicit ResultsWindow(Context& context) : context_(context) {}

  void begin(Slot slot);
  void emit(const Output& output) override;
  // For a slot that it does not hold it sends zero parts, and the frontends forward its requests
  // again.
  void send(Slot slot, const View& view, const Session& session) const;
  void clear() { slots_.clear(); }

 private:
  struct Kept {
    Slot slot;
    std::vector<Bytes> parts;
  };

  Context& context_;
  std::deque<Kept> slots_;
};

}  // namespace tidelock::nopaxos
