#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "nopaxos/execution.h"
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
  // Does the next job. Returns whether the replica should collect it soon.
  bool work();
  // Lets the replica collect the jobs that are done.
  void report() { jobs_.report(); }
  [[nodiscard]] const Execution& execution() const { return execution_; }

 private:
  void apply(Job& job);
  void execute(Job& job, ByteView batch);
  void read(Job& job);
  void continue_snapshot(Job& job);

  JobRing<Job> jobs_;
  StateMachine& machine_;
  std::size_t depth_;
  Execution execution_;
  bool drafting_ = false;
  ParsedBatch batch_;
  std::vector<Request> requests_;  // Those of a read.
};

}  // namespace tidelock::nopaxos
