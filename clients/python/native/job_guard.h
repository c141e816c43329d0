// Stops the job that a pool's worker process is running, before the job's leases can pass on.
//
// Its thread needs neither the interpreter's lock nor the program that submitted the job, and the
// kill needs no thread at all. See journal/bugs/a-pool-worked-beside-the-next-holder.md.
#pragma once

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <algorithm>
#include <csignal>
#include <future>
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
  JobGuard(std::vector<Term> terms, int signal) : terms_(std::move(terms)), signal_(signal) {
    const Result<Fenced> fenced = fence_.raise(read_terms().kill_at);
    if (!fenced) throw std::runtime_error(fenced.failure().message);
    absl::Cleanup lower = [this] { fence_.lower(); };
    thread_ = start_background_thread([this] { watch(); });
    std::move(lower).Cancel();
  }
  ~JobGuard() {
    ended_.set_value();
    thread_.join();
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
    for (Duration nap{}; end_.wait_for(nap) == std::future_status::timeout;) {
      const auto [cancel_at, kill_at] = read_terms();
      fence_.move_to(kill_at);
      const Duration left = cancel_at - net::now_counting_suspend();
      if (left <= 0ns && !std::exchange(is_cancelled, true)) ::pthread_kill(job_, signal_);
      nap = is_cancelled ? kLongestNap : std::min(left, kLongestNap);
    }
    fence_.lower();
  }

  std::vector<Term> terms_;
  int signal_;
  pthread_t job_ = ::pthread_self();
  api::Fence fence_;
  std::promise<void> ended_;
  std::future<void> end_ = ended_.get_future();
  std::thread thread_;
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
    const JobGuard guard(std::move(terms), signal);
    return PyObject_CallNoArgs(function);
  } catch (const std::runtime_error& error) {
    return PyErr_Format(PyExc_RuntimeError, "the job was not begun: %s", error.what());
  }
}

// Has a thread of this interpreter raise an exception of that class, at its next bytecode.
inline PyObject* raise_in_thread(PyObject*, PyObject* arguments) {
  unsigned long thread = 0;
  PyObject* exception = nullptr;
  if (!parse(arguments, "kO", &thread, &exception)) return nullptr;
  PyThreadState_SetAsyncExc(thread, exception);
  Py_RETURN_NONE;
}

}  // namespace tidelock::python
