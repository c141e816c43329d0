#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "leases/containers/chunked_array.h"
#include "leases/containers/snapshot_format.h"
#include "leases/lease_clock.h"

namespace tidelock::leases {

// Finds expired rows at once, yet costs a renewal nothing. For each run of rows, each run of runs
// and so on, it keeps a time before which none of them is due. A renewal leaves that true, if too
// early; it is put right when that time comes. See journal/watch.md.
//
// A million bounds can be too early at one moment, so a search may correct only so many. What it
// finds then depends on the bounds of the lowest level, which are therefore replicated state.
class ExpiryIndex {
 public:
  static constexpr std::size_t kRun = 16;

  struct Bound {
    LeaseTime time = LeaseTime::max();
  };
  using Bounds = ChunkedArray<Bound>;

  // What the parts of one run show.
  struct Finding {
    unsigned due = 0;                           // A bit for each.
    std::uint64_t nearest = ~std::uint64_t{0};  // In ticks from just after now, so a due one wraps.

    // The parts come last first. Which of them are due is hard to predict, so this has no branch.
    void add(LeaseTime time, LeaseTime now) {
      const auto ahead = static_cast<std::uint64_t>((time - now).count() - 1);
      due = 2 * due + static_cast<unsigned>(ahead >> 63);
      nearest = std::min(nearest, ahead);
    }
    [[nodiscard]] LeaseTime earliest_after(LeaseTime now) const {
      return nearest >> 63 != 0 ? LeaseTime::max() : now + Duration(nearest + 1);
    }
    void each_due(const auto& visit) const {
      for (unsigned rest = due; rest != 0; rest &= rest - 1) visit(std::countr_zero(rest));
    }
  };

  // For a new row, and for one whose deadline moves back.
  void note(Position position, LeaseTime deadline) {
    fresh_.push_back({position, deadline});
    fresh_bound_ = std::min(fresh_bound_, deadline);
    if (fresh_.size() == kMostFresh) take_in_fresh();
  }

  // The lowest position that is due at `now`. `read_run` gives the Finding of the run that begins
  // at a position. Each run that is read in vain takes one of the `misses`, and the search fails
  // when there are none left.
  [[nodiscard]] std::optional<Position> first_due(LeaseTime now, std::size_t& misses,
                                                  auto read_run) {
    if (fresh_bound_ <= now) take_in_fresh();
    for (std::size_t run = 0; run < top_runs_; ++run) {
      LeaseTime& bound = bounds_.back()[run].time;
      if (bound > now) continue;
      take_in_fresh();
      if (const auto found = search<kLevels - 1>(run, bound, now, misses, read_run)) return found;
    }
    return std::nullopt;
  }

  // For prefetching: the first rows of the next runs that may be due, from that of `from` on. It
  // goes down a level at a time, so that its own misses of the cache overlap.
  using Runs = std::array<Position, 8>;
  [[nodiscard]] std::span<const Position> look_ahead(LeaseTime now, Position from,
                                                     Runs& runs) const {
    runs.front() = static_cast<Position>(from / rows_in(kLevels - 1) * kRun);  // Its first part.
    std::size_t count = 1;
    for (std::size_t level = kLevels - 1; level-- > 0;) {
      const Runs copy = runs;
      const std::span above = std::span(copy).first(std::exchange(count, 0));
      for (const Position first : above) {
        prefetch_aligned_bytes(bounds_[level].find(first), kRun * sizeof(Bound));
      }
      const std::size_t lowest = from / rows_in(level);
      for (const Position first : above) {
        const Bound* parts = bounds_[level].find(first);
        if (parts == nullptr || count == runs.size()) break;
        read(parts, now).each_due([&](unsigned part) {
          if (first + part >= lowest && count < runs.size()) runs[count++] = (first + part) * kRun;
        });
      }
    }
    return std::span(runs).first(count);
  }

  // For snapshots: the bound of each run of rows, or LeaseTime::max(). To restore a bound, note()
  // it for the first row of its run.
  [[nodiscard]] Bounds& run_bounds() {
    take_in_fresh();
    return bounds_.front();
  }

 private:
  static constexpr std::size_t kLevels = 5;  // So a run at the top has a million rows.
  static constexpr std::size_t kMostFresh = 32;

  static_assert(kChunkSize % kRun == 0, "the parts of a run are adjacent");

  static constexpr std::size_t rows_in(std::size_t level) {
    return kRun << std::countr_zero(kRun) * level;
  }

  [[gnu::always_inline]] static Finding read(const Bound* parts, LeaseTime now) {
    Finding finding;
#pragma GCC unroll 16
    for (std::size_t part = kRun; part-- > 0;) finding.add(parts[part].time, now);
    return finding;
  }

  // Many rows at once, so that their misses of the cache overlap. A row that does not lower the
  // bound of one level cannot lower those above it.
  void take_in_fresh() {
    if (fresh_.empty()) return;
    for (Bounds& level : bounds_) {
      std::size_t lowered = 0;
      for (const auto& noted : fresh_) prefetch_line(level.find(noted.first / kRun));
      for (const auto& noted : fresh_) {
        const Position run = noted.first / kRun;
        const LeaseTime deadline = noted.second;
        LeaseTime& bound = level[run].time;
        if (deadline >= bound) continue;
        bound = deadline;
        fresh_[lowered++] = {run, deadline};
      }
      fresh_.resize(lowered);
    }
    for (const auto& [run, bound] : fresh_) top_runs_ = std::max<std::size_t>(top_runs_, run + 1);
    fresh_.clear();
    fresh_bound_ = LeaseTime::max();
  }

  // For a run whose `bound` has passed. If nothing in it is due, this brings that up to date.
  template <std::size_t kLevel>
  std::optional<Position> search(std::size_t run, LeaseTime& bound, LeaseTime now,
                                 std::size_t& misses, auto& read_run) {
    if (misses == 0) return std::nullopt;
    if constexpr (kLevel == 0) {
      const Finding finding = read_run(static_cast<Position>(run * kRun));
      if (finding.due != 0)
        return static_cast<Position>(run * kRun + std::countr_zero(finding.due));
      bound = finding.earliest_after(now);
      --misses;
    } else {
      Bound* const parts = &bounds_[kLevel - 1][run * kRun];
      for (unsigned due = read(parts, now).due; due != 0; due &= due - 1) {
        const std::size_t part = std::countr_zero(due);
        const auto found =
            search<kLevel - 1>(run * kRun + part, parts[part].time, now, misses, read_run);
        if (found) return found;
      }
      if (const Finding left = read(parts, now); left.due == 0) bound = left.earliest_after(now);
    }
    return std::nullopt;
  }

  std::array<Bounds, kLevels> bounds_;
  std::size_t top_runs_ = 0;
  std::vector<std::pair<Position, LeaseTime>> fresh_;  // Noted, but not yet in the bounds.
  LeaseTime fresh_bound_ = LeaseTime::max();
};

}  // namespace tidelock::leases
