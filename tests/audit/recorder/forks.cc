#include "audit/recorder/forks.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "audit/recorder/witness.h"

namespace tidelock::audit {
namespace {

using namespace std::chrono_literals;

void extend_validity(const Held& held, Millis length, History& history) {
  const std::int64_t since = now();
  const std::int64_t until = nanoseconds(held.lease.safe_until());
  std::this_thread::sleep_for(length);
  if (until <= since) return;
  history.add({{"op", "belief"},
               {"name", held.claim.name},
               {"client", "fork"},
               {"token", held.lease.token()},
               {"limit", 1},
               {"sent", since},
               {"ended", std::min(until, now())}});
}

void job(const std::filesystem::path& config_file, const std::optional<Held>& inherited,
         History& history) {
  if (inherited) extend_validity(*inherited, 10ms, history);  // It must not be safe.
  Witness witness({config_file}, history);
  if (const auto held = witness.acquire("duty/fork", {.ttl = 3s}))
    extend_validity(*held, 600ms, history);
}

}  // namespace

void fork_jobs(const std::filesystem::path& config_file, const std::filesystem::path& folder,
               History& history) {
  const sigset_t stop = block_sigterm();
  Witness runner({config_file}, history);
  const int home = ::open("/proc/self/ns/pid", O_RDONLY);
  const timespec pause{.tv_nsec = 100'000'000};
  for (int pair = 0; ::sigtimedwait(&stop, nullptr, &pause) < 0; ++pair) {
    const std::optional<Held> own = runner.acquire("duty/parent", {.ttl = 3s});
    const std::array<std::string, 2> jobs{history.unique_word(), history.unique_word()};
    for (const std::string& name : jobs) {
      if (pair % 2 == 0 && ::unshare(CLONE_NEWPID) != 0) throw std::runtime_error("no namespace");
      if (::fork() == 0) {
        job(config_file, own, *std::make_unique<History>(folder, name));
        ::_exit(0);
      }
      if (::setns(home, CLONE_NEWPID) != 0) throw std::runtime_error("no way back");
      if (own) extend_validity(*own, 200ms, history);
    }
    while (::wait(nullptr) > 0) continue;
  }
}

}  // namespace tidelock::audit
