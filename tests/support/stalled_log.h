#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <string>

#include "base/check.h"
#include "support/temp_folder.h"

namespace tidelock::support {

// A named pipe that is full, and that nobody reads: a log whose daemon is stuck.
class StalledLog {
 public:
  StalledLog() {
    check(::mkfifo(path().c_str(), 0600) == 0, "a pipe can be made");
    fd_ = ::open(path().c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC);
    const std::string page(4096, 'x');
    while (::write(fd_, page.data(), page.size()) > 0) continue;
  }
  StalledLog(const StalledLog&) = delete;
  ~StalledLog() { ::close(fd_); }

  [[nodiscard]] std::string path() const { return folder_.path() / "log"; }
  void become_stderr() const { ::dup2(::open(path().c_str(), O_WRONLY), STDERR_FILENO); }

 private:
  TempFolder folder_;
  int fd_ = -1;
};

}  // namespace tidelock::support
