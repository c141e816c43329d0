#include "base/knob.h"
#include "client/retry_policy.h"

#include <algorithm>
#include <functional>
#include <span>

namespace tidelock::client {
namespace {

constexpr Duration kMinFirstDelay = 200us;
constexpr Duration kMaxFirstDelay = 500ms;
// Heavy loss fills the top of the window with retried calls, but leaves the median alone.
constexpr int kMaxTimesMedian = 5;
// A stall catches all the calls in flight. Together they can do no more than double the delay.
constexpr int kMaxGrowth = 2;

constexpr Duration kFailoverDelay = 16ms;  // While a new sequencer may appear at any moment.
constexpr Duration kOutageDelay = 90ms;    // Then the fleet sends about as much as at its peak.

Duration give_or_take_a_quarter(Duration delay, std::uint64_t random) {
  constexpr int kSteps = 1024;
  return delay * 3 / 4 + delay / 2 * static_cast<int>(random % kSteps) / kSteps;
}

}  // namespace

Duration RetryPolicy::later_delay(Duration waited, std::uint64_t random) const {
  const Duration doubling = std::min(waited * KNOB("BO", 2), Duration(1ms * KNOB("FD", 64)));
  const Duration creeping = std::min(waited / 4, kOutageDelay);
  return give_or_take_a_quarter(std::max({first_delay_, doubling, creeping}), random);
}

Duration RetryPolicy::delay_when_overloaded(Duration waited, std::uint64_t random) const {
  return later_delay(std::max(waited * 4, kFailoverDelay), random);
}

void RetryPolicy::record(Duration latency, Duration first_delay) {
  // Retried calls count too: without them the window would hold nothing above the delay, and the
  // delay could only shrink.
  samples_[recorded_++ % kWindow] = std::min(latency, first_delay * kMaxGrowth);

  std::array copy = samples_;
  const std::span window = std::span(copy).first(std::min(recorded_, kWindow));
  const auto middle = window.begin() + std::ssize(window) / 2;
  std::ranges::nth_element(window, middle, std::greater{});
  const Duration median = *middle;

  Duration highest = median;
  Duration second = median;
  for (const Duration sample : std::span(window.begin(), middle)) {
    second = std::max(second, std::min(highest, sample));
    highest = std::max(highest, sample);
  }
  // Even the highest of a few samples is often exceeded, so it gets a margin.
  const Duration aim =
      window.size() < kWindow / 2 ? highest + highest / std::ssize(window) : second;
  first_delay_ =
      std::clamp(std::min(aim, median * KNOB("MM", 20) / 10), kMinFirstDelay, kMaxFirstDelay);
}

}  // namespace tidelock::client
