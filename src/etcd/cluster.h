#pragma once

#include <memory>
#include <tuple>
#include <vector>

#include "api/engine.h"
#include "client/record_calls.h"
#include "etcd/errors.h"
#include "etcd/handoff.h"

namespace tidelock::etcd {

// The front's clients of the cluster, each with a thread. One only reads, since a read that follows
// a pending write goes through the log. Its thread is the **core**, which runs all of etcd's logic.
// Only post() and close() are for other threads.
class Cluster {
 public:
  // It runs on a writer's thread, so it may use only what it has captured.
  using Write = std::function<void(client::RecordPort, const Bytes& space, Instant now,
                                   client::ReplyHandler)>;
  // How long a write that has been sent waits for its outcome, before that is called unknown.
  enum class Wait : bool { kForTimeout, kUntilDecided };

  Cluster(const api::Setup& setup, Bytes space);
  ~Cluster() { close(); }

  void post(std::invocable auto job) {
    reader_->post([job = std::move(job)](Instant) mutable { job(); });
  }
  void close();  // From then on, a job runs in its caller's thread.

  // The reply comes on the core.
  void write(Write write, client::ReplyHandler on_reply, Wait wait = Wait::kForTimeout) {
    writes_.add({std::move(write), std::move(on_reply), wait});
  }
  [[nodiscard]] bool is_writing() const;
  [[nodiscard]] api::Engine& reader() { return *reader_; }
  [[nodiscard]] client::Schedule& schedule() { return reader_->client().connection().schedule(); }
  [[nodiscard]] std::uint64_t random() { return reader_->client().connection().random(); }
  [[nodiscard]] const Bytes& space() const { return space_; }
  [[nodiscard]] Duration timeout() const { return timeout_; }  // Its --timeout.

  // The error for a reply that its caller has no use for. etcd's texts have no room for the cause,
  // so these two log it.
  [[nodiscard]] const Status* explain(const client::Reply& reply);
  [[nodiscard]] const Status* refuse(const Status& status, const std::string& cause);

  [[nodiscard]] static Instant now() { return net::now_counting_suspend(); }

 private:
  struct Writer {
    std::shared_ptr<api::Engine> engine;
    std::size_t load = 0;
  };

  using Writes = std::vector<std::tuple<Write, client::ReplyHandler, Wait>>;

  void hand_over(Writes writes);

  Bytes space_;
  Duration timeout_;
  std::function<void(const std::string&)> warn_;
  Instant quiet_until_ = Instant::min();
  std::shared_ptr<api::Engine> reader_;
  std::vector<Writer> writers_;
  Handoff<Writes::value_type> writes_{schedule(), std::bind_front(&Cluster::hand_over, this)};
};

}  // namespace tidelock::etcd
