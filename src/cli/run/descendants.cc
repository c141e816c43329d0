#include "cli/run/descendants.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <filesystem>
#include <map>
#include <thread>

#include "base/time.h"
#include "cli/proc.h"
#include "net/descriptor.h"

namespace tidelock::cli {
namespace {

// Not from stat, which can wait for a process that is stuck.
pid_t parent_of(pid_t pid) {
  constexpr const char* kLabel = "\nPPid:";
  std::array<char, 512> status{};
  const int fd = ::open(fmt::format("/proc/{}/status", pid).c_str(), O_RDONLY | O_CLOEXEC);
  if (fd < 0) return 0;
  std::ignore = ::read(fd, status.data(), status.size() - 1);
  ::close(fd);
  const char* line = std::strstr(status.data(), kLabel);
  return line == nullptr ? 0
                         : static_cast<pid_t>(std::strtol(line + std::strlen(kLabel), nullptr, 10));
}

// A process that cannot die yet keeps its children, so they never fall to us.
void kill_whole_tree() {
  std::multimap<pid_t, pid_t> children;
  for (const pid_t pid : numbers_in("/proc")) children.emplace(parent_of(pid), pid);
  for (std::vector<pid_t> parents{::getpid()}; !parents.empty();) {
    const auto child = children.extract(parents.back());
    if (child.empty()) {
      parents.pop_back();
    } else {
      ::kill(child.mapped(), SIGKILL);
      parents.push_back(child.mapped());
    }
  }
}

}  // namespace

bool proc_is_ours() {
  std::error_code ignored;
  return std::filesystem::read_symlink("/proc/self", ignored) == std::to_string(::getpid());
}

// Not from /proc/self/task/*/children, which some kernels lack. The highest ids come first: they
// are usually the newest, and a process that keeps forking escapes a list that has had time to age.
void kill_children(Killer killer) {
  const std::vector<pid_t> all = numbers_in("/proc");
  std::for_each(all.rbegin(), all.rend(), [killer](pid_t pid) {
    siginfo_t info{};
    const bool ours = ::waitid(P_PID, pid, &info, WEXITED | WNOHANG | WNOWAIT) == 0;
    if (!ours) return;
    ::kill(pid, SIGKILL);
    // No fork escapes the kill of a group, and a child that has exited still names its group.
    const bool is_daemon = killer == Killer::kReaper && ::getsid(pid) != ::getsid(0);
    if (const pid_t group = is_daemon ? ::getpgid(pid) : 0; group > 1) ::kill(-group, SIGKILL);
  });
}

// The children of each one that dies become ours, for the next round.
void kill_descendants(Killer killer) {
  constexpr int kRoundsPerSearch = 8;  // The search is slower, and seldom needed.
  pid_t reaped = 0;
  for (int round = 1; reaped >= 0; ++round, std::this_thread::sleep_for(1ms)) {
    kill_children(killer);
    if (round % kRoundsPerSearch == 0) kill_whole_tree();
    while ((reaped = ::waitpid(-1, nullptr, WNOHANG)) > 0) continue;
  }
}

void signal_on_hangup(int fd, pid_t target, int number) {
  net::require(::fcntl(fd, F_SETOWN, target), "ask for a signal");
  net::require(::fcntl(fd, F_SETSIG, number), "ask for a signal");
  net::require(::fcntl(fd, F_SETFL, O_ASYNC), "ask for a signal");
}

}  // namespace tidelock::cli
