// The process between `tidelock run` and its command, to which all that the command starts falls.
#pragma once

#include <csignal>
#include <cstdint>
#include <string>
#include <vector>

#include "net/descriptor.h"

namespace tidelock::cli {

struct Job {
  std::vector<std::string> command;
  std::string lease_name;
  bool in_namespace = true;
  sigset_t signal_mask{};  // For the command.
};

// What the wrapper sends. Hanging up means: kill them all.
struct Order {
  enum class Kind : std::uint64_t {
    kDeadline,  // Kill them all at this time, in nanoseconds of Clock, unless another comes first.
    kStart,     // Start the command, with this token.
    kSignal,    // Send the command this signal.
  };
  Kind kind = Kind::kDeadline;
  std::uint64_t value = 0;
};

// The reaper's one message, if it is not what went wrong.
inline constexpr std::string_view kReady = "ready";

// Forks the reaper, which closes `wrapper_end` and talks on `reaper_end`. It exits, with the
// command's code, only when it has no descendants left. Returns -1 and sets errno if it cannot.
[[nodiscard]] pid_t fork_reaper(const Job& job, const net::Descriptor& wrapper_end,
                                const net::Descriptor& reaper_end);

// For a subreaper. Returns when they are all gone.
void kill_descendants();

// As a shell gives it, for a status from wait().
[[nodiscard]] int exit_code_of(int status);

}  // namespace tidelock::cli
