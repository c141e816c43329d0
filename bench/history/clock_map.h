#pragma once

#include <span>
#include <vector>

#include "base/time.h"

namespace tidelock::bench {

// Another machine read its clock between two readings of ours.
struct ClockSample {
  Instant asked;
  Instant theirs;
  Instant answered;
};

// Converts another machine's times to our clock. The offset between the two changes during a run,
// so the map interpolates between the samples with the shortest round trips.
class ClockMap {
 public:
  ClockMap() = default;                                     // For our own clock.
  explicit ClockMap(std::span<const ClockSample> samples);  // In order, one after another.

  [[nodiscard]] Instant to_ours(Instant theirs) const { return theirs + offset_at(theirs); }
  [[nodiscard]] Duration offset_at(Instant theirs) const;
  // The most that to_ours() is wrong for a time between the first sample and the last, unless the
  // offset moved away and back again between two samples.
  [[nodiscard]] Duration error() const { return error_; }

 private:
  struct Point {
    Instant theirs;
    Duration offset{};
    Duration error{};
  };

  std::vector<Point> points_;
  Duration error_{};
};

}  // namespace tidelock::bench
