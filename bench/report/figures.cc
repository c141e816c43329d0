#include "bench/report/figures.h"

#include <algorithm>
#include <future>
#include <ranges>

namespace tidelock::bench {
namespace {

constexpr Duration kNormalLatency = 20ms;

auto all_offers(const Recording& recording) { return std::views::join(recording.offers); }

// Keeps the first and last completion in each cell of time, which loses no gap longer than a cell.
Duration longest_stall(const Recording& recording, Instant end, bool all_completed) {
  constexpr Duration kCell = 100us;
  struct Cell {
    Instant first = kNever;
    Instant last;
  };
  const Instant start = recording.facts.start;
  std::vector<Cell> cells((end - start) / kCell + 1);
  Instant first_after_end = kNever;
  for (const Offer& offer : all_offers(recording)) {
    if (offer.completed < start) continue;
    if (offer.completed >= end) {
      first_after_end = std::min(first_after_end, offer.completed);
      continue;
    }
    Cell& cell = cells[(offer.completed - start) / kCell];
    cell = {std::min(cell.first, offer.completed), std::max(cell.last, offer.completed)};
  }

  Duration longest{};
  Instant previous = start;
  for (const Cell& cell : cells) {
    if (cell.first == kNever) continue;
    longest = std::max(longest, cell.first - std::exchange(previous, cell.last));
  }
  const Instant given_up = all_completed ? end : recording.facts.ended;
  return std::max(longest, (first_after_end != kNever ? first_after_end : given_up) - previous);
}

Quantiles lateness(const Recording& recording, Instant end) {
  std::vector<Duration> samples;
  for (const Offer& offer : all_offers(recording)) {
    if (recording.facts.start <= offer.due && offer.due < end) {
      samples.push_back(offer.began - offer.due);
    }
  }
  return quantiles_of(std::move(samples));
}

}  // namespace

Quantiles quantiles_of(std::vector<Duration> samples) {
  if (samples.empty()) return {};
  auto from = samples.begin();
  const auto at = [&](std::ptrdiff_t per_mille) {
    const auto rank = samples.begin() + (std::ssize(samples) * per_mille + 999) / 1000 - 1;
    std::nth_element(std::exchange(from, rank), rank, samples.end());
    return *rank;
  };
  return {samples.size(), at(500), at(990), at(999), at(1000)};
}

LoadFigures measure_load(const Recording& recording, Duration length) {
  const Instant start = recording.facts.start;
  const Instant end = start + length;
  const Instant ended = recording.facts.ended;
  auto late = std::async(std::launch::async, lateness, std::cref(recording), end);

  LoadFigures figures;
  figures.timeline.resize((length + Window::kLength - 1ns) / Window::kLength);
  std::vector<std::vector<Duration>> windows(figures.timeline.size());
  for (const Offer& offer : all_offers(recording)) {
    if (start <= offer.completed && offer.completed < end) {
      ++figures.timeline[(offer.completed - start) / Window::kLength].completions;
    }
    if (offer.due < start || offer.due >= end) continue;
    const bool completed = offer.completed != kNever;
    figures.completed += completed;
    windows[(offer.due - start) / Window::kLength].push_back((completed ? offer.completed : ended) -
                                                             offer.due);
  }

  std::vector<Duration> latencies;
  for (std::size_t i = 0; i < windows.size(); ++i) {
    latencies.insert(latencies.end(), windows[i].begin(), windows[i].end());
    figures.timeline[i].latency = quantiles_of(std::move(windows[i]));
  }
  figures.latency = quantiles_of(std::move(latencies));
  figures.longest_stall = longest_stall(recording, end, figures.completed == figures.latency.count);
  figures.lateness = late.get();
  return figures;
}

Duration recovery_from(const Strike& strike, std::span<const Strike> all,
                       std::span<const Window> timeline) {
  const std::int64_t first = strike.at / Window::kLength;
  std::int64_t end = std::ssize(timeline);
  for (const Strike& other : all) {
    if (const std::int64_t next = other.at / Window::kLength; next > first)
      end = std::min(end, next);
  }
  const auto slow = [&](std::int64_t i) { return timeline[i].latency.p99 >= kNormalLatency; };
  // The next fault does not end a recovery that is still going on.
  while (end > first && end < std::ssize(timeline) && slow(end - 1) && slow(end)) ++end;
  while (end > first && !slow(end - 1)) --end;
  return std::max(Window::kLength * end - strike.at, 0ns);
}

}  // namespace tidelock::bench
