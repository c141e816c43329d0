// Lets the threads whose calls have ended back into the interpreter, one right after another.
//
// A thread that waits for the interpreter's lock sleeps, and the lock then lies unused until that
// thread has woken, which takes longer than a call's Python code. Here the next few threads wake
// early, and spin until their turn. This only sets the timing: the interpreter's lock still decides
// who runs. See journal/one-client-core.md.
#pragma once

#include <pthread.h>
#include <semaphore.h>

#include <atomic>

#include "net/clock.h"
#include "net/cores.h"

namespace tidelock::python {

class Turnstile {
 public:
  // Once, before any thread uses it.
  static void set_up() {
    spins_ = net::granted_cores() >= kLeastCores;
    const auto free_all_places = [] { ::sem_init(&places_, 0, kSpinners); };
    free_all_places();
    ::pthread_atfork(nullptr, nullptr, free_all_places);
  }

  // Before the thread asks for the interpreter's lock.
  static void await_turn() {
    if (!spins_) return;
    if (::sem_wait(&places_) != 0) return;  // A signal's handler is waiting.
    for (;;) {
      Instant end = turn_ends_;
      const Instant now = net::now();
      const bool is_over = now >= end || now < end - kLongestTurn;  // A child's clock may differ.
      if (is_over && turn_ends_.compare_exchange_weak(end, now + kLongestTurn)) break;
    }
    ::sem_post(&places_);
  }

  // After any thread has let go of that lock.
  static void end_turn() { turn_ends_ = Instant{}; }

 private:
  static constexpr unsigned kSpinners = 2;
  static constexpr unsigned kLeastCores = 8;
  static constexpr Duration kLongestTurn = 100us;  // The thread may have gone on to other work.

  static inline bool spins_ = false;
  static inline sem_t places_;
  static inline std::atomic<Instant> turn_ends_{};
};

}  // namespace tidelock::python
