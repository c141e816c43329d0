#include "bench/plan/workload.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

namespace tidelock::bench {

double Population::share_of(Verb verb) const {
  return mix[static_cast<std::size_t>(verb)] / std::accumulate(mix.begin(), mix.end(), 0.0);
}

double Population::rate_at(Duration time) const {
  double rate = ops_per_second;
  for (const Burst& burst : bursts) {
    if (burst.at <= time && time < burst.at + burst.length) rate *= burst.factor;
  }
  return rate;
}

Duration Population::next_rate_change(Duration time) const {
  Duration next = Duration::max();
  for (const Burst& burst : bursts) {
    for (const Duration edge : {burst.at, burst.at + burst.length}) {
      if (edge > time) next = std::min(next, edge);
    }
  }
  return next;
}

std::string Fault::label() const {
  return fmt::format("{} {}{}", kActionNames[static_cast<std::size_t>(action)], target.text,
                     from ? " from " + from->text : "");
}

double Workload::peak_rate() const {
  double total = 0;
  for (const Population& population : populations) {
    double peak = population.ops_per_second;
    for (Duration time{}; time < length; time = population.next_rate_change(time)) {
      peak = std::max(peak, population.rate_at(time));
    }
    total += peak;
  }
  return total;
}

double Workload::expected_arrivals() const {
  double total = 0;
  for (const Population& population : populations) {
    for (Duration from = -warmup, to{}; from < length; from = to) {
      to = std::min(population.next_rate_change(from), length);
      total += population.rate_at(from) * in_seconds(to - from);
    }
  }
  return total;
}

bool Workload::has_outage() const {
  constexpr std::ptrdiff_t kMajority = 3;
  const auto replicas_struck_at = [&](Duration time) {
    return std::ranges::count_if(faults, [&](const Fault& fault) {
      return fault.target.replicas() && fault.at <= time &&
             (!fault.length || time < fault.at + *fault.length);
    });
  };
  return std::ranges::any_of(faults, [&](const Fault& fault) {
    return fault.target.kind == Target::Kind::kAllReplicas ||
           fault.target.kind == Target::Kind::kAllProxies ||
           replicas_struck_at(fault.at) >= kMajority;
  });
}

bool Workload::most_proxies_down(Duration time, Duration limit) const {
  std::uint32_t down = 0;
  std::uint32_t forgotten = 0;
  for (const Fault& fault : faults) {
    const bool over = fault.length && time >= fault.at + *fault.length;
    if (fault.action == Action::kStarve || time < fault.at || over) continue;
    std::uint32_t& count = time < fault.at + limit ? down : forgotten;
    if (fault.target.kind == Target::Kind::kAllProxies) count += proxies;
    if (fault.target.kind == Target::Kind::kProxy) ++count;
  }
  return down > 0 && 2 * down + forgotten > proxies;
}

}  // namespace tidelock::bench
