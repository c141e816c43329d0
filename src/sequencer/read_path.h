#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "sequencer/commit_tracker.h"
#include "sequencer/confirmations.h"
#include "sequencer/recent_writers.h"
#include "sequencer/request_queue.h"

namespace tidelock::nopaxos {

// Takes the reads out of the frontends' requests, and has a follower run them on its committed
// state.
// A result leaves once a quorum has confirmed the view after the read came. Whatever cannot be done
// this way goes through the log. docs/internals/reads.md has the rules, and spec/reads.pml is the
// model.
class ReadPath {
 public:
  // What the stamper is doing.
  struct Pace {
    bool serves = false;  // Its session has not lapsed, and its stamps are being answered.
    Instant stamped_at;
    Duration linger{};
  };

  ReadPath(const Settings& settings, SessionNumber session, Network& network, Courier& courier,
           const CommitTracker& commit_tracker, RequestQueue& queue, Instant began_at);

  // Takes a Forward's requests. They are all answered when finished() has reached what it returns.
  RequestCounts submit(const ByPriority<ByteView>& requests, Confinement confinement,
                       Events& events);
  [[nodiscard]] RequestCounts finished();

  void receive(ReplicaIndex from, const Votes& votes, Instant now);
  void receive(ReplicaIndex from, const Confirmation& confirmation);
  void receive(ReplicaIndex from, const ReadResults& results, Instant now);
  // Hands the courier the results that may leave.
  void deliver(Instant now, Events& events);
  // Call it at the end of every turn, since it must know each clock that a replica may echo.
  void advance(const Pace& pace, Agenda& agenda, Events& events);
  // Each replica that may vote echoes the time of the last advance(), without waiting for its disk.
  void ask_all_to_confirm();

  // No client has sent a request for some seconds. So no live waiter is in any wait queue.
  [[nodiscard]] bool idle() const { return idle_; }
  // Writes are being answered.
  [[nodiscard]] bool serves() const { return serves_; }
  [[nodiscard]] std::optional<ReplicaIndex> reader() const { return reader_; }

 private:
  struct Part {
    Slot slot;
    ReadMask answered = 0;
    Bytes outputs;
  };
  struct Batch {
    Bytes requests;
    std::size_t count = 0;
    ReadMask undelivered = 0;
    ReadMask missing = 0;  // No results have come for these.
    std::vector<Part> parts;

    // These three are set when it is first sent, after its last read has come.
    Mark committed;
    Duration clock{};
    Instant began_at;

    unsigned attempts = 0;
    ReplicaIndex reader = 0;
    Instant sent_at;
    std::uint64_t sending = 0;  // Orders the latest attempts of all batches.
  };
  struct Receipt {
    std::uint64_t logged = 0;  // Ordinary requests.
    ReadBatchNumber batch;

    friend bool operator==(Receipt, Receipt) = default;
  };

  [[nodiscard]] bool split(ByteView ordinary, Confinement confinement);
  [[nodiscard]] bool takes(const Request& request) const;
  void add(ByteView read);
  [[nodiscard]] ReadBatchNumber last_batch() const { return finished_ + batches_.size(); }
  [[nodiscard]] Duration usual_time() const;
  [[nodiscard]] Duration timeout(unsigned attempts) const;
  void choose_reader(std::optional<ReplicaIndex> failed, Instant now);
  void send_new(const Pace& pace, Agenda& agenda);
  void send_again(Agenda& agenda, Events& events);
  void send(std::size_t index, Instant now);
  void ask_to_confirm(const Pace& pace, Agenda& agenda);
  void log_all(Events& events);

  const Settings& settings_;
  Timing timing_ = settings_.timing();
  SessionNumber session_;
  Network& network_;
  Courier& courier_;
  const CommitTracker& commit_tracker_;
  RequestQueue& queue_;
  Instant began_at_;

  bool serves_ = false;
  bool open_ = false;  // New reads bypass the log.
  Instant closed_until_ = began_at_;
  bool idle_ = false;
  bool client_called_ = false;  // In this turn.
  Instant client_called_at_ = began_at_;
  RecentWriters writers_;

  ReadBatchNumber finished_;   // With every batch before it.
  std::deque<Batch> batches_;  // The ones after that,
  std::size_t sent_ = 0;       // of which this many have been sent.
  std::deque<Receipt> receipts_;
  std::uint64_t finished_receipts_ = 0;

  std::optional<ReplicaIndex> reader_;
  Instant reader_voted_at_;       // When it was last among the first to commit a slot.
  Instant round_at_ = began_at_;  // When new batches were last sent.
  std::uint64_t sendings_ = 0;
  // For each replica, the latest sending that it has answered. It answers in order.
  std::array<std::uint64_t, kMaxReplicas> answered_sending_{};
  std::optional<Duration> usual_time_;  // From a batch's first sending until it is finished.
  std::optional<Duration> round_trip_;  // To the follower, and back with the results.

  Duration clock_{};  // No replica has been sent a higher one.
  Confirmations confirmations_;
  Duration asked_clock_{};
  Instant asked_at_ = began_at_;
  unsigned asks_ = 0;  // For that clock.
  Slot committed_;
  Instant committed_at_ = began_at_;
};

}  // namespace tidelock::nopaxos
