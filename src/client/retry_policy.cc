#include "client/retry_policy.h"

#include <algorithm>
#include <functional>
#include <span>

namespace tidelock::client {
namespace {

constexpr Duration kMinFirstDelay = 200us;
constexpr Duration kMaxFirstDelay = 500ms;
// Heavy loss or a stall fills the top of the window with retried calls, but leaves the median
// alone.
constexpr int kMaxTimesMedian = 2;
// A stall catches all the calls in flight. Together they can do no more than double the delay.
constexpr int kMaxGrowth = 2;

// An answer this many delays late was not merely lost once: there is a queue somewhere.
constexpr int kQueuedAfter = 4;
constexpr Duration kMaxCaution = 12ms;

constexpr int kBackoff = 3;                // Each wait is this many times all the earlier ones.
constexpr Duration kFailoverDelay = 48ms;  // While a new sequencer may appear at any moment.
constexpr Duration kOutageDelay = 90ms;    // Then the fleet sends about as much as at its peak.

constexpr Duration kPauseAfter = 16ms;  // Mere loss seldom makes a call wait this long.
constexpr int kPausesPerWait = 6;       // So a pause is shorter than any retry's delay.

Duration give_or_take_a_quarter(Duration delay, std::uint64_t random) {
  constexpr int kSteps = 1024;
  return delay * 3 / 4 + delay / 2 * static_cast<int>(random % kSteps) / kSteps;
}

}  // namespace

Duration RetryPolicy::later_delay(Duration waited, std::uint64_t random) const {
  const Duration growing = std::min(waited * kBackoff, kFailoverDelay);
  const Duration creeping = std::min(waited / 4, kOutageDelay);
  return give_or_take_a_quarter(std::max({first_delay_, growing, creeping}), random);
}

Duration RetryPolicy::delay_when_overloaded(Duration waited, std::uint64_t random) const {
  return later_delay(std::max(waited * 4, kFailoverDelay), random);
}

Duration RetryPolicy::pause(Duration waited) {
  return std::clamp((waited - kPauseAfter) / kPausesPerWait, 0ns, kOutageDelay * 3 / 4);
}

void RetryPolicy::record(Duration latency, Duration first_delay) {
  caution_ = latency > first_delay_ * kQueuedAfter ? std::min(latency, kMaxCaution) : 0ns;

  // Retried calls count too: without them the window would hold nothing above the delay, and the
  // delay could only shrink.
  samples_[recorded_++ % kWindow] = std::min(latency, first_delay * kMaxGrowth);

  const std::span window = std::span(samples_).first(std::min(recorded_, kWindow));
  Sample highest{};
  Sample second{};
  for (const Sample sample : window) {
    second = std::max(second, std::min(highest, sample));
    highest = std::max(highest, sample);
  }
  // Even the highest of a few samples is often exceeded, so it gets a margin.
  Duration aim =
      window.size() < kWindow / 2 ? highest + highest / std::ssize(window) : Duration(second);

  // Counting is far cheaper than finding the median, which seldom matters.
  const auto allows_aim = [aim](Duration sample) { return sample * kMaxTimesMedian >= aim; };
  if (std::ranges::count_if(window, allows_aim) <= std::ssize(window) / 2) {
    std::array copy = samples_;
    const auto middle = copy.begin() + std::ssize(window) / 2;
    std::nth_element(copy.begin(), middle, copy.begin() + std::ssize(window), std::greater{});
    aim = Duration(*middle) * kMaxTimesMedian;
  }
  first_delay_ = std::clamp(aim, kMinFirstDelay, kMaxFirstDelay);
}

}  // namespace tidelock::client
