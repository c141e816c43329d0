#include "bench/report/figures.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "bench/history/parallel.h"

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

  void add(const Histogram& more) {
    for (const auto& [micros, count] : more.counts_) counts_[micros] += count;
    total_ += more.total_;
  }

  [[nodiscard]] std::uint64_t count_from(Duration least) const {
    std::uint64_t found = 0;
    for (const auto& [micros, count] : counts_) found += 1us * micros >= least ? count : 0;
    return found;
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
  Stalls(Instant start, Duration length) : start_(start), end_(start + length) {}

  void add(Instant completed) {
    if (completed < start_) return;
    if (completed >= end_) {
      first_after_end_ = std::min(first_after_end_, completed);
      return;
    }
    const std::int64_t cell = (completed - start_) / kCell;
    pages_[cell / kCellsInPage][cell % kCellsInPage].widen({completed, completed});
  }

  void add(const Stalls& more) {
    first_after_end_ = std::min(first_after_end_, more.first_after_end_);
    for (const auto& [number, theirs] : more.pages_) {
      Page& ours = pages_[number];
      for (std::size_t i = 0; i < ours.size(); ++i) ours[i].widen(theirs[i]);
    }
  }

  // One that nothing ends lasts until `given_up`.
  [[nodiscard]] Duration longest(Instant given_up) const {
    Duration longest{};
    Instant previous = start_;
    for (const auto& [number, page] : pages_) {
      for (const Cell& cell : page) {
        if (cell.first == kNever) continue;
        longest = std::max(longest, cell.first - std::exchange(previous, cell.last));
      }
    }
    return std::max(longest, (first_after_end_ != kNever ? first_after_end_ : given_up) - previous);
  }

 private:
  static constexpr Duration kCell = 250us;
  static constexpr std::int64_t kCellsInPage = 4096;
  struct Cell {
    Instant first = kNever;
    Instant last;

    void widen(Cell to) { *this = {std::min(first, to.first), std::max(last, to.last)}; }
  };
  using Page = std::array<Cell, kCellsInPage>;

  Instant start_;
  Instant end_;
  std::map<std::int64_t, Page> pages_;
  Instant first_after_end_ = kNever;
};

// What some of a run's offers add to its figures.
struct Tally {
  Tally(const Recording::Facts& facts, Duration length, std::span<const Strike> strikes)
      : start(facts.start), end(start + length), ended(facts.ended), stalls(start, length) {
    for (const Strike& strike : strikes) sums.in_flight[strike.at] = 0;
  }

  [[nodiscard]] std::int64_t window_of(Instant time) const {
    return (time - start) / Window::kLength;
  }

  void add(const Offer& offer) {
    const auto [due, began, completed, ending, executed, urgent_wait, carrier] = offer;
    stalls.add(completed);
    if (start <= completed && completed < end) ++completions[window_of(completed)];
    for (auto& [at, count] : sums.in_flight) count += began <= start + at && start + at < completed;
    if (due < start || due >= end) return;
    sums.completed += completed != kNever;
    ++sums.endings[static_cast<std::size_t>(ending)];
    sums.requests_executed += executed;
    Times& window = latencies[window_of(due)];
    window.lateness.add(began - due);
    const Duration latency = (completed != kNever ? completed : ended) - due;
    window.latency.add(latency);
    if (carrier == Carrier::kLibrary) return;
    Part& part = carrier == Carrier::kRow ? rows : witnesses;
    part.latency.add(latency);
    part.completed += completed != kNever;
  }

  void add(const Tally& more) {
    stalls.add(more.stalls);
    rows.add(more.rows);
    witnesses.add(more.witnesses);
    for (const auto& [window, count] : more.completions) completions[window] += count;
    for (const auto& [at, count] : more.sums.in_flight) sums.in_flight[at] += count;
    sums.completed += more.sums.completed;
    std::ranges::transform(sums.endings, more.sums.endings, sums.endings.begin(), std::plus());
    sums.requests_executed += more.sums.requests_executed;
    for (const auto& [window, times] : more.latencies) {
      latencies[window].lateness.add(times.lateness);
      latencies[window].latency.add(times.latency);
    }
  }

  struct Times {
    Histogram lateness;
    Histogram latency;
  };
  struct Part {
    Histogram latency;
    std::uint64_t completed = 0;

    void add(const Part& more) {
      latency.add(more.latency);
      completed += more.completed;
    }
  };

  Instant start;
  Instant end;
  Instant ended;
  LoadFigures sums;
  Stalls stalls;
  Part rows;
  Part witnesses;
  std::map<std::int64_t, Times> latencies;  // By window, like the next.
  absl::flat_hash_map<std::int64_t, std::uint64_t> completions;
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
  // A load machine shelves by its own clock, so a later shelf may reach back this far.
  constexpr Duration kWorstDrift = 5s;
  Tally all(recording.facts, length, strikes);
  std::vector<Window> timeline(all.window_of(all.end - 1ns) + 1);
  Histogram latencies;
  Histogram lateness;
  const auto close_windows_before = [&](std::int64_t limit) {
    while (!all.latencies.empty() && all.latencies.begin()->first < limit) {
      const auto window = all.latencies.extract(all.latencies.begin());
      const Tally::Times& times = window.mapped();
      timeline[window.key()] = {.latency = times.latency.quantiles(),
                                .slow_operations = times.latency.count_from(kNormalLatency),
                                .late_p99 = times.lateness.quantiles().p99};
      latencies.add(times.latency);
      lateness.add(times.lateness);
    }
  };
  const auto count = [&](Shelf shelf) {
    Tally tally(recording.facts, length, strikes);
    recording.archive.visit<Offer>(shelf, [&](const Offer& offer) { tally.add(offer); });
    return tally;
  };
  digest_shelves(
      recording.archive.shelves(Shelf::Section::kOffers), Folding::kInOrder, count,
      [&](const Tally& tally) {
        all.add(tally);
        if (tally.latencies.empty()) return;
        close_windows_before(tally.latencies.begin()->first - kWorstDrift / Window::kLength);
      });
  close_windows_before(std::ssize(timeline));
  for (const auto& [window, completions] : all.completions)
    timeline[window].completions = completions;

  LoadFigures figures = std::move(all.sums);
  figures.timeline = std::move(timeline);
  figures.latency = latencies.quantiles();
  figures.lateness = lateness.quantiles();
  figures.rows = {all.rows.latency.quantiles(), all.rows.completed};
  figures.witnesses = {all.witnesses.latency.quantiles(), all.witnesses.completed};
  if (figures.latency.count == 0) return figures;
  figures.longest_stall =
      all.stalls.longest(figures.completed == figures.latency.count ? all.end : all.ended);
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

Duration drained_after(Duration end, std::span<const Window> timeline) {
  constexpr std::int64_t kSecond = 1s / Window::kLength;
  const std::int64_t first = (end + Window::kLength - 1ns) / Window::kLength;
  for (std::int64_t from = first; from + kSecond <= std::ssize(timeline); ++from) {
    std::uint64_t due = 0;
    std::uint64_t slow = 0;
    for (const Window& window : timeline.subspan(from, kSecond)) {
      due += window.latency.count;
      slow += window.slow_operations;
    }
    if (slow <= due - rank_of(990, due)) return Window::kLength * from - end;
  }
  return std::max(Window::kLength * std::ssize(timeline) - end, 0ns);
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
