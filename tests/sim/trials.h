// The promises of progress. Safety must hold through any storm, but these hold only when most of
// the cluster is sound, so each trial makes one kind of trouble in an otherwise calm world.
#pragma once

#include <span>
#include <string_view>

#include "sim/cluster.h"

namespace tidelock::sim {

// After a storm: a sufficient majority and one sequencer serve, though all the others stay dead.
void recover_with_a_majority(Cluster& cluster);

struct Trial {
  enum class Load { kSometimes, kNever, kAlways };

  std::string_view name;
  void (*run)(Cluster& settled);
  int weight;  // The long ones are chosen less often.
  Load load = Load::kSometimes;
};
[[nodiscard]] std::span<const Trial> trials();

}  // namespace tidelock::sim
