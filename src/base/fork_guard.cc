#include "base/fork_guard.h"

#include <pthread.h>

#include <atomic>
#include <chrono>
#include <mutex>
#include <thread>

namespace tidelock {
namespace {

using Clock = std::chrono::steady_clock;
constexpr std::chrono::milliseconds kLookupTimeout{250};

// Not a shared_mutex, which the child could not unlock.
constinit std::mutex entrance;
constinit std::atomic<int> guards = 0;
constinit std::atomic<int> lookups = 0;
constinit Clock::time_point patient_until;  // Under `entrance`.

void before_fork() {
  entrance.lock();
  while (guards != 0 || (lookups != 0 && Clock::now() < patient_until)) {
    std::this_thread::sleep_for(std::chrono::microseconds(50));
  }
}

void in_parent() { entrance.unlock(); }

void in_child() {
  lookups = 0;
  entrance.unlock();
}

[[maybe_unused]] const int kRegistered = ::pthread_atfork(before_fork, in_parent, in_child);

}  // namespace

ForkGuard::ForkGuard() {
  const std::lock_guard lock(entrance);
  ++guards;
}

ForkGuard::~ForkGuard() { --guards; }

LookupGuard::LookupGuard() {
  const std::lock_guard lock(entrance);
  patient_until = Clock::now() + kLookupTimeout;
  ++lookups;
}

LookupGuard::~LookupGuard() { --lookups; }

}  // namespace tidelock
