#pragma once

#include <optional>

#include "net/descriptor.h"
#include "net/host_port.h"
#include "server/process/process.h"

namespace tidelock::server {

// Lets a user's other programs find the process that serves an address, even while it is frozen.
// Unlike a pid file it cannot go stale: it is a local socket, and the kernel names its owner.
class Nameplate {
 public:
  explicit Nameplate(const net::HostPort& served);

  [[nodiscard]] static std::optional<Process> find(const net::HostPort& served);

  // Call it now and then. Each find() waits in the socket's queue, and a full one refuses the next.
  void forget_finders() const;

 private:
  net::Descriptor socket_;
};

}  // namespace tidelock::server
