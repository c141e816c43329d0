#pragma once

#include "nopaxos/execution.h"
#include "nopaxos/state_machine.h"

namespace tidelock::nopaxos {

// What the state machine talks to while it executes one slot. It keeps `execution` up to date.
class SlotSink final : public OutputSink {
 public:
  // `results` is null if no client waits for this slot.
  SlotSink(Execution& execution, OutputSink* results) : execution_(execution), results_(results) {}

  void emit(const Output& output) override {
    if (results_ != nullptr) results_->emit(output);
  }
  [[nodiscard]] bool listens() const override { return results_ != nullptr; }

  void begin_request(const Request& request) override { execution_.request = &request; }
  void end_requests() override { execution_.request = nullptr; }

 private:
  Execution& execution_;
  OutputSink* results_;
};

}  // namespace tidelock::nopaxos
