#pragma once

#include <deque>
#include <optional>

#include "mix.h"
#include "slot.h"
#include "support/shuffled_crew.h"

namespace tidelock::leases::fuzzer {

// A second replica. It runs the log later, with its lanes in a shuffled order, and often goes back
// to a snapshot. It must give the answers and the fingerprints of the first.
class Twin {
 public:
  Twin(std::uint64_t seed, const Mix& mix, const std::deque<Slot>& log)
      : dice_(seed),
        mix_(mix),
        log_(log),
        crew_(seed),
        machine_(mix.limits, {mix.spread_from, &crew_, 0}) {}

  void catch_up(std::uint64_t fingerprint);  // That of the first replica, after the whole log.

 private:
  struct Run {
    std::size_t index = 0;
    Sink sink;
    std::optional<std::uint64_t> scrubbed{};
  };

  void work_on_snapshot();
  void restore_as_backup() const;
  void settle();

  Dice dice_;
  const Mix& mix_;
  const std::deque<Slot>& log_;
  std::size_t next_ = 0;
  std::deque<Run> unchecked_;
  std::optional<std::size_t> snapshot_before_;
  Bytes snapshot_;
  support::ShuffledCrew crew_;
  LeaseMachine machine_;
};

}  // namespace tidelock::leases::fuzzer
