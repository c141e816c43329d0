#include "storage/posix/write_thread.h"

#include <pthread.h>

namespace tidelock::storage {

WriteThread::WriteThread(const char* name, const Directory& directory, Pause pause,
                         const net::Waker& waker)
    : writer_(directory), pause_(std::move(pause)), waker_(waker), thread_([this] { run(); }) {
  ::pthread_setname_np(thread_.native_handle(), name);
}

WriteThread::~WriteThread() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_one();
  thread_.join();
}

Ticket WriteThread::submit(DiskWrite write) {
  {
    const std::lock_guard lock(mutex_);
    queue_.push_back(std::move(write));
  }
  changed_.notify_one();
  return ++submitted_;
}

Ticket WriteThread::finished() const {
  if (failed_) std::rethrow_exception(failure_);
  return finished_;
}

void WriteThread::run() {
  try {
    while (const std::optional<DiskWrite> write = next()) {
      writer_.write(*write);
      finished_ = finished_.load().next();
      waker_.wake();
    }
  } catch (const std::exception&) {
    // Never try again: after a failed sync, the kernel may report success for data that it dropped.
    failure_ = std::current_exception();
    failed_ = true;
    waker_.wake();
  }
}

std::optional<DiskWrite> WriteThread::next() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return stopping_ || !queue_.empty(); });
  if (stopping_) return std::nullopt;
  const Duration pause = pause_(queue_.front());
  if (pause > 0ns && changed_.wait_for(lock, pause, [&] { return stopping_; })) return std::nullopt;
  std::optional<DiskWrite> write = std::move(queue_.front());
  queue_.pop_front();
  return write;
}

}  // namespace tidelock::storage
