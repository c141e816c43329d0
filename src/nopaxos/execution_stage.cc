#include "nopaxos/execution_stage.h"

#include <algorithm>

#include "base/prefetch.h"
#include "wire/codec.h"

namespace tidelock::nopaxos {
namespace {

constexpr std::size_t kRoomForOtherJobs = 16;
constexpr std::size_t kBriefJobs = 4;

// What the state machine talks to while it executes one slot. It keeps `execution` up to date.
class SlotSink final : public OutputSink {
 public:
  SlotSink(Execution& execution, Job& job) : execution_(execution), job_(job) {}

  void emit(const Output& output) override {
    if (job_.awaited) job_.outputs.add(output);
  }
  [[nodiscard]] bool listens() const override { return job_.awaited; }

  void begin_request(const Request& request) override { execution_.request = &request; }
  void end_requests() override { execution_.request = nullptr; }

 private:
  Execution& execution_;
  Job& job_;
};

// Another core wrote its batch, and read its last outputs.
void prefetch_buffers(const Job& job) {
  const auto* stamped = std::get_if<Stamped>(&job.entry);
  if (job.kind != Job::Kind::kApply || stamped == nullptr) return;
  prefetch_bytes(stamped->batch.data(), stamped->batch.size());
  if (job.awaited) job.outputs.prefetch();
}

}  // namespace

ExecutionStage::ExecutionStage(StateMachine& machine, std::size_t depth)
    : jobs_(depth + kRoomForOtherJobs), machine_(machine), depth_(depth) {}

bool ExecutionStage::is_brief() {
  using enum Job::Kind;
  const std::size_t pending = jobs_.pending();
  if (pending > kBriefJobs) return false;
  for (std::size_t i = 0; i < pending; ++i) {
    const Job::Kind kind = jobs_.pending_job(i).kind;
    if (kind != kApply && kind != kRead && kind != kContinueSnapshot) return false;
  }
  return true;
}

bool ExecutionStage::work() {
  using enum Job::Kind;
  const std::size_t pending = jobs_.pending();
  if (pending > 2) prefetch_aligned_row(&jobs_.pending_job(2));
  if (pending > 1) prefetch_buffers(jobs_.pending_job(1));
  Job& job = jobs_.pending_job(0);
  switch (job.kind) {
    case kApply:
      apply(job);
      break;
    case kRead:
      read(job);
      break;
    case kFetch:
      job.pieces.clear();
      job.fetch.fetch.pull.query = job.piece;
      machine_.fetch(job.fetch.fetch, job.pieces);
      break;
    case kReset:
      drafting_ = false;
      machine_.reset();
      break;
    case kRestore:
      job.malformed = !machine_.restore(job.piece) || (job.last && !machine_.finish_restore());
      break;
    case kBeginSnapshot:
      drafting_ = true;
      machine_.begin_snapshot();
      break;
    case kContinueSnapshot:
      continue_snapshot(job);
      break;
    case kAbandonSnapshot:
      drafting_ = false;
      machine_.abandon_snapshot();
      break;
  }
  jobs_.finish_first();
  return job.kind != kApply || job.awaited;
}

void ExecutionStage::apply(Job& job) {
  job.outputs.clear();
  job.fingerprint.reset();
  job.extra_weight = 0;
  if (const auto* config = config_in(job.entry)) machine_.configure(*config);
  if (const auto* session = std::get_if<Session>(&job.entry)) {
    machine_.begin_session();
    machine_.resume_above(session->resumed.value);
    if (session->waits) machine_.wait_out_predecessor(session->resumed.value);
  }
  if (const auto* stamped = std::get_if<Stamped>(&job.entry)) execute(job, stamped->batch);
}

void ExecutionStage::execute(Job& job, ByteView batch) {
  batch_.parse(batch);
  if (!batch_.is_whole()) return;  // Every replica skips a malformed batch alike.
  if (job.awaited && encoding_of(batch) == BatchEncoding::kCompact) {
    job.outputs.name_by_place(batch_hash(batch), batch_.requests());
  }
  if (const std::optional date = batch_.date()) machine_.note_date(*date);
  execution_ = {job.mark.slot};
  SlotSink sink(execution_, job);
  machine_.note_withheld(batch_.header().withheld);
  if (is_in_doubt(batch)) machine_.note_doubt();
  machine_.execute(batch_.header().clock, batch_.requests(), sink);
  execution_ = {};
  job.fingerprint = machine_.take_fingerprint();
  job.extra_weight =
      std::max({machine_.weight(), batch_.plain_bytes(), batch.size()}) - batch.size();
}

void ExecutionStage::read(Job& job) {
  job.outputs.clear();
  job.awaited = true;
  requests_.clear();
  for_each_request(job.piece, [&](const Request& read, ByteView) { requests_.push_back(read); });
  SlotSink sink(execution_, job);
  machine_.read(requests_, sink);
}

// The replica asks for several pieces ahead, so some jobs come after the last.
void ExecutionStage::continue_snapshot(Job& job) {
  for (Bytes& piece : job.pieces) drafting_ = drafting_ && !machine_.continue_snapshot(piece);
  job.last = !drafting_;
}

}  // namespace tidelock::nopaxos
