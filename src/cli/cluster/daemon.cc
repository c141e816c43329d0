#include "cli/cluster/daemon.h"

#include <optional>

#include "cli/output.h"
#include "server/process/exit_deadline.h"
#include "server/process/log.h"

namespace tidelock::cli {

Exit run_daemon(const Options& options, std::string_view label,
                const std::function<void()>& serve) {
  std::optional<server::log::Writer> log(std::in_place, label);
  std::optional<std::string> error;
  try {
    serve();
  } catch (const std::runtime_error& thrown) {
    error = thrown.what();
  }
  const server::ExitDeadline deadline(static_cast<int>(error ? Exit::kError : Exit::kDone));
  log.reset();
  return error ? fail(options, Exit::kError, *error) : Exit::kDone;
}

}  // namespace tidelock::cli
