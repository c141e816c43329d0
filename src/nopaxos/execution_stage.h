#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "base/prefetch.h"
#include "nopaxos/job_ring.h"
#include "nopaxos/packed_outputs.h"
#include "nopaxos/state_machine.h"
#include "protocol/parsed_batch.h"
#include "protocol/read_messages.h"

namespace tidelock::nopaxos {

// Something for the state machine to do, and afterwards its result.
struct Job {
  enum class Kind : std::uint8_t {
    kApply,
    kRead,
    kFetch,
    kReset,
    kRestore,
    kBeginSnapshot,
    kContinueSnapshot,
    kAbandonSnapshot,
  };

  Kind kind = Kind::kApply;
  // Of the state or the snapshot that it belongs to. The results of an earlier one are ignored.
  std::uint64_t epoch = 0;

  // kApply
  Mark mark;
  Slot committed;  // The sync point.
  Entry entry;
  bool awaited = false;  // Clients wait for its outputs.
  PackedOutputs outputs;
  std::optional<std::uint64_t> fingerprint;
  std::size_t extra_weight = 0;  // Its work, in plain bytes, beyond the size of its batch.

  // kRead takes its requests from `piece`, and gives `outputs`.
  ReadResults read;
  // kFetch takes its query from `piece`, and gives `pieces`, from the state at `read.slot`.
  FetchRequest fetch;

  // kRestore takes a piece of a snapshot, and kContinueSnapshot fills the empty `pieces`.
  Bytes piece;
  std::vector<Bytes> pieces;
  bool last = false;
  bool malformed = false;
};

// The only part of a replica that calls the state machine. It shares nothing with the rest but the
// ring of jobs, so the host may run it at any time and on any thread, though on one at a time.
class ExecutionStage {
 public:
  static constexpr std::size_t kUsualDepth = 256;

  // At most `depth` slots wait for the machine, which must be in its initial state.
  explicit ExecutionStage(StateMachine& machine, std::size_t depth = kUsualDepth);

  // ---- For the replica

  [[nodiscard]] JobRing<Job>& jobs() { return jobs_; }
  [[nodiscard]] std::size_t depth() const { return depth_; }

  // ---- For the thread that runs it

  [[nodiscard]] bool has_work() const { return jobs_.pending() > 0; }
  // Whether all that work will take less time than it takes to wake another thread and hear back.
  [[nodiscard]] bool is_brief();
  // Begins the next job. Returns whether the replica should collect it soon. While many wait, the
  // machine may finish one during later calls, but it finishes all before has_work() is false.
  bool work();
  void
  settle();  // Finishes those that were begun. Until then the machine's threads may be at work.
  // Lets the replica collect the jobs that are done.
  void report() { jobs_.report(); }

 private:
  // A job that has begun, and what the state machine talks to meanwhile.
  class alignas(kCacheLine) Desk final : public OutputSink {
   public:
    void begin(Job& job, bool may_be_held);
    [[nodiscard]] bool is_held() const { return is_held_; }

    void emit(const Output& output) override {
      if (listens_) job_->outputs.add(output);
    }
    [[nodiscard]] bool listens() const override { return listens_; }
    [[nodiscard]] bool may_be_held() const override { return may_be_held_; }
    void hold() override { is_held_ = true; }
    void release() override { is_held_ = false; }
    void begin_request(const Request& request) override;
    void end_requests() override;

    [[nodiscard]] ParsedBatch& batch() { return batch_; }
    [[nodiscard]] std::vector<Request>& reads() { return reads_; }

   private:
    Slot slot_;  // Other threads read the first cache line.
    Job* job_ = nullptr;
    bool listens_ = false;
    bool may_be_held_ = false;
    bool is_held_ = false;
    ParsedBatch batch_;
    std::vector<Request> reads_;
  };

  static constexpr std::size_t kJobsBetweenReads = 256;  // At most, on the follower that reads.

  [[nodiscard]] bool hurries(const Job& job) const;
  [[nodiscard]] Desk& take_desk();
  void apply(Job& job, Desk& desk);
  void execute(Job& job, Desk& desk, ByteView batch);
  void read(Job& job, Desk& desk);
  void continue_snapshot(Job& job);
  void finish_released();

  JobRing<Job> jobs_;
  StateMachine& machine_;
  std::size_t depth_;
  bool drafting_ = false;
  std::deque<std::unique_ptr<Desk>> desks_;         // Of the jobs that have begun and not finished.
  std::vector<std::unique_ptr<Desk>> spare_desks_;  // The last is the likeliest to be in the cache.
  std::size_t since_read_ = kJobsBetweenReads;      // Jobs.
};

}  // namespace tidelock::nopaxos
