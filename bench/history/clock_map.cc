#include "bench/history/clock_map.h"

#include <algorithm>

namespace tidelock::bench {
namespace {

// How far two clocks would drift apart in `time` at 500 parts in a million, which is more than
// quartz does. It only decides which samples are worth keeping.
Duration usual_drift(Duration time) { return std::chrono::abs(time) / 2000; }

}  // namespace

ClockMap::ClockMap(std::span<const ClockSample> samples) {
  // A sample is of no use if a quicker one says all that it does, and more precisely.
  const auto supersedes = [](const Point& better, const Point& worse) {
    return better.error + usual_drift(better.theirs - worse.theirs) < worse.error &&
           std::chrono::abs(better.offset - worse.offset) <= worse.error + better.error;
  };
  for (const ClockSample& sample : samples) {
    const Duration error = (sample.answered - sample.asked) / 2;
    const Point point{sample.theirs, sample.asked + error - sample.theirs, error};
    if (!points_.empty() && supersedes(points_.back(), point)) continue;
    while (!points_.empty() && supersedes(point, points_.back())) points_.pop_back();
    points_.push_back(point);
  }
  if (points_.empty()) return;

  const Point& first = points_.front();
  const Point& last = points_.back();
  error_ = std::max(first.error + usual_drift(first.theirs - samples.front().theirs),
                    last.error + usual_drift(samples.back().theirs - last.theirs));
  for (std::size_t i = 1; i < points_.size(); ++i) {
    const Duration moved = std::chrono::abs(points_[i].offset - points_[i - 1].offset);
    error_ = std::max(error_, std::max(points_[i].error, points_[i - 1].error) + moved);
  }
}

Duration ClockMap::offset_at(Instant theirs) const {
  if (points_.empty()) return {};
  const auto after = std::ranges::upper_bound(points_, theirs, {}, &Point::theirs);
  if (after == points_.begin()) return after->offset;
  const Point& before = *std::prev(after);
  if (after == points_.end()) return before.offset;
  const double part =
      std::chrono::duration<double>(theirs - before.theirs) / (after->theirs - before.theirs);
  return before.offset +
         std::chrono::duration_cast<Duration>((after->offset - before.offset) * part);
}

}  // namespace tidelock::bench
