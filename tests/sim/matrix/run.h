// The trial of random lasting faults (faults.h), with the shipped timeouts and no storm before it.
// Every call must end within kProgressBound, and no running holder's lease may expire.
#pragma once

#include <string>
#include <string_view>

#include "sim/cluster.h"

namespace tidelock::sim {

inline constexpr std::string_view kMatrixTrial = "random lasting faults";

[[nodiscard]] Plan draw_matrix_plan(std::uint64_t seed);
void live_with_lasting_faults(Cluster& cluster);
// The plan of a failing run, without the faults that its failure does not need.
[[nodiscard]] Plan shrink(Plan plan);

}  // namespace tidelock::sim
