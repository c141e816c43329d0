#include "cli/cluster/daemon.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <future>
#include <optional>

#include "base/background_thread.h"
#include "cli/output.h"
#include "server/process/log.h"

namespace tidelock::cli {
namespace {

// Ends the process with `exit`, unless it is destroyed in time.
class ExitDeadline {
 public:
  explicit ExitDeadline(Exit exit)
      : met_(meet_.get_future()), thread_(start_background_thread([this, exit] { watch(exit); })) {}
  ExitDeadline(const ExitDeadline&) = delete;
  ~ExitDeadline() {
    meet_.set_value();
    thread_.join();
  }

 private:
  // It waits in steps, so that a pause of the whole process costs no line.
  void watch(Exit exit) {
    for (int step = 0; step < 10; ++step) {
      if (met_.wait_for(50ms) == std::future_status::ready) return;
    }
    ::syscall(SYS_exit_group, static_cast<int>(exit));  // A sanitizer's _exit() flushes stderr.
  }

  std::promise<void> meet_;
  std::future<void> met_;
  std::thread thread_;
};

}  // namespace

Exit run_daemon(const Options& options, std::string_view label,
                const std::function<void()>& serve) {
  std::optional<server::log::Writer> log(std::in_place, label);
  std::optional<std::string> error;
  try {
    serve();
  } catch (const std::runtime_error& thrown) {
    error = thrown.what();
  }
  const ExitDeadline deadline(error ? Exit::kError : Exit::kDone);
  log.reset();
  return error ? fail(options, Exit::kError, *error) : Exit::kDone;
}

}  // namespace tidelock::cli
