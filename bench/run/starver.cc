#include "bench/run/starver.h"

#include <csignal>

#include "base/time.h"

namespace tidelock::bench {
namespace {

constexpr Duration kStopped = 12ms;
constexpr Duration kRunning = 3ms;

void starve(const std::stop_token& stop, const server::Process& victim) {
  while (!stop.stop_requested()) {
    victim.signal(SIGSTOP);
    std::this_thread::sleep_for(kStopped);
    victim.signal(SIGCONT);
    std::this_thread::sleep_for(kRunning);
  }
}

}  // namespace

Starver::Starver(server::Process victim) : thread_(starve, std::move(victim)) {}

}  // namespace tidelock::bench
