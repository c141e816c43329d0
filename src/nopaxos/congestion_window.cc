#include "nopaxos/congestion_window.h"

#include <algorithm>
#include <utility>

namespace tidelock::nopaxos {
namespace {

// A delay is a queue only if every sample of this long has it, as in CoDel.
constexpr Duration kSampling = 4ms;
constexpr Duration kQueue = 200us;  // What the window may add to a vote's way, on a quiet path.
constexpr int kBasesPerQueue = 8;   // A long path gets this share of its round trip on top.
constexpr Duration kMostJitter = 5ms;
constexpr int kRoundsOfJitter = 4;
constexpr Duration kPeriod = 1s;  // The base is the least round trip of the last two.
constexpr int kBasesPerPeriod = 32;
// The two balance at a loss of about 6%, on top of the path's own.
constexpr double kMostGrowth = 1.125;
constexpr double kCutPerLoss = 2;
constexpr double kMostCut = 0.5;
constexpr double kAsksOfLoss = 256;  // The average loss follows about this many.

}  // namespace

std::optional<Duration> CongestionWindow::base_round_trip() const {
  const Duration least = std::min(period_least_, earlier_period_least_);
  return least == Duration::max() ? std::nullopt : std::optional(least);
}

Duration CongestionWindow::target() const {
  const Duration base = base_round_trip().value_or(0s);
  return base + kQueue + base / kBasesPerQueue + 2 * jitter_;
}

void CongestionWindow::note_answer(Instant asked_at, std::size_t bytes, Instant now) {
  const Duration sample = now - asked_at;
  period_began_at_ = std::min(period_began_at_, now);
  period_least_ = std::min(period_least_, sample);
  ++round_.answered;
  if (slow_start_ && round_.was_full && sample <= target()) bytes_ += static_cast<double>(bytes);
  if (asked_at < round_.began_at) return;

  if (round_.samples++ == 0) round_.ends_at = now + kSampling;
  round_.least = std::min(round_.least, sample);
  round_.sum += sample;
  if (now < round_.ends_at) return;
  learn_path();
  if (!draining_) resize();
  begin_round(now);
}

// A standing queue, as another transfer may keep, raises all samples alike and so is no jitter.
void CongestionWindow::learn_path() {
  const double asks = round_.answered + round_.lost;
  loss_ += (round_.lost / asks - loss_) * std::min(1.0, asks / kAsksOfLoss);
  background_loss_ = bytes_ <= 2 * kLeast ? loss_ : std::min(background_loss_, loss_);

  if (bytes() > kLeast) return last_idle_least_.reset();
  const Duration within = round_.sum / round_.samples - round_.least;
  const Duration between = std::chrono::abs(round_.least - last_idle_least_.value_or(round_.least));
  jitter_ += (std::min(std::max(within, between), kMostJitter) - jitter_) / kRoundsOfJitter;
  last_idle_least_ = round_.least;
}

void CongestionWindow::resize() {
  const double for_delay = 1.0 * target() / std::max(round_.least, Duration(1));
  const double loss = 1.0 * round_.lost / (round_.answered + round_.lost);
  const double for_loss = 1 - kCutPerLoss * std::max(0.0, loss - background_loss_);
  if (for_delay < 1 || kMostGrowth * for_loss < 1) slow_start_ = false;

  // One message more, so that a small window recovers and two transfers come to equal shares.
  const double grown = bytes_ * std::min(for_delay, kMostGrowth) + wire::kMaxMessage / 2.0;
  const double next = std::max(grown * for_loss, bytes_ * kMostCut);
  bytes_ = std::max(round_.was_full ? next : std::min(next, bytes_), kLeast);
}

void CongestionWindow::begin_round(Instant now) {
  round_ = {.began_at = now};
  const Duration period = std::max(kPeriod, kBasesPerPeriod * base_round_trip().value_or(0s));
  draining_ = now - period_began_at_ >= period;
  if (!draining_) return;
  period_began_at_ = now;
  earlier_period_least_ = std::exchange(period_least_, Duration::max());
}

}  // namespace tidelock::nopaxos
