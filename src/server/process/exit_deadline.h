#pragma once

#include <future>
#include <string>
#include <thread>

namespace tidelock::server {

// Ends the process with `code`, unless it is destroyed within half a second, and before a Departure
// runs out. A supervisor waits for the exit, so that must not depend on the log or the disk.
class ExitDeadline {
 public:
  explicit ExitDeadline(int code, std::string last_words = {});
  ExitDeadline(const ExitDeadline&) = delete;
  ExitDeadline& operator=(const ExitDeadline&) = delete;
  ~ExitDeadline();

 private:
  std::promise<void> meet_;
  std::future<void> met_ = meet_.get_future();
  std::thread thread_;
};

}  // namespace tidelock::server
