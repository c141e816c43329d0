#pragma once

#include <cstdint>
#include <vector>

#include "leases/machine/lease_machine.h"
#include "nopaxos/execution_stage.h"
#include "unit/lanes/mixed_fleet.h"

namespace tidelock::leases {

struct Setting {
  std::string name;
  Limits limits{};
  MixedFleet::Shape shape{};
  Duration step = 400us;  // The most that a slot moves the clock.
  bool has_doubt = false;

  friend std::ostream& operator<<(std::ostream& out, const Setting& it) { return out << it.name; }
};

// Roomy and busy, at each quota and limit, short of tokens, and in doubt.
[[nodiscard]] std::vector<Setting> all_settings();

// One job of an execution stage, and all that it gave.
struct RecordedJob {
  nopaxos::Job::Kind kind = nopaxos::Job::Kind::kApply;
  nopaxos::Entry entry{};
  Bytes reads{};
  Bytes outputs{};
  std::optional<std::uint64_t> fingerprint{};
};

[[nodiscard]] Bytes outputs_of(const nopaxos::Job& job);

// A MixedFleet's log, as a machine with no crew ran it: each request after the one before.
class Recording {
 public:
  Recording(const Setting& setting, std::uint64_t seed, std::size_t spread_from);

  LeaseMachine machine;
  std::vector<RecordedJob> jobs;
  std::vector<Result> results;

 private:
  void run(RecordedJob job, const std::vector<MixedFleet::Ask>& asks = {});

  MixedFleet fleet_;
  nopaxos::ExecutionStage stage_{machine};
};

}  // namespace tidelock::leases
