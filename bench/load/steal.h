// The time that a virtual machine wanted to run, and its host ran something else.
#pragma once

#include <cstdint>
#include <istream>

namespace tidelock::bench {

// Of all the machine's cores, since it booted.
struct CpuTicks {
  std::uint64_t stolen = 0;
  std::uint64_t total = 0;
};
[[nodiscard]] CpuTicks read_cpu_ticks(std::istream&& proc_stat);

[[nodiscard]] double steal_percent(CpuTicks from, CpuTicks to);

}  // namespace tidelock::bench
