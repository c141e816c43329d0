#pragma once

#include <sched.h>

#include <cstddef>

#include "net/descriptor.h"

namespace tidelock::net {

// How many cores this process may run on.
inline std::size_t usable_cores() {
  cpu_set_t cores;
  require(::sched_getaffinity(0, sizeof cores, &cores), "count the cores");
  return CPU_COUNT(&cores);
}

}  // namespace tidelock::net
