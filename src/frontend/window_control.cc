#include "frontend/window_control.h"

#include <algorithm>

namespace tidelock::frontend {
namespace {

constexpr Duration kPeriod = 20ms;  // Two heartbeats, so that one late heartbeat is no queue.
// A machine that was descheduled delays heartbeats too, and then needs the whole window to catch
// up.
constexpr unsigned kStandingPeriods = 3;
constexpr Duration kShortQueue = 4ms;
constexpr Duration kLeastSlack = 500us;
// Beyond this the replicas are the limit, and calls wait better in the backlog, which is fair.
constexpr Duration kMostQueue = 32ms;
constexpr int kStep = 4;  // The slack grows, or returns to rest, by this fraction in each period.
// The queue may be in this machine's own network, where a smaller window does not help. So the
// window always keeps this fraction of the rate.
constexpr int kRateKept = 4;

// An answer this late shows that the group carries far less than the granted rate, or was down.
constexpr Duration kRestartAfter = 4s;
constexpr std::uint32_t kRestartWindow = 16;
constexpr std::uint32_t kGrowthPerAnswer = 2;
constexpr std::uint32_t kNoLimit = 1 << 30;

constexpr Duration kLongestRoundTrip = 100ms;
// With each sample, so that a least round trip follows a disk or a route that has become slower.
constexpr Duration kAnswerCreep = 100ns;
constexpr Duration kHeartbeatCreep = 10us;

}  // namespace

// While calls wait, our own calls lengthen the round trip. If the least round trip crept up with
// that, the window would grow without limit.
void WindowControl::on_answer(Duration round_trip, Pressure pressure) {
  if (round_trip > kRestartAfter) {
    slow_start_ = kRestartWindow;
  } else if (slow_start_) {
    slow_start_ = std::min(*slow_start_ + kGrowthPerAnswer, kNoLimit);
  }
  round_trip = std::min(round_trip, kLongestRoundTrip);
  const Duration counted = std::min(round_trip, 2 * usual_round_trip_ + 1ms);
  usual_round_trip_ += (counted - usual_round_trip_) / 16;
  const Duration creep = pressure == Pressure::kNone ? kAnswerCreep : 0ns;
  least_round_trip_ = std::min(round_trip, least_round_trip_.value_or(round_trip) + creep);
  ++answered_;
  if (pressure == Pressure::kWindowFull) ++limited_;
}

void WindowControl::on_heartbeat(Duration round_trip) {
  const Duration creep = limited_ == 0 ? kHeartbeatCreep : 0ns;
  least_heartbeat_ = std::min(round_trip, least_heartbeat_.value_or(round_trip) + creep);
  quickest_heartbeat_ = std::min(round_trip, quickest_heartbeat_.value_or(round_trip));
}

// A repaired stamp, result or Forward each take one more round trip.
Duration WindowControl::resting_slack() const {
  return 2 * least_round_trip_.value_or(0ns) + kShortQueue;
}

// A period without answers says nothing, so a stall leaves the window as it was.
void WindowControl::advance(Instant now) {
  if (now < period_ends_at_ || answered_ == 0) return;
  period_ends_at_ = now + kPeriod;
  const Duration rest = resting_slack();
  const Duration slack = slack_.value_or(rest);
  if (quickest_heartbeat_) {
    const bool delayed = *quickest_heartbeat_ - least_heartbeat_.value_or(0ns) > kShortQueue;
    delayed_periods_ = delayed ? delayed_periods_ + 1 : 0;
  }
  if (delayed_periods_ >= kStandingPeriods) {
    slack_ = std::max(slack / 2, kLeastSlack);
  } else if (limited_ * 2 > answered_ && usual_round_trip_ < rest + kMostQueue) {
    // Once the window covers the usual round trip, it carries the granted rate.
    slack_ = std::clamp(usual_round_trip_, slack, slack + slack / kStep);
    if (slack < rest) slack_ = slack + slack / kStep;
  } else if (slack_) {
    slack_ = slack + (rest - slack) / kStep;
    if (std::chrono::abs(rest - *slack_) < kLeastSlack) slack_.reset();
  }
  answered_ = limited_ = 0;
  quickest_heartbeat_.reset();
}

Window WindowControl::window(std::uint32_t rate) const {
  const auto cost_in = [&](Duration time) {
    const std::uint64_t cost = std::uint64_t{rate} * (time / 1us) / 1'000'000;
    return static_cast<std::uint32_t>(
        std::clamp<std::uint64_t>(cost, 1, slow_start_.value_or(kNoLimit)));
  };
  const Duration least = least_round_trip_.value_or(0ns);
  const Duration excess = std::max(usual_round_trip_ - least, 0ns);
  return {.full = cost_in(least + slack_.value_or(resting_slack()) + excess / kRateKept),
          .without_queue = cost_in(least + std::min(least / 2, kShortQueue))};
}

}  // namespace tidelock::frontend
