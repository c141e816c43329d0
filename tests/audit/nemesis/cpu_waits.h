#pragma once

#include <sys/types.h>

#include <map>
#include <mutex>
#include <string>
#include <thread>

#include "audit/recorder/history.h"

namespace tidelock::audit {

// Records when a thread of a watched process was ready to run but had no CPU, as the kernel counts
// it. It watches from outside, so a library that is busy or blocked gets no excuse from it.
class CpuWaits {
 public:
  explicit CpuWaits(History& history);

  void watch(const std::string& name, pid_t pid);  // Replaces any earlier process of that name.

 private:
  struct Watched {
    pid_t pid = 0;
    std::map<std::string, std::int64_t> waited;  // By thread, in all.
  };

  void sample(std::int64_t machine_paused);

  History& history_;
  std::mutex mutex_;
  std::map<std::string, Watched> watched_;
  std::jthread thread_;
};

}  // namespace tidelock::audit
