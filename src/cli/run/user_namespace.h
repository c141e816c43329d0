// Keeps the command who it was, in the user namespace that a wrapper without CAP_SYS_ADMIN needs.
#pragma once

#include <unistd.h>

#include <cstdint>

namespace tidelock::cli {

// Make it before the fork. A capability reaches only the files whose owners are mapped, and only a
// process outside the namespace can map others than itself.
class UserNamespace {
 public:
  UserNamespace();

  // For the wrapper, given its end of the socket.
  void set_up_from_outside(pid_t reaper, int socket) const;
  // For the reaper. Throws Error if the command would lose its access to files.
  void set_up_from_inside(int socket) const;

 private:
  [[nodiscard]] bool has(int capability) const { return ((effective_ >> capability) & 1U) != 0; }
  [[nodiscard]] bool needs_all_ids() const;

  uid_t user_ = ::geteuid();
  gid_t group_ = ::getegid();
  std::uint64_t effective_ = 0;  // The wrapper's capabilities.
};

}  // namespace tidelock::cli
