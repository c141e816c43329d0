#include "api/callback_thread.h"

#include "base/check.h"

namespace tidelock::api {

void CallbackThread::run(std::function<void()> task) {
  std::unique_lock lock(mutex_);
  if (stopped_) {
    lock.unlock();
    return task();
  }
  tasks_.push_back(std::move(task));
  changed_.notify_one();
}

void CallbackThread::stop() {
  if (!thread_.joinable()) return;
  check(std::this_thread::get_id() != thread_.get_id(), "no callback destroys its own client");
  std::unique_lock lock(mutex_);
  stopping_ = true;
  changed_.notify_one();
  lock.unlock();
  thread_.join();
}

void CallbackThread::serve() {
  std::unique_lock lock(mutex_);
  while (!stopped_) {
    changed_.wait(lock, [this] { return stopping_ || !tasks_.empty(); });
    std::deque batch = std::exchange(tasks_, {});
    stopped_ = batch.empty();
    lock.unlock();
    for (; !batch.empty(); batch.pop_front()) batch.front()();
    lock.lock();
  }
}

}  // namespace tidelock::api
