#include "bench/check/progress_clock.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace tidelock::bench {
namespace {

std::int64_t tick_of(Instant time) { return time.time_since_epoch() / ProgressClock::kTick; }

}  // namespace

ProgressClock::ProgressClock(const Archive& archive) {
  absl::flat_hash_set<std::int64_t> served;
  for (const Shelf shelf : archive.shelves(Shelf::Section::kOffers)) {
    for (const Offer& offer : archive.read<Offer>(shelf)) {
      if (offer.completed <= offer.began + kPrompt) served.insert(tick_of(offer.completed));
    }
  }
  if (served.empty()) return;
  const auto [first, last] = std::ranges::minmax(served);
  first_tick_ = first;
  for (std::int64_t tick = first; tick <= last; ++tick) {
    served_before_.push_back(served_before_.back() + served.count(tick));
  }
}

Duration ProgressClock::at(Instant time) const {
  const std::int64_t last = std::ssize(served_before_) - 1;
  return kTick * served_before_[std::clamp<std::int64_t>(tick_of(time) - first_tick_, 0, last)];
}

}  // namespace tidelock::bench
