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
// But if it came right after a retry, the earlier copies were probably lost, in an outage or at a
// queue that is short and full. Then much waiting would only starve this client.
constexpr int kMaxTimesLastTry = 8;
constexpr Duration kAlwaysAffordable = 12ms;
constexpr Duration kMaxCaution = 1s;

constexpr int kBackoff = 3;  // Each wait is this many times all the earlier ones, up to:
constexpr Duration kShortOutage = 48ms;
constexpr int kWaitsInSilence = 6;
constexpr std::size_t kLostOftenOnLossyPath = 2;
// Lease time stands still in an outage, so this is what a holder may lose of it afterwards.
constexpr Duration kLongestDelay = 384ms;

constexpr Duration kPauseAfter = 16ms;  // Mere loss seldom makes a call wait this long.

Duration give_or_take_a_quarter(Duration delay, std::uint64_t random) {
  constexpr int kSteps = 1024;
  return delay * 3 / 4 + delay / 2 * static_cast<int>(random % kSteps) / kSteps;
}

}  // namespace

// A sequencer that can hear us will announce it if it takes over, and until then we are probably in
// a queue. But if none can, or if much is being lost, only asking again will help.
Duration RetryPolicy::patience(Wait wait) const {
  const bool lossy = lost_often_.count() >= kLostOftenOnLossyPath;
  return std::min(wait.length / (wait.in_silence || lossy ? kWaitsInSilence : 1), kLongestDelay);
}

Duration RetryPolicy::later_delay(Wait wait, std::uint64_t random) const {
  const Duration at_first = std::min(wait.length * kBackoff, kShortOutage);
  return give_or_take_a_quarter(std::max({first_delay(), at_first, patience(wait)}), random);
}

Duration RetryPolicy::delay_when_overloaded(Duration waited, std::uint64_t random) const {
  return later_delay({.length = std::max(waited, kShortOutage)}, random);
}

// It is shorter than any retry's delay, so that it holds back new calls only.
Duration RetryPolicy::pause(Wait wait) const {
  wait.length -= kPauseAfter;
  return std::max({patience(wait) * 2 / 3, (caution_ - kPauseAfter) * 3 / 4, 0ns});
}

void RetryPolicy::record(const Timing& timing) {
  const Duration most =
      std::clamp(timing.last_try * kMaxTimesLastTry, kAlwaysAffordable, kMaxCaution);
  const bool very_late = timing.latency > first_delay_ * kQueuedAfter;
  caution_ = very_late ? std::min(timing.latency * 3 / 2, most) : 0ns;
  lost_often_ <<= 1;
  // A queue that is always full becomes the usual, and its drops are not the path's.
  lost_often_[0] = very_late && timing.last_try <= std::min(first_delay_, kAlwaysAffordable);

  // Retried calls count too: without them the window would hold nothing above the delay, and the
  // delay could only shrink.
  samples_[recorded_++ % kWindow] =
      std::min(timing.latency, std::min(timing.first_delay, first_delay_) * kMaxGrowth);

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
