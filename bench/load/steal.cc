#include "bench/load/steal.h"

#include <array>
#include <numeric>
#include <string>

namespace tidelock::bench {

CpuTicks read_cpu_ticks(std::istream&& proc_stat) {
  // Steal is the eighth. The two after it, for guests, are included in the first two.
  std::array<std::uint64_t, 8> ticks{};
  std::string label;
  proc_stat >> label;
  for (std::uint64_t& each : ticks) proc_stat >> each;
  return {ticks.back(), std::reduce(ticks.begin(), ticks.end())};
}

double steal_percent(CpuTicks from, CpuTicks to) {
  if (to.total <= from.total) return 0;
  return 100 * static_cast<double>(to.stolen - from.stolen) /
         static_cast<double>(to.total - from.total);
}

}  // namespace tidelock::bench
