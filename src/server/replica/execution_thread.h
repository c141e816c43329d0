#pragma once

#include <atomic>
#include <condition_variable>
#include <exception>
#include <functional>
#include <mutex>
#include <thread>

#include "net/poller.h"
#include "nopaxos/execution_stage.h"
#include "server/replica/crash_reporter.h"

namespace tidelock::server {

// Runs a replica's execution stage. The loop does brief work itself, so a light load wakes no other
// thread. A loop that falls behind finds more work at each turn, and then this thread takes it. The
// thread never spins. All calls are for the loop.
class ExecutionThread {
 public:
  // `observe` may read the state machine. It is called before the thread takes over, and on the
  // thread before each report of finished jobs.
  ExecutionThread(nopaxos::ExecutionStage& stage, const CrashReporter& reporter,
                  const net::Waker& progress, std::function<void()> observe);
  ~ExecutionThread();

  // Sees to the stage's jobs. Returns true if it has done them itself; otherwise the thread wakes
  // `progress` as it goes. Throws whatever the state machine threw.
  bool dispatch();
  // If so, the loop may use the stage and the state machine until the next dispatch().
  [[nodiscard]] bool idle() const { return !busy_.load(std::memory_order_acquire); }
  void wait_until_idle();

 private:
  void require_no_failure() const;
  void run();
  void work();

  nopaxos::ExecutionStage& stage_;
  const CrashReporter& reporter_;
  const net::Waker& progress_;
  std::function<void()> observe_;

  std::mutex mutex_;  // For changes of the next two.
  std::atomic<bool> busy_ = false;
  std::atomic<bool> stopping_ = false;
  std::condition_variable changed_;
  std::exception_ptr failure_;  // Set while the thread is busy.
  std::thread thread_;
};

}  // namespace tidelock::server
