#include "frontend/stats.h"

#include <algorithm>
#include <functional>

namespace tidelock::frontend {

void rank(std::vector<Usage>& busiest, const Usage& usage) {
  if (usage.rate == 0) return;
  const auto same = std::ranges::find_if(busiest, [&](const Usage& each) {
    return each.principal == usage.principal && each.host == usage.host;
  });
  if (same != busiest.end()) {
    same->rate += usage.rate;
  } else if (busiest.size() < kBusiest) {
    busiest.push_back(usage);
  } else if (usage.rate > busiest.back().rate) {
    busiest.back() = usage;
  } else {
    return;
  }
  std::ranges::stable_sort(busiest, std::greater{}, &Usage::rate);
}

Stats& Stats::operator+=(const Stats& other) {
  in_service |= other.in_service;
  draining |= other.draining;
  calls += other.calls;
  copies_absorbed += other.copies_absorbed;
  copies_answered += other.copies_answered;
  deferrals += other.deferrals;
  refused_overloaded += other.refused_overloaded;
  refused_over_rate += other.refused_over_rate;
  delayed_over_rate += other.delayed_over_rate;
  resent += other.resent;
  backlog += other.backlog;
  in_flight += other.in_flight;
  window += other.window;
  latencies += other.latencies;
  for (const Usage& usage : other.busiest_principals) rank(busiest_principals, usage);
  for (const Usage& usage : other.busiest_hosts) rank(busiest_hosts, usage);
  watchers += other.watchers;
  stream_datagrams += other.stream_datagrams;
  pushes_repeated += other.pushes_repeated;
  return *this;
}

}  // namespace tidelock::frontend
