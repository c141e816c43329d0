#include "bench/check/progress_clock.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "bench/history/parallel.h"

namespace tidelock::bench {
namespace {

std::int64_t tick_of(Instant time) { return time.time_since_epoch() / ProgressClock::kTick; }

// A holder that is served renews about once a second, so each renewal of the last kLookBack stands
// for this many holders. A holder that waits begins no other renewal, and stands only for itself.
constexpr std::int64_t kHoldersPerRenewal = 1s / ProgressClock::kLookBack;

// For each tick: the holders whose due renewals are late, less those that are served in time.
class LateRenewals {
 public:
  void add(const Offer& offer) {
    // A running client reports a failure in the end, so one that got no reply was killed.
    if (!offer.urgent_wait || *offer.urgent_wait == Duration::max()) return;
    if (*offer.urgent_wait > ProgressClock::kLate) {
      const Instant late = offer.began + ProgressClock::kLate;
      count(1, late, offer.began + *offer.urgent_wait + ProgressClock::kTick);
      count(kHoldersPerRenewal - 1, late, late + ProgressClock::kLookBack);
    } else if (offer.completed != kNever) {
      count(-kHoldersPerRenewal, offer.completed, offer.completed + ProgressClock::kLookBack);
    }
  }

  void add(const LateRenewals& more) {
    for (const auto& [tick, change] : more.changes_) changes_[tick] += change;
  }

  // Takes out of `ticks` those in which late renewals prevailed, and the tail after each.
  void erase_from(absl::flat_hash_set<std::int64_t>& ticks, std::int64_t last) const {
    std::int64_t first = last;
    for (const auto& [tick, change] : changes_) first = std::min(first, tick);
    std::int64_t balance = 0;
    std::int64_t resumes_at = first;
    for (std::int64_t tick = first; tick <= last; ++tick) {
      if (const auto found = changes_.find(tick); found != changes_.end()) balance += found->second;
      if (balance > 0) resumes_at = tick + 1 + ProgressClock::kTail / ProgressClock::kTick;
      if (tick < resumes_at) ticks.erase(tick);
    }
  }

 private:
  void count(std::int64_t holders, Instant from, Instant to) {
    changes_[tick_of(from)] += holders;
    changes_[tick_of(to)] -= holders;
  }

  absl::flat_hash_map<std::int64_t, std::int64_t> changes_;  // From the tick before.
};

}  // namespace

ProgressClock::ProgressClock(const Archive& archive, const ProxiesDown& proxies_down) {
  absl::flat_hash_set<std::int64_t> served;
  LateRenewals late;
  struct Seen {
    absl::flat_hash_set<std::int64_t> served;
    LateRenewals late;
  };
  const auto look = [&](Shelf shelf) {
    Seen seen;
    archive.visit<Offer>(shelf, [&](const Offer& offer) {
      if (offer.completed <= offer.began + kPrompt) seen.served.insert(tick_of(offer.completed));
      seen.late.add(offer);
    });
    return seen;
  };
  digest_shelves(archive.shelves(Shelf::Section::kOffers), Folding::kInAnyOrder, look,
                 [&](const Seen& seen) {
                   served.insert(seen.served.begin(), seen.served.end());
                   late.add(seen.late);
                 });
  if (served.empty()) return;
  const auto [first, last] = std::ranges::minmax(served);
  absl::flat_hash_set<std::int64_t> renewed = served;
  late.erase_from(renewed, last);
  first_tick_ = first;
  for (std::int64_t tick = first; tick <= last; ++tick) {
    const Instant time(kTick * tick);
    const bool runs = renewed.contains(tick) && !proxies_down(time) && !proxies_down(time - kTail);
    ran_before_.push_back(ran_before_.back() + (runs ? 1 : 0));
    served_before_.push_back(served_before_.back() + served.count(tick));
  }
}

Instant ProgressClock::next_running(Instant time) const {
  const auto after = std::ranges::upper_bound(ran_before_, at(time) / kTick);
  return std::max(time, Instant(kTick * (first_tick_ + (after - ran_before_.begin()) - 1)));
}

Duration ProgressClock::at(Instant time) const { return kTick * ran_before_[index_of(time)]; }

Duration ProgressClock::served_until(Instant time) const {
  return kTick * served_before_[index_of(time)];
}

std::size_t ProgressClock::index_of(Instant time) const {
  return std::clamp<std::int64_t>(tick_of(time) - first_tick_, 0, std::ssize(ran_before_) - 1);
}

}  // namespace tidelock::bench
