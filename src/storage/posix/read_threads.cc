#include "storage/posix/read_threads.h"

#include <pthread.h>

#include <algorithm>
#include <utility>

#include "base/background_thread.h"
#include "base/cores.h"

namespace tidelock::storage {
namespace {

constexpr std::size_t kMostReadThreads = 4;

}  // namespace

ReadThreads::~ReadThreads() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void ReadThreads::submit(std::packaged_task<void()> reads) {
  std::unique_lock lock(mutex_);
  queue_.push_back(std::move(reads));
  const bool all_busy = ++unfinished_ > threads_.size();
  lock.unlock();
  changed_.notify_one();
  if (!all_busy || threads_.size() >= std::min(kMostReadThreads, usable_cores())) return;
  threads_.push_back(start_background_thread([this] { run(); }));
  ::pthread_setname_np(threads_.back().native_handle(), "reader");
}

void ReadThreads::run() {
  for (std::unique_lock lock(mutex_);; --unfinished_) {
    changed_.wait(lock, [&] { return stopping_ || !queue_.empty(); });
    if (stopping_) return;
    std::packaged_task<void()> reads = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    std::exchange(reads, {})();
    waker_.wake();
    lock.lock();
  }
}

}  // namespace tidelock::storage
