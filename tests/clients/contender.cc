// The C++ client's part in contest.cc, which says what it must do.
#include <fmt/core.h>

#include <cstdlib>
#include <random>
#include <thread>

#include "tidelock/client.h"

namespace {

using namespace std::chrono_literals;
using tidelock::Clock;

constexpr int kNames = 8;
constexpr auto kTtl = 300ms;

enum Manner { kRelease, kTransfer, kLetExpire, kManners };

unsigned draw(unsigned below) { return std::random_device()() % below; }

// Says what it believed, and returns how long it could have gone on.
Clock::time_point hold(const std::string& name, tidelock::Lease& lease, bool to_the_end) {
  const Clock::time_point from = Clock::now();
  std::this_thread::sleep_for(draw(200) * 1ms);
  if (to_the_end) {
    static_cast<void>(lease.renew().wait());
    std::this_thread::sleep_for(kTtl);
  }
  const Clock::time_point safe_until = lease.safe_until();
  fmt::print("belief {} {} {} {}\n", name, lease.token(), from.time_since_epoch().count(),
             std::min(safe_until, Clock::now()).time_since_epoch().count());
  return safe_until;
}

void contend(tidelock::Client& client, const std::string& name) {
  const unsigned manner = draw(kManners);
  auto lease =
      client.acquire(name, {.ttl = kTtl, .wait = 2s, .auto_renew = manner != kLetExpire}).wait();
  if (lease && manner == kTransfer) {
    hold(name, lease.value(), false);
    auto ticket = lease->transfer().wait();
    if (!ticket) return;
    lease = client.redeem(ticket.value(), {.ttl = kTtl}).wait();
  }
  if (!lease) return;
  const Clock::time_point safe_until = hold(name, lease.value(), manner == kLetExpire);
  if (manner == kLetExpire) return static_cast<void>(lease->detach());
  const auto released = lease->release().wait();
  if (!released && released.failure().code == tidelock::Failure::Code::kGone &&
      Clock::now() < safe_until) {
    fmt::print("gone while safe\n");
  }
}

}  // namespace

int main(int argc, char** argv) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  tidelock::Client client(
      {.config_file = std::getenv("TIDELOCK_CONFIG"), .retry_for = 200ms, .resolve_for = 400ms});
  if (argc > 1) {
    auto lease = client.acquire(argv[1], {.wait = tidelock::LeaseOptions::kForever}).wait();
    hold(argv[1], lease.value(), false);
    return 0;
  }
  for (int i = 0; i < kNames; ++i) {
    std::thread([&client, i] {
      for (;;) contend(client, fmt::format("contest/{}", i));
    }).detach();
  }
  for (;;) {
    auto watch = client.watch("contest/", {.after = 0}).wait();
    while (watch) {
      auto news = watch->next().wait();
      if (!news) continue;
      for (const tidelock::Change& change : news->changes) {
        fmt::print("change {} {} {} {}\n", change.revision, static_cast<int>(change.kind),
                   change.name, change.token);
      }
    }
  }
}
