#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "leases/containers/snapshot_format.h"
#include "leases/lease_clock.h"

namespace tidelock::leases {

// Finds expired rows at once, yet costs a renewal nothing. For each run of rows, each run of runs
// and so on, it keeps a time before which none of them is due. A renewal leaves that true, if too
// early; it is put right when that time comes. What is found never depends on how early the bounds
// were, so they are no part of the replicated state. See journal/watch.md.
class ExpiryIndex {
 public:
  // For a new row. Later its deadline may move on, but not back.
  void note(Position position, LeaseTime deadline) {
    fresh_.push_back({position, deadline});
    fresh_bound_ = std::min(fresh_bound_, deadline);
    if (fresh_.size() == kMostFresh) take_in_fresh();
  }

  // The lowest position for which `deadline_at` gives `now` or earlier.
  [[nodiscard]] std::optional<Position> first_due(LeaseTime now, auto deadline_at) {
    if (fresh_bound_ <= now) take_in_fresh();
    for (std::size_t run = 0; run < bounds_.back().size(); ++run) {
      if (const auto found = search<kLevels - 1>(run, now, deadline_at)) return found;
    }
    return std::nullopt;
  }

 private:
  static constexpr std::size_t kRun = 16;
  static constexpr std::size_t kLevels = 5;  // So a run at the top has a million rows.
  static constexpr std::size_t kMostFresh = 32;

  // Many rows at once, so that their misses of the cache overlap.
  void take_in_fresh() {
    std::size_t rows_per_run = 1;
    for (std::deque<LeaseTime>& level : bounds_) {
      rows_per_run *= kRun;
      for (const auto& [position, deadline] : fresh_) {
        const std::size_t run = position / rows_per_run;
        if (run >= level.size()) level.resize((run / kRun + 1) * kRun, LeaseTime::max());
        level[run] = std::min(level[run], deadline);
      }
    }
    fresh_.clear();
    fresh_bound_ = LeaseTime::max();
  }

  // If nothing in the run is due, this brings its bound up to date.
  template <std::size_t kLevel>
  std::optional<Position> search(std::size_t run, LeaseTime now, auto& deadline_at) {
    if (bounds_[kLevel][run] > now) return std::nullopt;
    LeaseTime earliest = LeaseTime::max();
    for (std::size_t part = run * kRun; part < (run + 1) * kRun; ++part) {
      if constexpr (kLevel == 0) {
        earliest = std::min(earliest, deadline_at(static_cast<Position>(part)));
        if (earliest <= now) return static_cast<Position>(part);
      } else {
        if (const auto found = search<kLevel - 1>(part, now, deadline_at)) return found;
        earliest = std::min(earliest, bounds_[kLevel - 1][part]);
      }
    }
    bounds_[kLevel][run] = earliest;
    return std::nullopt;
  }

  std::array<std::deque<LeaseTime>, kLevels> bounds_;  // A deque grows without a pause.
  std::vector<std::pair<Position, LeaseTime>> fresh_;  // Noted, but not yet in the bounds.
  LeaseTime fresh_bound_ = LeaseTime::max();
};

}  // namespace tidelock::leases
