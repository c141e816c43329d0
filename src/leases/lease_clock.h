// Lease time: the only clock that the machine knows. It is made of the sequencers' readings in the
// log, so it is the same on every replica, and it never runs faster than real time.
#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <numeric>
#include <optional>

#include "base/time.h"

namespace tidelock::leases {

using LeaseTime = std::chrono::time_point<struct LeaseClock, Duration>;

// Lease time advances by at most this much for each batch, so an outage expires nothing.
inline constexpr Duration kMaxTimeStep = 100ms;
inline constexpr Duration kMaxStepInDoubt = 600ms;  // Behind slow disks, ticks are 500 ms apart.

// A running holder has begun to renew this long before its deadline.
inline constexpr Duration kRenewalLead = 2s;
inline constexpr Duration kLongestOverdue = 60s;

// Deadlines are set by the clock, and the leases up to the horizon have expired. One whose deadline
// lies between the two is overdue: its holder can still renew it, but it yields to a rival.
struct Now : LeaseTime {
  LeaseTime horizon;

  [[nodiscard]] bool in_doubt() const { return horizon < *this; }
};

// For how long the sequencers have doubted that holders are heard, within the last kRenewalLead in
// which they did not. The horizon lags by that much, so every holder gets that time without doubt.
struct RecentDoubt {
  static constexpr Duration kPeriod = 100ms;

  std::array<Duration, kRenewalLead / kPeriod> beside{};  // Each period of calm, the oldest first.
  Duration calm{};                                        // Of the last period, so far.

  void add_doubt(Duration step) { beside.back() = std::min(beside.back() + step, kLongestOverdue); }
  void add_calm(Duration step) {
    for (calm += step; calm >= kPeriod; calm -= kPeriod) {
      *std::shift_left(beside.begin(), beside.end(), 1) = {};
    }
    if (lag() == 0ns) calm = {};
  }
  [[nodiscard]] Duration lag() const {
    return std::min(std::reduce(beside.begin(), beside.end()), kLongestOverdue);
  }
};

// A function of the batches' headers alone.
struct LeaseClock {
  Now now{};
  // Steps are taken from the highest reading, not the last, or readings of 100, 50 and 100 would
  // count the same 50 twice.
  std::optional<Duration> highest_reading;
  RecentDoubt doubt;

  // No reading of a new sequencer can be compared with the old one's, so its first is a zero step.
  void begin_session() { highest_reading.reset(); }

  void advance(Duration reading, bool in_doubt) {
    const Duration from = highest_reading.value_or(reading);
    highest_reading = std::max(from, reading);
    const Duration step =
        std::min(*highest_reading - from, in_doubt ? kMaxStepInDoubt : kMaxTimeStep);
    if (in_doubt) {
      doubt.add_doubt(step);
    } else if (now.in_doubt()) {
      doubt.add_calm(step);
    }
    const LeaseTime next = now + step;
    now = {next, in_doubt || now.in_doubt() ? next - doubt.lag() : next};
  }

  // For a snapshot, after `now`. False if no clock could have had such doubt.
  [[nodiscard]] bool restore_doubt(const RecentDoubt& saved) {
    if (saved.calm >= RecentDoubt::kPeriod || std::ranges::max(saved.beside) > kLongestOverdue ||
        saved.lag() > now.time_since_epoch()) {
      return false;
    }
    doubt = saved;
    now.horizon = now - doubt.lag();
    return true;
  }
};

}  // namespace tidelock::leases
