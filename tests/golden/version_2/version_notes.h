// What a Transcript adds from cluster version 2 on: the log has a configuration and dates, and the
// replicas compare fingerprints. A replica stops if its fingerprint differs from the majority's.
#pragma once

#include <fmt/format.h>

#include <string>
#include <utility>

#include "leases/machine/lease_machine.h"
#include "storage/checksum.h"
#include "wire/codec.h"

namespace tidelock::leases {

// The product's own functions make configurations of its latest version, which will move on.
inline nopaxos::ClusterConfig at_version(nopaxos::ClusterVersion version,
                                         nopaxos::ClusterConfig config) {
  config.version = version;
  return config;
}

class VersionNotes {
 public:
  static constexpr WallTime kFirstDate{1'800'000'000s};

  // Hashes the whole state after every `slots` slots, and not only at checkpoints.
  void hash_state_every(std::uint64_t slots) { slots_between_hashes_ = slots; }

  // From cluster version 4 on, the next slots are stamped in doubt, or not.
  void set_doubt(bool in_doubt) { in_doubt_ = in_doubt; }

  void found(LeaseMachine& machine, const Limits& limits, nopaxos::ClusterVersion version) {
    machine.configure(at_version(version, founding_config(limits)));
    add(states_, machine.fingerprint());
  }

  void before_slot(LeaseMachine& machine, Duration clock) {
    machine.note_date(kFirstDate + std::chrono::floor<Millis>(clock));
#if GOLDEN_VERSION >= 4
    if (in_doubt_) machine.note_doubt();
#endif
    period_ = period_of(machine);
  }

  void after_slot(LeaseMachine& machine) {
    const std::optional running = machine.take_fingerprint();
    // A machine that was reloaded at a checkpoint has no fingerprint for that period.
    if (period_of(machine) != period_ && !std::exchange(period_has_checkpoint_, false) && running) {
      add(running_, *running);
      ++periods_;
    }
    if (slots_between_hashes_ != 0 && ++slots_ % slots_between_hashes_ == 0) {
      add(states_, machine.fingerprint());
    }
  }

  void checkpoint(LeaseMachine& machine, std::string& text) {
    add(states_, machine.fingerprint());
    period_has_checkpoint_ = true;
    text +=
        fmt::format("  states={:016x} running={:016x} periods={}\n", states_, running_, periods_);
  }

 private:
  static std::int64_t period_of(const LeaseMachine& machine) {
    return machine.census().lease_time / 1s;
  }
  static void add(std::uint64_t& digest, std::uint64_t fingerprint) {
    digest = storage::checksum(wire::encode(fingerprint), digest);
  }

  std::uint64_t slots_between_hashes_ = 0, slots_ = 0;
  std::int64_t period_ = 0;
  bool period_has_checkpoint_ = false;
  bool in_doubt_ = false;
  std::uint64_t states_ = 0, running_ = 0, periods_ = 0;
};

}  // namespace tidelock::leases
