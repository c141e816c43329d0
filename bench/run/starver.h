#pragma once

#include <thread>

#include "server/process/process.h"

namespace tidelock::bench {

// While it lives, `victim` runs for only 3 ms of every 15, as under a CPU quota. It uses signals,
// since a real quota needs the right to make a cgroup.
class Starver {
 public:
  explicit Starver(server::Process victim);

 private:
  std::jthread thread_;
};

}  // namespace tidelock::bench
