#pragma once

#include <string>

#include "nopaxos/execution.h"

namespace tidelock::server {

// While this lives, a fatal signal on the constructing thread first logs the slot and the request
// that the state machine was executing. There can be only one at a time.
class CrashReporter {
 public:
  CrashReporter(std::string server, const nopaxos::Execution& execution);
  CrashReporter(const CrashReporter&) = delete;
  ~CrashReporter();

  // Writes that line, unless no slot is being executed. Safe in a signal handler.
  void report() const;

 private:
  std::string server_;
  const nopaxos::Execution& execution_;
};

}  // namespace tidelock::server
