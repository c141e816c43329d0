#include "sim/fleet/tally.h"

#include <algorithm>

namespace tidelock::sim {

Tally::Tally(Timeline& timeline) : timeline_(timeline), began_at_(timeline.now()) {
  begin_interval();
}

void Tally::begin_interval() {
  intervals_.push_back({traffic_});
  timeline_.after(kInterval, [this] { begin_interval(); });
}

std::size_t Tally::index(TrueTime time) const {
  return std::min<std::size_t>((time - began_at_) / kInterval, intervals_.size() - 1);
}

void Tally::on_offer() { ++intervals_[index(timeline_.now())].offered; }

void Tally::on_end(TrueTime offered_at, bool done, Duration excused) {
  if (!done) return void(++failed_);
  ++intervals_.back().answered;
  intervals_[index(offered_at)].latencies.push_back(timeline_.now() - offered_at - excused);
}

Duration Tally::outage(TrueTime from, TrueTime to) const {
  constexpr Duration kShortest = 3 * kInterval;
  Duration total{};
  Duration silence{};
  for (std::size_t i = index(from); i <= index(to); ++i) {
    silence = intervals_[i].answered > 0 ? Duration{} : silence + kInterval;
    if (silence >= kShortest) total += silence == kShortest ? kShortest : kInterval;
  }
  return total;
}

Duration Tally::latency(double share, TrueTime from, TrueTime to) const {
  std::vector<Duration> all;
  for (std::size_t i = index(from); i < index(to); ++i) {
    const Interval& one = intervals_[i];
    all.insert(all.end(), one.latencies.begin(), one.latencies.end());
    all.resize(all.size() + one.offered - one.latencies.size(), kUnanswered);
  }
  check(!all.empty(), "the fleet made calls in that span");
  const auto wanted = all.begin() + static_cast<std::ptrdiff_t>(share * (all.size() - 1));
  std::ranges::nth_element(all, wanted);
  return *wanted;
}

Traffic Tally::traffic(TrueTime from, TrueTime to) const {
  const Traffic& before = intervals_[index(from)].traffic_before;
  const Traffic& after = intervals_[index(to)].traffic_before;
  return {after.sent - before.sent, after.received - before.received,
          after.automatic_renewals - before.automatic_renewals, after.moves - before.moves};
}

double Tally::calls(TrueTime from, TrueTime to) const {
  std::uint64_t offered = 0;
  std::uint64_t answered = 0;
  for (std::size_t i = index(from); i < index(to); ++i) {
    offered += intervals_[i].offered;
    answered += intervals_[i].answered;
  }
  return static_cast<double>(std::max(offered, answered) + traffic(from, to).automatic_renewals);
}

Tally::Ratios Tally::datagrams_per_call(TrueTime from, TrueTime to) const {
  const Traffic span = traffic(from, to);
  return {span.sent / calls(from, to), span.received / calls(from, to)};
}

}  // namespace tidelock::sim
