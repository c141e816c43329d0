#include "server/sequencer/placement.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <utility>

namespace tidelock::server {
namespace {

constexpr double kSaturated = 0.95;
constexpr unsigned kSaturatedGlances = 3;  // Fewer follow any hiccup of the disks.
// A fuller thread takes larger batches, which cost less. So the sum of two loads overstates their
// load on one thread.
constexpr double kBusy = 0.85;
constexpr double kCalm = 0.8;
constexpr double kSliver = 0.02;  // Of a core. So little is not worth sharing a frontend for.

std::vector<double> shares_of(Duration period, std::span<const Duration> before,
                              std::span<const Duration> after) {
  std::vector<double> shares;
  for (std::size_t i = 0; i < after.size(); ++i) {
    shares.push_back(std::chrono::duration<double>(after[i] - before[i]) / period);
  }
  return shares;
}

Crew crew_of_one(std::size_t thread) {
  return {static_cast<std::uint8_t>(thread), Crew::Threads().set(thread)};
}

}  // namespace

Placement::Placement(std::size_t frontends, Instant now)
    : layout_{.crews = std::vector<Crew>(frontends)},
      saturated_for_(frontends),
      glance_{{std::vector<Duration>(frontends), std::vector<Duration>(frontends)}, now},
      review_(glance_) {}

Placement::Loads Placement::Reading::loads_until(const Worked& later, Instant now) {
  Loads loads{shares_of(now - at, worked.frontends, later.frontends),
              shares_of(now - at, worked.threads, later.threads)};
  *this = {later, now};
  return loads;
}

bool Placement::Layout::has_several(std::size_t thread) const {
  return std::ranges::count_if(crews, [&](const Crew& crew) { return crew.all[thread]; }) > 1;
}

void Placement::update(const Worked& worked, bool threads_spin, Instant now) {
  const Loads glanced = glance_.loads_until(worked, now);
  if (const std::size_t lacking = threads_lacking(glanced); lacking > 0) {
    const std::size_t threads = std::min(layout_.threads + lacking, layout_.crews.size());
    adopt(lay_out(glanced.frontends, threads, threads_spin));
  }
  if (now - review_.at >= kReview) review(review_.loads_until(worked, now), threads_spin);
}

void Placement::scatter() {
  const std::vector<double> unknown(layout_.crews.size());
  adopt(lay_out(unknown, unknown.size(), false));
}

void Placement::adopt(Layout layout) {
  layout_ = std::move(layout);
  std::ranges::fill(saturated_for_, 0);
  review_ = glance_;
}

// Nothing shows how much more a saturated thread's frontends want, so each may need a thread.
std::size_t Placement::threads_lacking(const Loads& glanced) {
  std::size_t lacking = 0;
  for (std::size_t thread = 0; thread < layout_.threads; ++thread) {
    saturated_for_[thread] = glanced.threads[thread] < kSaturated ? 0 : saturated_for_[thread] + 1;
    if (saturated_for_[thread] < kSaturatedGlances || !layout_.has_several(thread)) continue;
    lacking +=
        std::max<std::size_t>(std::ranges::count(layout_.crews, thread, &Crew::first), 2) - 1;
  }
  return lacking;
}

void Placement::review(const Loads& loads, bool shares) {
  Layout least = lay_out(loads.frontends, 1, shares);
  while (least.fullest >= kCalm) least = lay_out(loads.frontends, least.threads + 1, shares);
  bool changes = least.threads < layout_.threads || (layout_.shares && !shares);
  for (std::size_t thread = 0; thread < layout_.threads; ++thread) {
    changes |= loads.threads[thread] >= kBusy && layout_.has_several(thread);
  }
  if (changes) adopt(std::move(least));
}

Placement::Layout Placement::lay_out(std::span<const double> loads, std::size_t threads,
                                     bool shares) {
  Layout layout{threads, shares, std::vector<Crew>(loads.size())};
  std::vector<std::size_t> rest(loads.size());
  std::iota(rest.begin(), rest.end(), 0);
  const auto load_of = [&](std::size_t frontend) { return loads[frontend]; };
  const auto piece = [&] {
    return std::transform_reduce(rest.begin(), rest.end(), 0.0, std::plus(), load_of) /
           static_cast<double>(threads);
  };
  // One that would fill a piece gets a thread to itself, so a flood at it delays no other.
  while (threads > 1) {
    const auto busiest = std::ranges::max_element(rest, {}, load_of);
    if (loads[*busiest] < piece() && rest.size() > threads) break;
    layout.crews[*busiest] = crew_of_one(--threads);
    rest.erase(busiest);
  }

  const double length = piece();
  const auto thread_at = [&](double point) {
    return length > 0 ? std::min(static_cast<std::size_t>(point / length), threads - 1) : 0;
  };
  std::vector<double> homes(threads);  // The load of each thread, if none shares.
  double begin = 0;
  for (const std::size_t frontend : rest) {
    const double load = loads[frontend];
    Crew& crew = layout.crews[frontend] = crew_of_one(thread_at(begin + load / 2));
    if (shares && load > 2 * kSliver) {
      crew.all.set(thread_at(begin + kSliver)).set(thread_at(begin + load - kSliver));
    }
    homes[crew.first] += load;
    begin += load;
  }
  for (std::size_t thread = 0; thread < threads; ++thread) {
    if (!layout.has_several(thread)) continue;
    layout.fullest = std::max(layout.fullest, shares ? length : homes[thread]);
  }
  return layout;
}

}  // namespace tidelock::server
