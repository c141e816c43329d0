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
  // The part of a batch's stride to scrub, if any. That needs a meeting, so it comes seldom and in
  // larger pieces once there are side lanes.
  [[nodiscard]] static std::optional<Stride> due_in(const Stride& stride, bool is_spread);
  void advance(State& state, const Stride& due);  // The lanes must have done all of that batch.
  [[nodiscard]] std::optional<std::uint64_t> take() { return std::exchange(finished_, {}); }

 private:
  std::uint64_t sum_ = 0;
  bool saw_whole_period_ = false;  // Not so in the period in which a snapshot was restored.
  std::optional<std::uint64_t> finished_;
};

}  // namespace tidelock::leases
