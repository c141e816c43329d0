#include "capi/open_engines.h"

#include <pthread.h>
#include <semaphore.h>

#include <atomic>
#include <cstdlib>
#include <set>

#include "base/background_thread.h"

namespace tidelock::capi {
namespace {

// A signal handler may call exit() while its thread holds any lock of this library, or of malloc.
// So another thread closes the engines, and exit() waits for that thread with a limit and no lock.
// An engine that needs the interrupted call's lock never runs again, so it is harmless.
class OpenEngines {
 public:
  OpenEngines() { ::sem_init(&closer_is_wanted_, 0, 0); }

  void add(std::shared_ptr<api::Engine> engine) {
    const std::scoped_lock locks(closer_mutex_, engines_mutex_);
    if (engines_.empty()) closer_ = start_background_thread([this] { close_when_wanted(); });
    engines_.insert(std::move(engine));
    has_engines_ = true;
  }

  void remove(const std::shared_ptr<api::Engine>& engine) {
    const std::scoped_lock closer_lock(closer_mutex_);
    {
      const std::scoped_lock lock(engines_mutex_);
      engines_.erase(engine);
      if (!engines_.empty()) return;
      has_engines_ = false;
    }
    ::sem_post(&closer_is_wanted_);
    closer_.join();
  }

  void close_at_exit() {
    if (!has_engines_) return;
    ::sem_post(&closer_is_wanted_);
    while (has_engines_ && naps_left_-- > 0) std::this_thread::sleep_for(1ms);
  }

 private:
  // Unlike a deadline, a count of naps leaves out the time for which the process was paused.
  static constexpr int kNapsForOneEngine = 2000;

  void close_when_wanted() {
    for (;;) {
      while (::sem_wait(&closer_is_wanted_) != 0) continue;
      const std::scoped_lock lock(engines_mutex_);
      if (engines_.empty()) return;
      for (const auto& engine : engines_) {
        engine->close(0s);
        naps_left_ = kNapsForOneEngine;
      }
      naps_left_ = 0;
    }
  }

  std::mutex closer_mutex_;
  std::thread closer_;  // It runs for as long as there is an engine.
  sem_t closer_is_wanted_{};
  std::mutex engines_mutex_;
  std::set<std::shared_ptr<api::Engine>> engines_;
  std::atomic<bool> has_engines_ = false;
  std::atomic<int> naps_left_ = kNapsForOneEngine;
};

OpenEngines* open_engines = nullptr;  // Never destroyed. A forked child starts a new one.

void after_fork_in_child() {
  api::leak(std::shared_ptr<OpenEngines>(std::exchange(open_engines, new OpenEngines)));
}

void install_process_handlers() {
  open_engines = new OpenEngines;
  // This runs before OpenSSL's handler, which another library may have registered earlier.
  std::ignore = std::atexit([] { open_engines->close_at_exit(); });
  ::pthread_atfork(nullptr, nullptr, after_fork_in_child);
}

}  // namespace

void remember_engine(std::shared_ptr<api::Engine> engine) {
  static std::once_flag once;
  std::call_once(once, install_process_handlers);
  open_engines->add(std::move(engine));
}

void forget_engine(const std::shared_ptr<api::Engine>& engine) { open_engines->remove(engine); }

}  // namespace tidelock::capi
