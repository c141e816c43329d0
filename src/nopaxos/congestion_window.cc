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
constexpr int kJittersPerSampling = 4;
constexpr Duration kPeriod = 1s;
constexpr Duration kMostSharedQueue = 2ms;  // That other transfers keep on the same link.
constexpr int kBasesPerPeriod = 32;
// The two balance at a loss of about 6%, on top of the path's own.
constexpr double kGrowth = 1.125;
constexpr double kCutPerLoss = 2;
constexpr double kMostCut = 0.5;
// Each round without a cut grows more, up to the doubling of slow start.
constexpr double kGrowthPerRound = 0.02;
constexpr double kMostGrowth = 2;
constexpr double kUnevenLoss = 1.5;  // By chance, some rounds lose more than the average.
constexpr double kAsksOfLoss = 256;  // The average loss follows about this many.

}  // namespace

double CongestionWindow::growth() const {
  return slow_start_ ? kMostGrowth
                     : std::min(kGrowth + kGrowthPerRound * rounds_since_cut_, kMostGrowth);
}

double CongestionWindow::bytes_per_second() const {
  return growth() * bytes() /
         std::chrono::duration<double>(std::max(base_.value_or(0s), Duration(1us))).count();
}

Duration CongestionWindow::target() const {
  const Duration base = base_.value_or(0s);
  return base + kQueue + base / kBasesPerQueue + 2 * jitter_ + more_queue_;
}

// A queue of our own answers passes them without a break. So a silence is somebody's pause.
void CongestionWindow::note_answer(Instant asked_at, Duration silence, std::size_t bytes,
                                   Instant now) {
  const Duration sample = now - asked_at;
  period_began_at_ = std::min(period_began_at_, now);
  period_least_ = std::min(period_least_, sample);
  base_ = std::min(base_.value_or(sample), sample);
  ++round_.answered;
  if (slow_start_ && round_.was_full && sample - silence <= target())
    bytes_ += static_cast<double>(bytes);
  if (asked_at < round_.began_at) return;

  if (round_.samples++ == 0) round_.ends_at = now + kSampling + kJittersPerSampling * jitter_;
  round_.least = std::min(round_.least, sample);
  round_.least_without_silence = std::min(round_.least_without_silence, sample - silence);
  round_.sum += sample;
  if (now < round_.ends_at) return;
  learn_path();
  if (!draining_) resize(now);
  begin_round(now);
}

// A standing queue, as another transfer may keep, raises all samples alike and so is no jitter.
void CongestionWindow::learn_path() {
  const double asks = round_.answered + round_.lost;
  loss_ += (round_.lost / asks - loss_) * std::min(1.0, asks / kAsksOfLoss);
  const double usual = kUnevenLoss * loss_;
  background_loss_ = bytes_ <= 4 * kLeast ? usual : std::min(background_loss_, usual);

  if (bytes() > kLeast) return last_idle_least_.reset();
  const Duration within = round_.sum / round_.samples - round_.least;
  const Duration between = std::chrono::abs(round_.least - last_idle_least_.value_or(round_.least));
  idle_rounds_ = std::min(idle_rounds_ + 1, kRoundsOfJitter);
  jitter_ += (std::min(std::max(within, between), kMostJitter) - jitter_) / idle_rounds_;
  last_idle_least_ = round_.least;
}

void CongestionWindow::resize(Instant now) {
  const double for_delay = 1.0 * target() / std::max(round_.least_without_silence, Duration(1));
  const double loss = 1.0 * round_.lost / (round_.answered + round_.lost);
  const double for_loss = 1 - kCutPerLoss * std::max(0.0, loss - background_loss_);
  const bool cuts_for_loss = kGrowth * for_loss < 1;
  if (cuts_for_loss) cut_for_loss_at_ = now;
  if (cuts_for_loss || for_delay < 1) {
    slow_start_ = false;
    rounds_since_cut_ = 0;
  } else if (round_.was_full) {
    ++rounds_since_cut_;
  }

  // A little on top lets a small window recover, and brings two transfers to equal shares.
  const double grown =
      bytes_ * std::min(for_delay, slow_start_ ? 1 : growth()) + wire::kMaxMessage / 4.0;
  const double next = std::max(grown * for_loss, bytes_ * kMostCut);
  bytes_ = std::max(round_.was_full ? next : std::min(next, bytes_), kLeast);
}

// A longer path shows as a delay that no window can remove. Another transfer's queue does not,
// since that transfer drains once in each period too.
void CongestionWindow::begin_round(Instant now) {
  round_ = {.began_at = now};
  starved_ = starved_ && bytes_ <= 2 * kLeast;
  const Duration period = std::max(period_, kBasesPerPeriod * base_.value_or(0s));
  draining_ = now - period_began_at_ >= period && more_queue_ == 0s;
  if (!draining_) return;
  period_began_at_ = now;
  const bool is_longer = period_least_ > target() + kMostSharedQueue;
  if (std::exchange(starved_, true) || is_longer) base_ = period_least_;
  period_least_ = Duration::max();
  period_ = std::min(2 * period_, kPeriod);
}

}  // namespace tidelock::nopaxos
