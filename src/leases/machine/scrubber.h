#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "base/bytes.h"
#include "leases/machine/pacing.h"

namespace tidelock::leases {

struct State;

// Hashes the state a few rows at a time, and every write's result, into one fingerprint for each
// second of lease time. Lease time alone decides which rows are hashed at which slot. So replicas
// need no coordination, and snapshots carry nothing for it. See journal/running-fingerprints.md.
class Scrubber {
 public:
  void note_result(ByteView result);
  // After each batch that is_due(), once the lanes have done all of it.
  [[nodiscard]] static bool is_due(const Stride& stride) { return stride.beats(kScrubStep) > 0; }
  void advance(State& state, const Stride& stride);
  [[nodiscard]] std::optional<std::uint64_t> take() { return std::exchange(finished_, {}); }

 private:
  static constexpr Duration kScrubStep = 5ms;

  std::uint64_t sum_ = 0;
  bool saw_whole_period_ = false;  // Not so in the period in which a snapshot was restored.
  std::optional<std::uint64_t> finished_;
};

}  // namespace tidelock::leases
