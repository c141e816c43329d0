#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "bench/plan/names.h"
#include "bench/plan/workload.h"

namespace tidelock::bench {

// All that decides what a run offers. The load machines of one run have the same.
struct Recipe {
  std::string workload;  // The file's text.
  std::uint64_t seed = 0;
  double rate_factor = 1;
  std::string tag;  // See Names.

  friend bool operator==(const Recipe&, const Recipe&) = default;
};

// One of several equal parts: a machine's among the load machines, or a worker's among all workers.
struct Share {
  std::uint32_t index = 0;
  std::uint32_t among = 1;

  [[nodiscard]] Share split(Share part) const {
    return {index + among * part.index, among * part.among};
  }
  // Of things that are dealt out in turn.
  [[nodiscard]] std::uint32_t of(std::uint32_t things) const {
    return (things + among - 1 - index) / among;
  }
  // For the next kind of things, whose dealing goes on where that of these ended. Or else the first
  // parts would get all of each kind that has few.
  [[nodiscard]] Share after(std::uint32_t things) const {
    return {(index + among - things % among) % among, among};
  }
};

struct Plan {
  // `source` names the workload in errors.
  Plan(const Recipe& recipe, const std::string& source)
      : recipe(recipe),
        workload(parse_workload(recipe.workload, source)),
        names(workload, recipe.tag) {
    for (Population& each : workload.populations) each.ops_per_second *= recipe.rate_factor;
    workload.network.server_datagrams_per_second *= recipe.rate_factor;
  }

  Recipe recipe;
  Workload workload;
  Names names;
  std::optional<std::uint32_t> workers;  // On this machine. Otherwise as many as suit it.
};

}  // namespace tidelock::bench
