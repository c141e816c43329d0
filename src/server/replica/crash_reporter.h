#pragma once

#include <functional>
#include <string>

#include "protocol/entry.h"

namespace tidelock::server {

// Logs the slot and the request that the state machine was executing when it crashed. There can be
// only one at a time.
class CrashReporter {
 public:
  // While this lives, its thread runs the state machine. A fatal signal there is reported, and so
  // is an exception that ends the scope.
  class Scope {
   public:
    explicit Scope(const CrashReporter& reporter);
    Scope(const Scope&) = delete;
    ~Scope();
  };

  using Tell = std::function<void(nopaxos::Slot)>;  // It must be safe in a signal handler.

  explicit CrashReporter(std::string server, Tell tell = {});
  CrashReporter(const CrashReporter&) = delete;
  ~CrashReporter();

  // Writes that line and tells of it, unless this thread is executing no slot. Safe in a signal
  // handler.
  void report() const;

 private:
  std::string server_;
  Tell tell_;
};

}  // namespace tidelock::server
