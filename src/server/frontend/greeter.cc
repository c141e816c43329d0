#include "server/frontend/greeter.h"

#include <pthread.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "net/clock.h"

namespace tidelock::server {
namespace {

constexpr Duration kCollectInterval = 500us;
constexpr int kWelcomesInTheMean = 1024;
// The rest of its time works off bursts. A client that waits for 20 ms sends another hello.
constexpr double kLoad = 0.85;

}  // namespace

bool Greeter::add(const net::Address& to, seal::Welcome welcome) {
  if (uncollected_ == kMaxWaiting) return false;
  ++uncollected_;
  if (!thread_.joinable()) {
    thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
  }
  const std::scoped_lock lock(mutex_);
  waiting_.push_back({to, std::move(welcome), {}});
  return true;
}

// It wakes the thread, so that a turn's hellos cost one system call.
Instant Greeter::collect(Instant now, Send send) {
  if (uncollected_ == 0) return kNever;
  std::unique_lock lock(mutex_);
  const std::vector<Job> sealed = std::exchange(sealed_, {});
  const bool some_wait = !waiting_.empty();
  lock.unlock();
  if (some_wait) has_work_.notify_one();
  for (const Job& job : sealed) send(job.to, job.datagram);
  uncollected_ -= sealed.size();
  return uncollected_ == 0 ? kNever : now + kCollectInterval;
}

void Greeter::run(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "greeter");
  Duration mean = std::chrono::round<Duration>(kLoad * Duration(1s) / pace());
  std::unique_lock lock(mutex_);
  while (has_work_.wait(lock, stop, [this] { return !waiting_.empty(); })) {
    for (Job& job : std::exchange(waiting_, {})) {
      lock.unlock();
      const Instant began = net::now();
      std::ignore = job.welcome.seal(job.datagram);
      mean += (net::now() - began - mean) / kWelcomesInTheMean;
      pace_.store(static_cast<std::uint32_t>(kLoad * Duration(1s) / std::max(mean, 1ns)),
                  std::memory_order_relaxed);
      lock.lock();
      sealed_.push_back(std::move(job));
    }
  }
}

}  // namespace tidelock::server
