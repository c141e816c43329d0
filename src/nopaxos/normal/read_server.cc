#include "nopaxos/normal/read_server.h"

#include <utility>

namespace tidelock::nopaxos {
namespace {

constexpr std::size_t kMaxWaitingReadBatches = 1024;

}  // namespace

void ReadServer::receive(const ConfirmRequest& request) {
  if (request.session != session().number) return;
  if (asked_.session != request.session || request.clock > asked_.clock) asked_ = request;
  confirmation_owed_ = true;
}

void ReadServer::receive(const ReadBatch& batch) {
  if (batch.session != session().number || waiting_.size() == kMaxWaitingReadBatches) return;
  waiting_.push_back({.results = {batch.session, batch.number, {}, batch.wanted},
                      .committed = batch.committed,
                      .came_at = context_.now()});
  append_selected(waiting_.back().requests, batch.requests, batch.wanted);
}

void ReadServer::advance(bool normal) {
  // The condition of a vote. So whoever confirms a read could have helped to commit a write
  // instead.
  const bool votes = normal && log_store_.may_vote();
  if (votes) confirm();
  confirmation_owed_ = false;
  if (!votes || leads()) waiting_.clear();
  while (!waiting_.empty() && (waiting_.front().results.session != session().number ||
                               context_.now() - waiting_.front().came_at > context_.timeout())) {
    waiting_.pop_front();  // The sequencer has turned to another replica by now.
  }
  learn_committed();
  fetches_.advance(votes && !leads());
}

void ReadServer::confirm() {
  if (asked_.session == session().number) {
    if (confirmation_owed_) send(Confirmation{log_store_.view(), asked_.session, asked_.clock});
  } else if (leads() && context_.now() - offered_at_ >= context_.timing().offer_interval) {
    offered_at_ = context_.now();
    send(Confirmation{log_store_.view(), session().number});
  }
}

// The sequencer's word is as good as a Sync, and comes up to a heartbeat sooner.
void ReadServer::learn_committed() {
  for (const Waiting& batch : waiting_) {
    if (batch.committed.slot <= log_store_.sync_point()) continue;
    // A follower that missed a no-op has an entry in that slot too.
    if (!log_store_.log().holds(batch.committed)) return;
    log_store_.advance_sync_point(batch.committed.slot);
  }
}

void ReadServer::submit(JobRing<Job>& jobs, Slot state) {
  if (state > log_store_.sync_point()) return;  // A deposed leader's state may be speculative.
  fetches_.submit(jobs, state);
  for (; !waiting_.empty() && jobs.room() > 0; waiting_.pop_front()) {
    Waiting& batch = waiting_.front();
    if (state < batch.committed.slot) return;
    jobs.submit([&](Job& job) {
      job.kind = Job::Kind::kRead;
      job.piece = std::move(batch.requests);
      job.read = batch.results;
      job.read.slot = state;
    });
  }
}

void ReadServer::collect(Job& job) {
  if (job.kind == Job::Kind::kFetch) return fetches_.collect(job);
  ReadResults results = job.read;
  if (results.session != session().number) return;
  ReadMask left = results.answered;
  for (std::size_t part = 0; part < job.outputs.parts(); ++part) {
    results.outputs = job.outputs.part(part);
    const ReadMask before = left;
    wire::decode_each<Output>(results.outputs, [&](const Output&) { left &= left - 1; });
    results.answered = before & ~left;
    send(results);
  }
}

void ReadServer::send(const Message& message) const {
  context_.network.send(sequencer_node(session().sequencer_index), message);
}

}  // namespace tidelock::nopaxos
