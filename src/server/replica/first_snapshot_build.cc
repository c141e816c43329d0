#include "server/replica/first_snapshot_build.h"

#include <pthread.h>

#include <ctime>
#include <utility>

#include "base/background_thread.h"

namespace tidelock::server {

FirstSnapshotBuild::FirstSnapshotBuild(std::function<Bytes()> make)
    : task_(std::move(make)),
      made_(task_.get_future()),
      thread_(start_background_thread([this] { task_(); })) {}

// A thread that has ended has no clock.
Duration FirstSnapshotBuild::take_cpu_time() {
  clockid_t clock{};
  timespec used{};
  if (::pthread_getcpuclockid(thread_.native_handle(), &clock) != 0 ||
      ::clock_gettime(clock, &used) != 0) {
    return {};
  }
  const Duration all = std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
  return all - std::exchange(taken_, all);
}

}  // namespace tidelock::server
