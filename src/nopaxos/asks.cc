#include "nopaxos/asks.h"

#include <algorithm>
#include <utility>

#include "nopaxos/snapshot_store.h"
#include "wire/limits.h"

namespace tidelock::nopaxos {
namespace {

constexpr std::uint64_t kMostStretch = 1024;  // In items.
constexpr int kAttemptsPerWindow = 4;         // On a long way.
constexpr int kReviewsPerAttempt = 4;
constexpr std::size_t kLeastCharge = 100;  // In bytes: no datagram is free.

void add(std::vector<Asks::Request>& requests, unsigned attempt, std::uint64_t item) {
  auto request = std::ranges::find_if(requests, [&](const Asks::Request& each) {
    return each.attempt == attempt && count_items(each.items) < kMostPerRequest;
  });
  if (request == requests.end()) request = requests.insert(request, {attempt, {}});
  Runs& runs = request->items;
  if (runs.empty() || runs.back().first + runs.back().count != item) runs.push_back({item, 0});
  ++runs.back().count;
}

}  // namespace

Asks::Asks(const Settings& settings, int haste)
    : window_(settings.fetch_window),
      min_retry_(settings.min_retry),
      max_retry_(std::max(settings.failure_timeout, settings.min_retry)),
      unscaled_pace_(Duration(1s) * wire::kMaxMessage / settings.catch_up_bytes_per_second / haste),
      most_stretch_(kMostStretch) {}

void Asks::set_scale(double scale) {
  scale = std::min(scale, kMostCatchUpScale);
  pace_ = std::chrono::duration_cast<Duration>(unscaled_pace_ / scale);
  most_stretch_ = scaled(kMostStretch, scale);
}

std::vector<Asks::Request> Asks::due(std::uint64_t first, std::uint64_t last,
                                     absl::FunctionRef<bool(std::uint64_t)> have, Agenda& agenda) {
  const Instant now = agenda.now();
  forget_before(first, now);
  keep_up_with(last);
  paid_until_ = std::max(paid_until_, now);
  const Duration burst = pace_ * static_cast<int>(most_per_turn_);
  if (first > last || !agenda.reached(paid_until_ - burst)) return {};

  // The window stretches over half of what is left, so a long way takes only a few round trips.
  const std::uint64_t window = window_ + std::min((last - first) / 2, most_stretch_);
  // There an early retry gains nothing while the window has room, and a needless one uses up the
  // pace. Thousands of asks are open, so only some calls look at them again.
  is_far_ = (last - first) / 2 >= kMostStretch;
  const Duration window_lasts = pace_ * static_cast<Duration::rep>(window);
  const Duration least_wait =
      is_far_ ? std::min(window_lasts / kAttemptsPerWindow, max_retry_) : 0s;
  if (!is_far_ || agenda.every(least_wait / kReviewsPerAttempt, review_at_)) looked_until_ = first;

  std::vector<Request> requests;
  std::size_t asked = 0;
  std::uint64_t item = std::max(first, looked_until_);
  for (; item <= last && item - first < window; ++item) {
    if (have(item)) continue;
    if (asked == most_per_turn_ || (asked >= kMostPerRequest && paid_until_ - burst > now)) {
      agenda.continue_at_once();
      break;
    }
    Ask& ask = open_.try_emplace(item, Ask{now, now}).first->second;
    if (!agenda.every(std::max(wait_after(now - ask.first_at), least_wait), ask.again_at)) continue;
    add(requests, ask.attempts++, item);
    paid_until_ += pace_;
    ++asked;
  }
  looked_until_ = item;
  return requests;
}

void Asks::keep_up_with(std::uint64_t newest) {
  if (newest <= newest_) return;
  const std::uint64_t grown = newest - std::exchange(newest_, newest);
  paid_until_ -= 2 * pace_ * static_cast<int>(std::min<std::uint64_t>(grown, kMostPerRequest));
}

bool Asks::arrived(std::uint64_t item, std::size_t bytes, Instant now) {
  const auto ask = open_.find(item);
  if (ask == open_.end()) return false;
  // An answer that took several asks shows loss or distance; distance, if none has taken only one
  // for a while. The cap keeps an outage from passing for it.
  if (ask->second.attempts == 1) prompt_answer_at_ = now;
  if (ask->second.attempts == 1 || prompt_answer_at_ + max_retry_ <= ask->second.first_at) {
    round_trip_ += (std::min(now - ask->second.first_at, 2 * wait_after(0s)) - round_trip_) / 8;
  }
  return close(item, bytes);
}

bool Asks::close(std::uint64_t item, std::size_t bytes) {
  if (open_.erase(item) == 0) return false;
  const std::size_t unused = wire::kMaxMessage - std::clamp(bytes, kLeastCharge, wire::kMaxMessage);
  paid_until_ -= pace_ * static_cast<int>(unused) / static_cast<int>(wire::kMaxMessage);
  return true;
}

// The cap keeps an outage from passing for a slow repair.
void Asks::note_repair(std::uint64_t item, Instant now) {
  const auto ask = open_.find(item);
  if (ask == open_.end()) return;
  const Duration cap = std::min(3 * std::max(repair_time_, min_retry_), max_retry_);
  repair_time_ += (std::min(now - ask->second.first_at, cap) - repair_time_) / 8;
}

bool Asks::in_vain(std::uint64_t item, unsigned attempts, Instant now) const {
  const auto found = open_.find(item);
  if (found == open_.end()) return false;
  const Ask& ask = found->second;
  const Duration for_each = std::min(repair_time_ * 3 / 2, max_retry_);
  if (now - ask.first_at < for_each * static_cast<int>(attempts)) return false;
  return ask.attempts > attempts || (ask.attempts == attempts && now >= ask.again_at);
}

// An ask that was given up stays a while: a late answer to it shows that we gave up too soon.
void Asks::forget_before(std::uint64_t first, Instant now) {
  while (!open_.empty() && open_.begin()->first < first &&
         now - open_.begin()->second.first_at >= max_retry_) {
    open_.erase(open_.begin());
  }
}

// Waits grow slowly. Were they doubled, then among thousands of losses a second the unluckiest
// would hold up everything behind it for as long as an outage does.
Duration Asks::wait_after(Duration waited) const {
  return std::min(std::max({min_retry_, round_trip_ * 3 / 2, waited / 3}), max_retry_);
}

void for_each_item(const Runs& runs, absl::FunctionRef<void(std::uint64_t)> visit) {
  std::size_t left = kMostPerRequest;
  for (const Run& run : runs) {
    for (std::uint64_t i = 0; i < run.count && left > 0; ++i, --left) visit(run.first + i);
  }
}

std::size_t count_items(const Runs& runs) {
  std::size_t count = 0;
  for (const Run& run : runs) count += run.count;
  return count;
}

}  // namespace tidelock::nopaxos
