#include "bench/report/figures.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

namespace tidelock::bench {
namespace {

constexpr Duration kNormalLatency = 20ms;

bool is_slow(const Window& window) { return window.latency.p99 >= kNormalLatency; }

std::uint64_t rank_of(std::uint64_t per_mille, std::uint64_t count) {
  return (count * per_mille + 999) / 1000;
}

// Counts samples by their microsecond, rounded up to five digits so that there are few counts.
class Histogram {
 public:
  void add(Duration sample) {
    const std::int64_t micros = std::chrono::ceil<std::chrono::microseconds>(sample).count();
    std::int64_t unit = 1;
    while (micros > 100'000 * unit) unit *= 10;
    ++counts_[(micros + unit - 1) / unit * unit];
    ++total_;
  }

  [[nodiscard]] Quantiles quantiles() const {
    if (total_ == 0) return {};
    std::vector<std::pair<std::int64_t, std::uint64_t>> sorted(counts_.begin(), counts_.end());
    std::ranges::sort(sorted);
    auto next = sorted.begin();
    std::uint64_t below = 0;
    const auto at = [&](std::uint64_t per_mille) -> Duration {
      while (below + next->second < rank_of(per_mille, total_)) below += (next++)->second;
      return 1us * next->first;
    };
    return {total_, at(500), at(990), at(999), at(1000)};
  }

 private:
  absl::flat_hash_map<std::int64_t, std::uint64_t> counts_;
  std::uint64_t total_ = 0;
};

// Keeps the first and last completion in each cell of time, which loses no gap longer than a cell.
class Stalls {
 public:
  Stalls(Instant start, Duration length)
      : start_(start), end_(start + length), cells_(length / kCell + 1) {}

  void add(Instant completed) {
    if (completed < start_) return;
    if (completed >= end_) {
      first_after_end_ = std::min(first_after_end_, completed);
      return;
    }
    Cell& cell = cells_[(completed - start_) / kCell];
    cell = {std::min(cell.first, completed), std::max(cell.last, completed)};
  }

  // One that nothing ends lasts until `given_up`.
  [[nodiscard]] Duration longest(Instant given_up) const {
    Duration longest{};
    Instant previous = start_;
    for (const Cell& cell : cells_) {
      if (cell.first == kNever) continue;
      longest = std::max(longest, cell.first - std::exchange(previous, cell.last));
    }
    return std::max(longest, (first_after_end_ != kNever ? first_after_end_ : given_up) - previous);
  }

 private:
  static constexpr Duration kCell = 250us;
  struct Cell {
    Instant first = kNever;
    Instant last;
  };

  Instant start_;
  Instant end_;
  std::vector<Cell> cells_;
  Instant first_after_end_ = kNever;
};

}  // namespace

Quantiles quantiles_of(std::vector<Duration> samples) {
  if (samples.empty()) return {};
  auto from = samples.begin();
  const auto at = [&](std::uint64_t per_mille) {
    const auto rank = samples.begin() + std::ptrdiff_t(rank_of(per_mille, samples.size())) - 1;
    std::nth_element(std::exchange(from, rank), rank, samples.end());
    return *rank;
  };
  return {samples.size(), at(500), at(990), at(999), at(1000)};
}

LoadFigures measure_load(const Recording& recording, Duration length,
                         std::span<const Strike> strikes) {
  const Instant start = recording.facts.start;
  const Instant end = start + length;
  const Instant ended = recording.facts.ended;
  const auto window_of = [&](Instant time) { return (time - start) / Window::kLength; };

  LoadFigures figures;
  figures.timeline.resize(window_of(end - 1ns) + 1);
  for (const Strike& strike : strikes) figures.in_flight[strike.at] = 0;
  Histogram latencies;
  Histogram lateness;
  Stalls stalls(start, length);
  std::map<std::int64_t, std::vector<Duration>> windows;
  const auto close_windows_before = [&](std::int64_t limit) {
    while (!windows.empty() && windows.begin()->first < limit) {
      const auto window = windows.extract(windows.begin());
      figures.timeline[window.key()].latency = quantiles_of(std::move(window.mapped()));
    }
  };
  for (const Shelf shelf : recording.archive.shelves(Shelf::Section::kOffers)) {
    for (const auto [due, began, completed, ending, executed, urgent_wait] :
         recording.archive.read<Offer>(shelf)) {
      stalls.add(completed);
      if (start <= completed && completed < end)
        ++figures.timeline[window_of(completed)].completions;
      for (auto& [at, count] : figures.in_flight)
        count += began <= start + at && start + at < completed;
      if (due < start || due >= end) continue;
      figures.completed += completed != kNever;
      ++figures.endings[static_cast<std::size_t>(ending)];
      figures.requests_executed += executed;
      lateness.add(began - due);
      latencies.add(
          windows[window_of(due)].emplace_back((completed != kNever ? completed : ended) - due));
    }
    // A load machine shelves by its own clock, so the next shelf may reach back into this one.
    close_windows_before(window_of(start + Archivist::kOffersShelf * std::int64_t(shelf.number)));
  }
  close_windows_before(std::ssize(figures.timeline));
  figures.latency = latencies.quantiles();
  figures.lateness = lateness.quantiles();
  if (figures.latency.count == 0) return figures;
  figures.longest_stall = stalls.longest(figures.completed == figures.latency.count ? end : ended);
  return figures;
}

double worst_datagrams_per_op(std::span<const Window> timeline,
                              std::span<const std::uint64_t> datagrams) {
  double worst = 0;
  for (std::size_t i = 0; i < std::min(timeline.size(), datagrams.size()); ++i) {
    const std::uint64_t due = std::max<std::uint64_t>(timeline[i].latency.count, 1);
    worst = std::max(worst, static_cast<double>(datagrams[i]) / static_cast<double>(due));
  }
  return worst;
}

std::vector<SlowInterval> slow_intervals(std::span<const Window> timeline) {
  std::vector<SlowInterval> intervals;
  for (Duration end{}; const Window& window : timeline) {
    const Duration begin = std::exchange(end, end + Window::kLength);
    if (window.latency.p99 <= SlowInterval::kSlow) continue;
    if (intervals.empty() || intervals.back().to != begin) intervals.push_back({.from = begin});
    intervals.back().to = end;
    intervals.back().worst_p99 = std::max(intervals.back().worst_p99, window.latency.p99);
  }
  return intervals;
}

std::int64_t growth_of(const Tenths& tenths) {
  const auto peak_from = [&](std::size_t first) {
    return static_cast<std::int64_t>(std::ranges::max(std::span(tenths).subspan(first, 3)));
  };
  return peak_from(7) - peak_from(4);
}

Duration slow_time(std::span<const Window> timeline) {
  return Window::kLength * std::ranges::count_if(timeline, is_slow);
}

Duration recovery_from(const Strike& strike, std::span<const Strike> all,
                       std::span<const Window> timeline) {
  const std::int64_t first = strike.at / Window::kLength;
  std::int64_t end = std::ssize(timeline);
  for (const Strike& other : all) {
    if (other.at / Window::kLength <= first) continue;
    // It also delays what was in flight, which fell due up to a normal latency before it.
    end = std::min(end, std::max((other.at - kNormalLatency) / Window::kLength, first + 1));
  }
  const auto slow = [&](std::int64_t i) { return is_slow(timeline[i]); };
  // The next fault does not end a recovery that is still going on.
  while (end > first && end < std::ssize(timeline) && slow(end - 1) && slow(end)) ++end;
  while (end > first && !slow(end - 1)) --end;
  return std::max(Window::kLength * end - strike.at, 0ns);
}

}  // namespace tidelock::bench
