#include "server/process/departure.h"

#include <atomic>
#include <csignal>

#include "server/process/log.h"

namespace tidelock::server {
namespace {

// It wakes nobody: every server takes a turn at least every other heartbeat.
std::atomic<bool> signalled = false;
std::atomic<Instant> exit_at = kNever;

}  // namespace

Departure::Departure() {
  std::signal(SIGTERM, [](int) { signalled = true; });
}

void Departure::request() { signalled = true; }

bool Departure::requested(Instant now) {
  if (signalled && !requested_at_) {
    log::info("handing over before stopping");
    requested_at_ = now;
    exit_at = now + kForLastWrites;
  }
  return requested_at_.has_value();
}

bool Departure::must_exit(Instant now) { return now >= exit_at.load(); }

}  // namespace tidelock::server
