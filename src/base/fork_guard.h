#pragma once

// A forked child has the locks of its parent's other threads, and nobody to release them. So fork()
// waits while any thread has one of these guards. They must not nest.

namespace tidelock {

// For a short call that takes another library's global locks.
class ForkGuard {
 public:
  ForkGuard();
  ~ForkGuard();
  ForkGuard(const ForkGuard&) = delete;
  ForkGuard& operator=(const ForkGuard&) = delete;
};

// For getaddrinfo. A fork waits only for its first 250 ms: after that it is waiting for a name
// server, and holds no lock.
class LookupGuard {
 public:
  LookupGuard();
  ~LookupGuard();
  LookupGuard(const LookupGuard&) = delete;
  LookupGuard& operator=(const LookupGuard&) = delete;
};

}  // namespace tidelock
