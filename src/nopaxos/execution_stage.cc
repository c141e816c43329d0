#include "nopaxos/execution_stage.h"

#include <algorithm>

#include "base/prefetch.h"
#include "nopaxos/execution.h"
#include "wire/codec.h"

namespace tidelock::nopaxos {
namespace {

constexpr std::size_t kRoomForOtherJobs = 16;
constexpr std::size_t kBriefJobs = 4;
// Fewer are done before another thread could have woken.
constexpr std::size_t kJobsWorthOverlapping = 12;
constexpr std::size_t kMostBegun = 192;
// At a million requests a second a Sync commits 450 slots, and a follower that is 1,024 behind is
// passed over in an election.
constexpr std::uint64_t kSlotsOfALaggard = 768;

// Another core wrote its batch, and read its last outputs.
void prefetch_buffers(const Job& job) {
  const auto* stamped = std::get_if<Stamped>(&job.entry);
  if (job.kind != Job::Kind::kApply || stamped == nullptr) return;
  prefetch_bytes(stamped->batch.data(), stamped->batch.size());
  if (job.awaited) job.outputs.prefetch();
}

}  // namespace

void ExecutionStage::Desk::begin(Job& job, bool may_be_held) {
  job_ = &job;
  slot_ = job.kind == Job::Kind::kApply ? job.mark.slot : Slot{};
  listens_ = job.awaited || job.kind == Job::Kind::kRead;
  may_be_held_ = may_be_held;
}

void ExecutionStage::Desk::begin_request(const Request& request) {
  this_threads_execution = {slot_, &request};
}

void ExecutionStage::Desk::end_requests() { this_threads_execution = {slot_}; }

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
  const std::size_t begun = desks_.size();
  const std::size_t waiting = jobs_.pending() - begun;
  if (waiting > 2) prefetch_aligned_row(&jobs_.pending_job(begun + 2));
  if (waiting > 1) prefetch_buffers(jobs_.pending_job(begun + 1));
  Job& job = jobs_.pending_job(begun);
  Desk& desk = take_desk();
  since_read_ = job.kind == kRead ? 0 : std::min(since_read_ + 1, kJobsBetweenReads);
  desk.begin(job, begun > 0 || (waiting >= kJobsWorthOverlapping && hurries(job)));
  switch (job.kind) {
    case kApply:
      apply(job, desk);
      break;
    case kRead:
      read(job, desk);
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
  const bool is_urgent = job.kind != kApply || job.awaited;
  finish_released();
  if (desks_.size() == kMostBegun || desks_.size() == jobs_.pending()) settle();
  return is_urgent;
}

// Threads cost half as much CPU again. They are worth that while clients wait: for this slot, for
// reads behind it, or for a leader, which alone runs past the sync point. Any other follower gets
// its slots in bursts, and needs threads only to catch up.
bool ExecutionStage::hurries(const Job& job) const {
  if (job.awaited || since_read_ < kJobsBetweenReads) return true;
  return job.kind == Job::Kind::kApply &&
         (job.mark.slot > job.committed || lead(job.committed, job.mark.slot) > kSlotsOfALaggard);
}

void ExecutionStage::settle() {
  if (desks_.empty()) return;
  machine_.settle();
  finish_released();
}

void ExecutionStage::finish_released() {
  this_threads_execution = {};
  for (; !desks_.empty() && !desks_.front()->is_held(); desks_.pop_front()) {
    jobs_.finish_first();
    spare_desks_.push_back(std::move(desks_.front()));
  }
}

ExecutionStage::Desk& ExecutionStage::take_desk() {
  if (spare_desks_.empty()) return *desks_.emplace_back(std::make_unique<Desk>());
  desks_.push_back(std::move(spare_desks_.back()));
  spare_desks_.pop_back();
  return *desks_.back();
}

void ExecutionStage::apply(Job& job, Desk& desk) {
  job.outputs.clear();
  job.fingerprint.reset();
  job.extra_weight = 0;
  machine_.begin_slot(job.mark.slot.value, job.committed.value);
  if (const auto* config = config_in(job.entry)) machine_.configure(*config);
  if (const auto* session = std::get_if<Session>(&job.entry)) {
    machine_.begin_session();
    machine_.resume_above(session->resumed.value);
    if (session->waits) machine_.wait_out_predecessor(session->resumed.value);
  }
  if (const auto* stamped = std::get_if<Stamped>(&job.entry)) execute(job, desk, stamped->batch);
}

void ExecutionStage::execute(Job& job, Desk& desk, ByteView batch) {
  ParsedBatch& parsed = desk.batch();
  parsed.parse(batch);
  if (!parsed.is_whole()) return;  // Every replica skips a malformed batch alike.
  if (job.awaited && encoding_of(batch) == BatchEncoding::kCompact) {
    job.outputs.name_by_place(batch_hash(batch), parsed.requests());
  }
  if (const std::optional date = parsed.date()) machine_.note_date(*date);
  desk.end_requests();
  machine_.note_withheld(parsed.header().withheld);
  if (is_in_doubt(batch)) machine_.note_doubt();
  machine_.execute(parsed.header().clock, parsed.requests(), desk);
  job.fingerprint = machine_.take_fingerprint();
  job.extra_weight =
      std::max({machine_.weight(), parsed.plain_bytes(), batch.size()}) - batch.size();
}

void ExecutionStage::read(Job& job, Desk& desk) {
  job.outputs.clear();
  job.awaited = true;
  desk.reads().clear();
  for_each_request(job.piece, [&](const Request& read, ByteView) { desk.reads().push_back(read); });
  machine_.read(desk.reads(), desk);
}

// The replica asks for several pieces ahead, so some jobs come after the last.
void ExecutionStage::continue_snapshot(Job& job) {
  for (Bytes& piece : job.pieces) drafting_ = drafting_ && !machine_.continue_snapshot(piece);
  job.last = !drafting_;
}

}  // namespace tidelock::nopaxos
