#include "bench/plan/workload.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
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

std::uint32_t Target::count(server::Member::Role role) const {
  return std::ranges::count(servers, role, &server::Member::role);
}

std::string Fault::label() const {
  return fmt::format("{} {}{}", kActionNames[static_cast<std::size_t>(action)], target.text,
                     from ? " from " + from->text : "");
}

double Workload::peak_rate() const {
  double total = 0;
  for (const Population& population : populations) total += peak_rate(population);
  return total;
}

double Workload::peak_rate(const Population& population) const {
  double peak = population.ops_per_second;
  for (Duration time{}; time < length; time = population.next_rate_change(time)) {
    peak = std::max(peak, population.rate_at(time));
  }
  return peak;
}

double Workload::expected_arrivals(const Population& population) const {
  double total = population.calls_on_return ? population.count : 0;
  for (Duration from = -warmup, to{}; from < length; from = to) {
    to = std::min(population.next_rate_change(from), length);
    total += population.rate_at(from) * in_seconds(to - from);
  }
  return total;
}

// A client that releases as often as it acquires has about two leases.
double Workload::expected_leases(const Population& population) const {
  const auto mean = [](Range<Duration> range) { return in_seconds(range.least + range.most) / 2; };
  const double run = in_seconds(warmup + length);
  const double life = population.hold         ? mean(*population.hold)
                      : population.auto_renew ? run
                                              : mean(population.ttl);
  const double surplus = population.share_of(Verb::kAcquire) +
                         population.share_of(Verb::kAcquireWait) +
                         population.share_of(Verb::kAcquireAll) * population.gang.most -
                         population.share_of(Verb::kRelease);
  const double kept = expected_arrivals(population) * std::min(life / run, 1.0);
  const double picked =
      population.share_of(Verb::kRenew) > 0 ? std::min(2.0 * population.count, kept) : 0;
  const double grants = kept * std::max(surplus, 0.0) + picked;
  const double names = population.keys.count;
  return population.shared_percent > 0 ? grants : names * -std::expm1(-grants / names);
}

double Workload::automatic_renewal_rate(const Population& population) const {
  const double period = in_seconds(population.ttl.least + population.ttl.most) / 2 * kRenewalPeriod;
  return population.auto_renew ? expected_leases(population) / period : 0;
}

double Workload::expected_operations() const {
  double total = preload;
  for (const Population& each : populations) {
    total += expected_arrivals(each) + automatic_renewal_rate(each) * in_seconds(warmup + length);
  }
  return total;
}

bool Workload::has_outage() const {
  using enum server::Member::Role;
  constexpr std::uint32_t kMajority = 3;
  const auto replicas_struck_at = [&](Duration time) {
    std::uint32_t struck = 0;
    for (const Fault& fault : faults) {
      if (time < fault.at || (fault.length && time >= fault.at + *fault.length)) continue;
      struck += fault.target.replicas() ? 1 : fault.target.count(kReplica);
    }
    return struck;
  };
  return std::ranges::any_of(faults, [&](const Fault& fault) {
    return fault.target.kind == Target::Kind::kAllReplicas ||
           fault.target.kind == Target::Kind::kAllProxies ||
           (proxies > 0 && fault.target.count(kProxy) == proxies) ||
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
    count += fault.target.count(server::Member::Role::kProxy);
  }
  return down > 0 && 2 * down + forgotten > proxies;
}

}  // namespace tidelock::bench
