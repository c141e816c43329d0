#include "nopaxos/asks.h"

#include <algorithm>

namespace tidelock::nopaxos {
namespace {

constexpr std::uint64_t kMostStretch = 1024;  // In items.
constexpr double kMostBytesPerSecond = 80 << 20;

}  // namespace

Asks::Asks(const Settings& settings)
    : window_(settings.fetch_window),
      min_retry_(settings.min_retry),
      max_retry_(std::max(settings.failure_timeout, settings.min_retry)),
      pace_(kMostBytesPerSecond) {}

std::vector<ItemRequest> Asks::due(std::uint64_t first, std::uint64_t last,
                                   absl::FunctionRef<bool(std::uint64_t)> have, Agenda& agenda) {
  const Instant now = agenda.now();
  forget_before(first, now);
  pace_.keep_up_with(last);
  if (first > last || !pace_.allows(agenda)) return {};

  // The window stretches over half of what is left, so a long way takes only a few round trips.
  const std::uint64_t window = window_ + std::min((last - first) / 2, kMostStretch);
  std::vector<ItemRequest> requests;
  std::size_t asked = 0;
  for (std::uint64_t item = first; item <= last && item - first < window; ++item) {
    if (have(item)) continue;
    if (asked == kMostPerRequest) {
      agenda.continue_at_once();
      break;
    }
    Ask& ask = open_.try_emplace(item, Ask{now, now}).first->second;
    if (!agenda.every(wait_after(now - ask.first_at), ask.again_at)) continue;
    add_item(requests, ask.attempts++, item);
    pace_.charge();
    ++asked;
  }
  return requests;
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
  pace_.settle(bytes);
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

}  // namespace tidelock::nopaxos
