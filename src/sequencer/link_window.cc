#include "sequencer/link_window.h"

#include <algorithm>
#include <utility>

namespace tidelock::nopaxos {
namespace {

constexpr Duration kPeriod = 25ms;
constexpr double kRateKept = 15.0 / 16;  // After each slower period.

// With five replicas, one repair for four stamps is a loss of 5%.
constexpr double kStampsPerRepair = 4;
constexpr double kFewestRepairs = 8;

// How long stamps may wait for the link, beyond the journey. That grows until it drops them again.
constexpr Duration kLeastQueue = 3ms;
constexpr Duration kLongestQueue = 40ms;  // The Window allows no more.
constexpr int kSlownessOfGrowth = 256;

constexpr std::uint64_t kFewestSlots = 4;

constexpr std::uint64_t kStampsPerProbe = 16;  // At least.
constexpr std::uint64_t kProbesPerWindow = 8;
constexpr int kProbesPerWait = 4;

}  // namespace

LinkWindow::LinkWindow(const Settings& settings, Slot opened_at, Instant now)
    : least_(std::max<std::uint64_t>(settings.least_window() / 16, kFewestSlots)),
      stamped_(opened_at),
      passed_(opened_at),
      period_began_at_(now),
      stamped_before_(opened_at) {}

void LinkWindow::note_repair(Instant now) {
  const double stamps = std::max(per_period_, static_cast<double>(lead(stamped_, stamped_before_)));
  if (++repairs_ >= std::max(stamps / kStampsPerRepair, kFewestRepairs)) dropped_at_ = now;
}

// The shortest of the whole session, since the link's queue is in every later commit.
void LinkWindow::note_commit(Slot committed, Duration took) {
  shortest_commit_ = std::min(shortest_commit_, took);
  pass(committed);
}

void LinkWindow::note_echo(Instant sent_at) {
  while (!probes_.empty() && probes_.front().sent_at <= sent_at) pass(probes_.front().behind);
}

void LinkWindow::pass(Slot slot) {
  passed_ = std::max(passed_, slot);
  while (!probes_.empty() && probes_.front().behind <= passed_) probes_.pop_front();
}

void LinkWindow::advance(Instant now) {
  if (const Duration period = now - period_began_at_; period >= kPeriod) {
    const auto stamps =
        static_cast<double>(lead(stamped_, std::exchange(stamped_before_, stamped_)));
    per_period_ = std::max(stamps * (1.0 * kPeriod / period), per_period_ * kRateKept);
    period_began_at_ = now;
    repairs_ = 0;
  }
  if (dropped_at_ < now - kSlownessOfGrowth * (kLongestQueue - kLeastQueue) ||
      shortest_commit_ == Duration::max()) {
    slots_ = kUnlimited;
    return;
  }
  const Duration queue = kLeastQueue + (now - dropped_at_) / kSlownessOfGrowth;
  const double periods = (1.5 * shortest_commit_ + queue) / kPeriod;
  slots_ = least_ + static_cast<std::uint64_t>(per_period_ * periods);
}

// A probe and its echoes cost as many datagrams as two stamps, so most need many stamps before
// them. The others make up for lost ones, and get rarer while none comes back.
bool LinkWindow::begin_probe(Agenda& agenda) {
  if (!is_filling()) return false;
  if (lead(stamped_, last_probe_.behind) < std::max(slots_ / kProbesPerWindow, kStampsPerProbe)) {
    if (has_room()) return false;
    const Duration waited = probes_.empty() ? 0ns : last_probe_.sent_at - probes_.front().sent_at;
    const Duration wait = std::max(kLeastQueue + shortest_commit_, waited / kProbesPerWait);
    if (!agenda.reached(last_probe_.sent_at + wait)) return false;
  }
  probes_.push_back(last_probe_ = {agenda.now(), stamped_});
  agenda.continue_by(agenda.now() + kLeastQueue);
  return true;
}

}  // namespace tidelock::nopaxos
