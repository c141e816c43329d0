// The host of the client's core in a real process: a socket, a clock and a thread.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "api/callback_thread.h"
#include "api/client_socket.h"
#include "api/job_queue.h"
#include "client/acquirer.h"
#include "client/mirror.h"
#include "client/sealed_connection.h"
#include "client/watcher.h"
#include "config/config.h"
#include "net/clock.h"
#include "net/inbox.h"
#include "net/poller.h"
#include "seal/key_follower.h"
#include "tidelock/client.h"

namespace tidelock::api {

inline constexpr char kClosedMessage[] = "nothing was done: the client is closed";

class Engine final : public std::enable_shared_from_this<Engine>, private client::Link {
 public:
  using Job = std::function<void(Instant now)>;

  static constexpr Duration kClosingTime = 1s;

  // It moves to each new key that `sources` gives.
  Engine(const config::Config& config, const client::Settings& settings,
         const seal::PrincipalKey& key, const Sources& sources = {},
         client::Routes routes = client::Routes::kFollow,
         Callbacks callbacks = Callbacks::kOnTheirThread);

  // True in a forked child. The core may have been copied in the middle of a change, so there it is
  // never touched again, not even to destroy it.
  [[nodiscard]] bool inherited() const { return callbacks_->inherited(); }

  // For any thread. A job runs, and is destroyed, with the core to itself.
  void post(std::invocable<Instant> auto job) {
    const auto queue = [&] { jobs_.push(std::move(job)); };
    // NOLINTNEXTLINE(bugprone-use-after-move): only one of the two is called.
    queue_or_run(queue, [&](Instant now) { decltype(job)(std::move(job))(now); });
  }
  // For any thread: a look at the core, or a change that sends nothing. Not if inherited().
  auto inspect(auto look) {
    const std::scoped_lock lock(core_mutex_);
    return look(net::now_counting_suspend());
  }
  // Posts `start`, which must see to it that the meeting it is given is finished.
  template <class T>
  Pending<T> begin(auto start) {
    auto meeting = std::make_shared<detail::Meeting<T>>(callbacks_);
    post([this, meeting, start = std::move(start)](Instant now) mutable {
      if (!closed_) return start(meeting, now);
      // Not kNotExecuted, or a callback that calls again would keep close() from returning.
      meeting->finish(Failure{Failure::Code::kInvalid, kClosedMessage});
    });
    return Pending<T>(std::move(meeting));
  }
  // Ends all waits, and gives the calls in flight up to `grace` to finish. It returns at once.
  void begin_closing(Duration grace = kClosingTime);
  // The same, and waits for its threads to end. Every later call ends at once, as invalid.
  void close(Duration grace = kClosingTime);
  // Runs `job` once the engine has closed, and every earlier call has ended.
  void when_closed(Job job);

  // For jobs and handlers.
  [[nodiscard]] client::Client& client() { return client_; }
  [[nodiscard]] client::Acquirer& acquirer() { return acquirer_; }
  [[nodiscard]] client::Watcher& watcher() { return watcher_; }
  [[nodiscard]] client::RangeReader& ranges() { return ranges_; }
  [[nodiscard]] std::set<std::shared_ptr<client::Mirror>>& mirrors() { return mirrors_; }
  void run_at(Instant when, Job job);  // Or sooner, when the engine closes.
  [[nodiscard]] bool is_closing() const { return close_by_ != kNever; }
  [[nodiscard]] const client::Stalls& stalls() const { return stalls_; }
  [[nodiscard]] detail::Executor& callbacks() { return *callbacks_; }
  // Those in here are told when the client closes.
  [[nodiscard]] absl::flat_hash_set<client::Holding*>& holdings() { return holdings_; }
  // Why a write, or a read, that is not done got no result.
  [[nodiscard]] Failure explain_silence(bool may_have_effect) const;
  // Adds why the key file is being ignored, if it is, to a message that the key was not accepted.
  [[nodiscard]] std::string with_key_problem(const std::string& message) const;

 private:
  // Sources::new_key, as a KeyFollower takes it.
  struct KeyFile {
    static constexpr Duration kInterval = seal::PrincipalKeyWatch::kInterval;
    [[nodiscard]] bool poll(Instant);  // True if the key or the problem has changed.
    void announce() const;
    [[nodiscard]] const seal::PrincipalKey& key() const { return latest; }
    [[nodiscard]] const std::string& problem() const { return refusal; }

    Sources sources;
    seal::PrincipalKey latest;
    std::string refusal;
  };

  void send(const nopaxos::Endpoint& to, ByteView datagram) override;
  void queue_or_run(absl::FunctionRef<void()> queue, absl::FunctionRef<void(Instant)> run);
  void serve();
  [[nodiscard]] Instant step();
  [[nodiscard]] bool run_some_jobs(Instant now);  // False if there were none.
  [[nodiscard]] Instant plan_next_step(Instant due, Instant now);
  void run_timed_jobs(Instant due, Instant now);
  [[nodiscard]] Instant give_up_if_rejected(Instant now);
  [[nodiscard]] Instant wind_down(Instant now);
  [[nodiscard]] bool rejected() const;

  net::Inbox inbox_;
  net::Waker waker_;
  net::Descriptor alarm_;  // Unlike a poller's timeout, it counts the time spent suspended.
  net::Poller poller_;
  ClientSocket socket_;

  // Recursive, since after close() a job runs in its caller's thread, and so may its callback.
  std::recursive_mutex core_mutex_;
  std::optional<seal::KeyFollower<KeyFile>> key_file_;
  client::SealedConnection connection_;
  client::Client client_;
  client::Acquirer acquirer_;
  client::Watcher watcher_{client_};
  client::RangeReader ranges_{client_};
  std::set<std::shared_ptr<client::Mirror>> mirrors_;
  absl::flat_hash_set<client::Holding*> holdings_;
  client::Stalls stalls_;
  Instant give_up_at_ = kNever;
  Instant close_by_ = kNever;
  bool finished_ = false;
  std::vector<Job> when_closed_;
  JobQueue taken_jobs_;
  std::multimap<Instant, Job> timed_jobs_;

  std::mutex jobs_mutex_;
  JobQueue jobs_;            // They move to the client at once, which has a bound.
  bool steps_soon_ = false;  // So a new job need not wake the thread.
  bool closed_ = false;      // Set under both mutexes.

  std::shared_ptr<CallbackThread> callbacks_;
  std::once_flag joined_;
  std::thread thread_;
};

// Keeps `object` alive for the rest of a forked child's life.
void leak(std::shared_ptr<void> object);

}  // namespace tidelock::api
