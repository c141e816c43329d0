#pragma once

#include <vector>

#include "client/connection.h"
#include "client/task_queue.h"

namespace tidelock::client {

// What the service knows a Client by. It registers, numbers the writes so that each takes effect at
// most once, and keeps the service from forgetting it while it holds leases.
class Identity {
 public:
  class Owner {
   public:
    virtual void resume(Instant now) = 0;  // Writes that waited for the identity may go on.
    virtual void on_refused(const leases::Result& result, Instant now) = 0;  // To register.

   protected:
    ~Owner() = default;
  };

  static constexpr Duration kRegisterBackoff = 1s;

  // A registration takes its priority and its proof of a lease from the requests that wait. It is
  // promoted if one comes later that needs it soon.
  Identity(Connection& connection, const TaskQueue& waiting, Owner& owner)
      : connection_(connection), waiting_(waiting), owner_(owner) {}
  Identity(const Identity&) = delete;
  Identity& operator=(const Identity&) = delete;
  ~Identity() { connection_.cancel(call_); }

  [[nodiscard]] leases::ClientId id() const { return id_; }  // Zero while it has none.
  [[nodiscard]] leases::RequestNumber acknowledged() const {
    return oldest_out_ == leases::RequestNumber{} ? last_number_ : oldest_out_.previous();
  }
  [[nodiscard]] std::size_t unacknowledged() const { return lead(last_number_, acknowledged()); }

  void enrol(Instant now);
  // False if it must first register or refresh, which it then does.
  [[nodiscard]] bool number(leases::Write& write, Instant now);
  // The oldest numbered write that has no answer, or zero.
  [[nodiscard]] leases::RequestNumber oldest_out() const { return oldest_out_; }
  void set_oldest_out(leases::RequestNumber number) { oldest_out_ = number; }
  // The service has run a request of this identity that left at `sent`.
  void note_seen(Instant sent, const leases::Result& result, Instant now);
  void on_new_key(Instant now);

  void forget() {  // The next write registers anew.
    id_ = {};
    oldest_out_ = {};
  }
  void abandon() {  // No call or write is out any more.
    connection_.cancel(std::exchange(call_, {}));
    oldest_out_ = {};
  }

 private:
  void send_registration(std::vector<leases::Handle> handles, Instant shown_until, Instant now);
  void on_registered(const leases::Result& result, Instant now);
  [[nodiscard]] bool is_needed_soon() const;
  void on_timer(Instant now);
  void set_timer(Instant at) { timer_.set(timer_at_ = at); }
  void plan_refresh(Instant now);
  void send_refresh(Instant now);
  [[nodiscard]] Instant refresh_time() const;
  [[nodiscard]] bool may_be_evicted(Instant now) const;

  Connection& connection_;
  const TaskQueue& waiting_;
  Owner& owner_;
  leases::ClientId id_;
  leases::RequestNumber last_number_;
  leases::RequestNumber oldest_out_;
  nopaxos::CallId call_;  // A Register or a refresh. Writes wait for it.
  leases::Nonce nonce_;   // Of the latest registration. A promotion keeps both,
  Instant asked_at_;      // since the first call may yet be executed.
  Duration idle_limit_{};
  bool is_urgent_ = false;       // The call.
  bool refresh_failed_ = false;  // The last one came too late to keep its identity.
  bool has_streamed_ = false;    // Since the last refresh, so the service may keep many results.
  Instant last_seen_;            // The service has heard from this identity at this time or later.
  Instant key_changed_at_ = Instant::min();
  // The latest deadline of any lease that it was granted or renewed.
  Instant holds_until_ = Instant::min();
  Instant timer_at_ = kNever;
  Timer timer_{connection_.schedule(), [this](Instant now) { on_timer(now); }};
};

}  // namespace tidelock::client
