#include "leases/containers/background_encoder.h"

#include <pthread.h>

#include <system_error>
#include <utility>

#include "base/background_thread.h"

namespace tidelock::leases {

BackgroundEncoder::BackgroundEncoder(bool uses_thread) {
  try {
    if (uses_thread) thread_ = start_background_thread([this] { work(); });
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the owner runs them all.
  }
}

BackgroundEncoder::~BackgroundEncoder() {
  if (!thread_.joinable()) return;
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_one();
  thread_.join();
}

void BackgroundEncoder::refill(const std::function<Encode()>& next) {
  if (added_ - taken_ > tasks_.size() / 2) return;  // Each refill wakes the thread.
  std::size_t end = added_;
  for (; end < taken_ + tasks_.size(); ++end) {
    Encode encode = next();
    if (!encode) break;
    const std::lock_guard lock(at(end).mutex);
    at(end).encode = std::move(encode);
  }
  if (end == added_) return;
  {
    const std::lock_guard lock(mutex_);
    added_ = end;
  }
  changed_.notify_one();
}

bool BackgroundEncoder::is_ready() {
  if (empty()) return false;
  const std::unique_lock lock(at(taken_).mutex, std::try_to_lock);
  return lock && !at(taken_).encode;
}

Bytes BackgroundEncoder::take() {
  Task& task = at(taken_++);
  run(task);
  return std::exchange(task.bytes, {});
}

void BackgroundEncoder::run(Task& task) {
  const std::lock_guard lock(task.mutex);
  if (task.encode) std::exchange(task.encode, {})(task.bytes);
}

// If it has fallen a whole ring behind, it finds later tasks in those places, which is as good.
void BackgroundEncoder::work() {
  ::pthread_setname_np(::pthread_self(), "encoder");
  std::size_t next = 0;
  for (std::unique_lock lock(mutex_); !stopping_; lock.lock()) {
    changed_.wait(lock, [&] { return stopping_ || next < added_; });
    const std::size_t end = added_;
    lock.unlock();
    for (; next < end && !stopping_; ++next) run(at(next));
  }
}

}  // namespace tidelock::leases
