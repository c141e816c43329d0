#include "cli/run/user_namespace.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <array>
#include <fstream>
#include <string>

#include "base/error.h"
#include "net/poller.h"

namespace tidelock::cli {
namespace {

void write_setting(const std::string& file, const std::string& text) {
  const net::Descriptor fd(::open(file.c_str(), O_WRONLY | O_CLOEXEC), "set up a user namespace");
  net::require(::write(fd.get(), text.data(), text.size()), "set up a user namespace");
}

// A child's folder in /proc, which may be that of an outer PID namespace, with other numbers.
std::string folder_of(pid_t child) {
  const net::Descriptor handle(static_cast<int>(::syscall(SYS_pidfd_open, child, 0)),
                               "watch a child");
  std::ifstream info(fmt::format("/proc/self/fdinfo/{}", handle.get()));
  for (std::string word; info >> word;) {
    if (word == "Pid:" && info >> word) return "/proc/" + word;
  }
  throw Error("cannot find a child in /proc");
}

// Maps each id that we have to itself.
void map_all(pid_t reaper, std::string_view map) {
  std::ifstream ours(fmt::format("/proc/self/{}", map));
  std::string text;
  for (std::uint64_t first = 0, outside = 0, count = 0; ours >> first >> outside >> count;) {
    text += fmt::format("{0} {0} {1}\n", first, count);
  }
  write_setting(fmt::format("{}/{}", folder_of(reaper), map), text);
}

}  // namespace

UserNamespace::UserNamespace() {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3, .pid = 0};
  std::array<__user_cap_data_struct, 2> sets{};
  net::require(::syscall(SYS_capget, &header, sets.data()), "read capabilities");
  effective_ = std::uint64_t{sets[1].effective} << 32U | sets[0].effective;
}

bool UserNamespace::needs_all_ids() const {
  const bool overrides_permissions =
      has(CAP_DAC_OVERRIDE) || has(CAP_DAC_READ_SEARCH) || has(CAP_CHOWN) || has(CAP_FOWNER);
  const bool changes_ids = user_ == 0 && has(CAP_SETUID) && has(CAP_SETGID) && has(CAP_SETFCAP);
  return overrides_permissions || changes_ids;
}

void UserNamespace::set_up_from_outside(pid_t reaper, int socket) const {
  if (!needs_all_ids()) return;
  bool mapped = user_ == 0;  // Any other user's capabilities end at the command's exec.
  try {
    if (mapped) map_all(reaper, "uid_map");
    if (mapped) map_all(reaper, "gid_map");
  } catch (const Error&) {
    mapped = false;
  }
  ::send(socket, &mapped, sizeof mapped, MSG_NOSIGNAL);
}

void UserNamespace::set_up_from_inside(int socket) const {
  if (needs_all_ids()) {
    bool mapped = false;
    ::recv(socket, &mapped, sizeof mapped, 0);
    if (!mapped) {
      throw Error("without CAP_SYS_ADMIN, the command would lose its access to other users' files");
    }
  } else {
    write_setting("/proc/self/setgroups", "deny");
    write_setting("/proc/self/uid_map", fmt::format("{0} {0} 1", user_));
    write_setting("/proc/self/gid_map", fmt::format("{0} {0} 1", group_));
  }
  // A new user namespace begins with every capability, and only root keeps them at an exec. For
  // another user, a smaller bounding set would only stop programs with file capabilities.
  if (user_ != 0) return;
  for (int capability = 0; ::prctl(PR_CAPBSET_READ, capability) >= 0; ++capability) {
    if (!has(capability)) net::require(::prctl(PR_CAPBSET_DROP, capability), "drop a capability");
  }
}

}  // namespace tidelock::cli
