#pragma once

#include <optional>
#include <vector>

#include "leases/machine/lease_machine.h"
#include "leases/operations/operations.h"
#include "leases/operations/versions.h"
#include "protocol/entry.h"
#include "sim/plan.h"

namespace tidelock::sim {

// One lease machine that runs the committed log from its start, with no snapshot and no undo.
class Reference : private nopaxos::OutputSink {
 public:
  struct Execution {
    nopaxos::ConnectionId connection;
    nopaxos::CallId call;
    leases::Request request;
    Bytes result;

    // The request, if it is a write and `decoded` is the result that all its copies get.
    [[nodiscard]] const leases::Write* settled_write(const leases::Result& decoded) const {
      const auto* failed = std::get_if<leases::Failed>(&decoded);
      if (failed && failed->reason >= leases::Failed::Reason::kTooManyInFlight &&
          failed->reason != leases::Failed::Reason::kConditionFailed)
        return nullptr;
      if (failed && is_unsupported(*failed)) return nullptr;  // It may run after the upgrade.
      return std::get_if<leases::Write>(&request);
    }
  };
  struct Step {
    std::vector<Execution> executions;
    Duration lease_time{};
    Duration horizon{};
    std::optional<std::uint64_t> fingerprint;  // Of a large state, only now and then.
  };

  explicit Reference(const Plan& plan, bool fingerprints = true);

  const Step& execute(const nopaxos::Entry& entry);
  // What a read gives after the last slot.
  [[nodiscard]] Bytes read(const nopaxos::Request& request);
  [[nodiscard]] leases::Result read_records(const leases::RecordRead& read) const;
  [[nodiscard]] nopaxos::Slot end() const { return {steps_.size() - 1}; }
  [[nodiscard]] const Step& at(nopaxos::Slot slot) const { return steps_.at(slot.value); }

 private:
  void execute_batch(ByteView batch);
  void emit(const nopaxos::Output& output) override;
  void finish_step();

  leases::LeaseMachine machine_;
  bool fingerprints_;
  std::vector<Step> steps_;  // By slot.
};

}  // namespace tidelock::sim
