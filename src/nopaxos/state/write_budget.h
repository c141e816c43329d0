#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace tidelock::nopaxos {

// How many bytes of log the disk writes in half a second, judging by its last write. The time that
// any write takes, however small, comes on top: smaller writes would only make such a disk slower.
class WriteBudget {
 public:
  explicit WriteBudget(std::uint64_t least) : least_(least), most_(least) {}

  void set_most(std::uint64_t bytes) { most_ = std::max(bytes, least_); }
  void note_write(std::uint64_t bytes, Duration took) {
    if (bytes <= least_ || took < latency_) latency_ = took;
    const double fits = 1.0 * (kWritingTime + 2 * latency_) / std::max<Duration>(took, 1us);
    measured_ = static_cast<std::uint64_t>(fits * static_cast<double>(bytes));
  }

  [[nodiscard]] std::uint64_t bytes() const { return std::clamp(measured_, least_, most_); }
  [[nodiscard]] std::uint64_t most() const { return most_; }

 private:
  static constexpr Duration kWritingTime = 500ms;

  std::uint64_t least_;
  std::uint64_t most_;
  std::uint64_t measured_ = 0;
  Duration latency_{};
};

}  // namespace tidelock::nopaxos
