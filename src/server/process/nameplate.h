#pragma once

#include <optional>

#include "net/address.h"
#include "net/descriptor.h"
#include "server/process/process.h"

namespace tidelock::server {

// Lets a user's other programs find the process that serves an address, even while it is frozen.
// Unlike a pid file it cannot go stale: it is a local socket, and the kernel names its owner.
class Nameplate {
 public:
  explicit Nameplate(const net::Address& served);

  [[nodiscard]] static std::optional<Process> find(const net::Address& served);

 private:
  net::Descriptor socket_;
};

}  // namespace tidelock::server
