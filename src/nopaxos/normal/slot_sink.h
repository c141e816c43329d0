#pragma once

#include <algorithm>
#include <span>

#include "nopaxos/skipped_request.h"
#include "nopaxos/state_machine.h"

namespace tidelock::nopaxos {

// What the state machine talks to while it executes one slot. It keeps `execution` up to date, and
// holds back the requests that an operator has ordered skipped.
class SlotSink final : public OutputSink {
 public:
  // `results` is null if no client waits for this slot.
  SlotSink(Execution& execution, std::span<const SkippedRequest> skipped, OutputSink* results)
      : execution_(execution), skipped_(skipped), results_(results) {}

  void emit(const Output& output) override {
    if (results_ != nullptr) results_->emit(output);
  }
  [[nodiscard]] bool listens() const override { return results_ != nullptr; }

  [[nodiscard]] bool begin_request(const Request& request) override {
    execution_.request = &request;
    if (skipped_.empty()) return true;
    return std::ranges::none_of(skipped_, [&, hash = hash_of(request)](SkippedRequest skip) {
      return skip.request == hash && skip.from <= execution_.slot;
    });
  }
  void end_requests() override { execution_.request = nullptr; }

 private:
  Execution& execution_;
  std::span<const SkippedRequest> skipped_;
  OutputSink* results_;
};

}  // namespace tidelock::nopaxos
