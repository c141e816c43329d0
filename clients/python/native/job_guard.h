// Stops the job that a pool's worker process is running, before the job's leases can pass on.
//
// Its thread needs neither the interpreter's lock nor the program that submitted the job, and the
// kill needs no thread at all. See journal/bugs/a-pool-worked-beside-the-next-holder.md.
#pragma once

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <memory>
#include <mutex>
#include <stdexcept>
#include <thread>
#include <utility>
#include <vector>

#include "api/lease_fence.h"
#include "base/background_thread.h"
#include "net/clock.h"
#include "shared_words.h"

namespace tidelock::python {

class JobGuard {
 public:
  // What one block allows. `_process_call.Term` says what the fields mean.
  struct Term {
    SharedTime safe_until;
    SharedTime permit;
    Instant grace;
    Duration notice;
    Instant end = Instant::min();
  };

  // Sends `signal` to the calling thread when a term's notice begins, and SIGKILL at its end.
  static std::shared_ptr<JobGuard> start(std::vector<Term> terms, int signal) {
    auto guard = std::make_shared<JobGuard>(std::move(terms), signal);
    const std::scoped_lock lock(guard->mutex_);
    start_background_thread([guard] { guard->watch(); }).detach();
    const Result<Fenced> fenced = guard->fence_.raise(guard->read_terms().kill_at);
    guard->has_ended_ = !fenced;
    if (!fenced) throw std::runtime_error(fenced.failure().message);
    return guard;
  }
  JobGuard(std::vector<Term> terms, int signal) : terms_(std::move(terms)), signal_(signal) {}

  // No signal follows this. It does not wait for the thread, which on a busy machine takes long.
  void end() {
    const std::scoped_lock lock(mutex_);
    has_ended_ = true;
    fence_.lower();
    ending_.notify_one();
  }

 private:
  static constexpr Duration kLongestNap = 50ms;
  static constexpr Duration kFarAhead = 24h;

  struct Times {
    Instant cancel_at;
    Instant kill_at;
  };

  Times read_terms() {
    const Instant now = net::now_counting_suspend();
    Times times{now + kFarAhead, now + kFarAhead};
    std::erase_if(terms_, [](const Term& term) { return term.permit.read() == kNever; });
    for (Term& term : terms_) {
      // A lease that ends early leaves the job its notice, as far as that was promised.
      term.end = std::max({term.safe_until.read().value_or(term.grace), term.grace,
                           std::min(term.end, now + term.notice)});
      times.cancel_at = std::min(times.cancel_at, term.end - term.notice);
      times.kill_at = std::min(times.kill_at, term.end);
    }
    return times;
  }

  void watch() {
    bool is_cancelled = false;
    std::unique_lock lock(mutex_);
    for (Duration nap{}; !ending_.wait_for(lock, nap, [this] { return has_ended_; });) {
      const auto [cancel_at, kill_at] = read_terms();
      fence_.move_to(kill_at);
      const Duration left = cancel_at - net::now_counting_suspend();
      if (left <= 0ns && !std::exchange(is_cancelled, true)) ::pthread_kill(job_, signal_);
      nap = is_cancelled ? kLongestNap : std::min(left, kLongestNap);
    }
  }

  std::mutex mutex_;  // It guards the rest.
  std::vector<Term> terms_;
  int signal_;
  pthread_t job_ = ::pthread_self();
  api::Fence fence_;
  bool has_ended_ = false;
  std::condition_variable ending_;
};

// Calls a function under a JobGuard. No signal handler can run between the two, so none leaks it.
inline PyObject* call_guarded(PyObject*, PyObject* arguments) {
  PyObject* function = nullptr;
  PyObject* listed = nullptr;
  int signal = 0;
  if (!parse(arguments, "OO!i", &function, &PyList_Type, &listed, &signal)) return nullptr;
  try {
    std::vector<JobGuard::Term> terms;
    for (Py_ssize_t index = 0; index < PyList_Size(listed); ++index) {
      Address until;
      Address permit;
      long long grace = 0;
      long long notice = 0;
      if (!parse(PyList_GetItem(listed, index), "(iIL)(iIL)LL", &until.segment, &until.word,
                 &until.serial, &permit.segment, &permit.word, &permit.serial, &grace, &notice)) {
        return nullptr;
      }
      terms.push_back(
          {SharedTime(until), SharedTime(permit), Instant(Duration(grace)), Duration(notice)});
    }
    const absl::Cleanup end = [guard = JobGuard::start(std::move(terms), signal)] { guard->end(); };
    return PyObject_CallNoArgs(function);
  } catch (const std::runtime_error& error) {
    return PyErr_Format(PyExc_RuntimeError, "the job was not begun: %s", error.what());
  }
}

// Has a thread of this interpreter raise an exception of that class, at its next bytecode.
// Only if the thread is still in that frame. Python code could let it run between look and raise.
inline PyObject* raise_in_thread(PyObject*, PyObject* arguments) {
  unsigned long thread = 0;
  PyObject* exception = nullptr;
  PyObject* frame = nullptr;
  if (!parse(arguments, "kOO", &thread, &exception, &frame)) return nullptr;
  PyObject* frames = PyObject_CallNoArgs(PySys_GetObject("_current_frames"));
  if (frames == nullptr) return nullptr;
  const bool is_there = PyDict_GetItem(frames, PyTuple_GetItem(arguments, 0)) == frame;
  if (is_there) PyThreadState_SetAsyncExc(thread, exception);
  Py_DecRef(frames);
  return PyBool_FromLong(static_cast<long>(is_there));
}

}  // namespace tidelock::python
