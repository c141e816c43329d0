#pragma once

#include <string>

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

  explicit CrashReporter(std::string server);
  CrashReporter(const CrashReporter&) = delete;
  ~CrashReporter();

  // Writes that line, unless this thread is executing no slot. Safe in a signal handler.
  void report() const;

 private:
  std::string server_;
};

}  // namespace tidelock::server
