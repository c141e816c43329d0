#include "server/replica/execution_thread.h"

#include <pthread.h>

#include <utility>

#include "base/background_thread.h"

namespace tidelock::server {
namespace {

// Each report wakes the loop. Results then leave in GSO batches, and wait about a hundred
// microseconds.
constexpr unsigned kJobsPerUrgentReport = 16;
constexpr unsigned kJobsPerReport = 64;

}  // namespace

ExecutionThread::ExecutionThread(nopaxos::ExecutionStage& stage, const CrashReporter& reporter,
                                 const net::Waker& progress, std::function<void()> observe)
    : stage_(stage),
      reporter_(reporter),
      progress_(progress),
      observe_(std::move(observe)),
      thread_(start_background_thread([this] { run(); })) {
  ::pthread_setname_np(thread_.native_handle(), "execution");
}

ExecutionThread::~ExecutionThread() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_all();
  thread_.join();
}

// The thread wakes the loop after it has become idle, so no job that it has missed is left waiting.
bool ExecutionThread::dispatch() {
  if (!idle()) return false;
  require_no_failure();
  if (!stage_.has_work()) return false;
  if (stage_.is_brief()) {
    const CrashReporter::Scope scope(reporter_);
    while (stage_.has_work()) stage_.work();
    stage_.report();
    return true;
  }
  observe_();
  {
    const std::lock_guard lock(mutex_);
    busy_ = true;
  }
  changed_.notify_all();
  return false;
}

void ExecutionThread::wait_until_idle() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return idle(); });
  require_no_failure();
}

void ExecutionThread::require_no_failure() const {
  if (failure_) std::rethrow_exception(failure_);
}

void ExecutionThread::run() {
  for (std::unique_lock lock(mutex_);; lock.lock()) {
    changed_.wait(lock, [&] { return stopping_ || busy_; });
    if (stopping_) return;
    lock.unlock();
    try {
      work();
    } catch (...) {
      failure_ = std::current_exception();
    }
    lock.lock();
    busy_ = false;
    lock.unlock();
    changed_.notify_all();
    progress_.wake();
  }
}

void ExecutionThread::work() {
  const CrashReporter::Scope scope(reporter_);
  while (true) {
    bool urgent = false;
    for (unsigned jobs = 0;
         jobs < (urgent ? kJobsPerUrgentReport : kJobsPerReport) && stage_.has_work(); ++jobs) {
      if (stage_.work()) urgent = true;
    }
    observe_();
    stage_.report();
    if (stopping_ || !stage_.has_work()) return stage_.settle();
    progress_.wake();
  }
}

}  // namespace tidelock::server
