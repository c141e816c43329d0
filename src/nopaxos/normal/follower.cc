#include "nopaxos/normal/follower.h"

#include <algorithm>
#include <utility>

namespace tidelock::nopaxos {
namespace {

constexpr std::size_t kMaxComingNoOps = 1 << 16;
constexpr int kAppendedPerTurn = 256;
constexpr std::uint64_t kOldSlotsPerWrite = 2048;

}  // namespace

Follower::Follower(Context& context, LogStore& log_store, GapRepair& gaps)
    : context_(context), log_store_(log_store), gaps_(gaps) {}

void Follower::receive(const GapCommit& commit) {
  // Taking a no-op out of order would let this log outrank one that holds more that is committed.
  if (!log_store_.installed() || commit.after > last_known_noop()) return;
  for (const Slot slot : commit.noops) {
    if (slot <= std::max(last_known_noop(), log_store_.sync_point())) continue;
    if (slot <= log_store_.log().end()) {
      // No client has this request's result: the leader never executed it.
      log_store_.overwrite_with_noop(slot);
      context_.events.count(Event::kNoOpOverwroteRequest);
    } else if (coming_noops_.size() < kMaxComingNoOps) {
      coming_noops_.push_back(slot);
    }
  }
}

void Follower::receive(const Sync& sync) {
  const Log& log = log_store_.log();
  established_ = true;
  leader_end_ = sync.end;
  sync_sent_at_ = sync.sent_at;
  // A follower that missed a no-op sees no gap, so only the digest can tell it what is committed.
  if (log.holds(sync.committed)) {
    log_store_.advance_sync_point(sync.committed.slot);
  } else if (sync.committed.slot > log_store_.sync_point() && sync.committed.slot <= log.end()) {
    context_.events.count(Event::kSyncMismatch);
  }
  if (log_store_.installed() && sync.end > log.end())
    gaps_.note_stamped(log.session().number, sync.end);
  report(log_store_.view().leader);
}

// A laggard may hold hundreds of megabytes of stamps behind its last gap. Each write would take
// longer than the one before, and other replicas may share the disk. Twice the new stamps come on
// top, so a slow disk still catches up.
Slot Follower::end_of_gentle_write() {
  if (std::exchange(written_, log_store_.written()) != written_ || stamped_at_write_ == Slot{})
    stamped_at_write_ = gaps_.stamped();
  return written_ + kOldSlotsPerWrite + 2 * lead(gaps_.stamped(), stamped_at_write_);
}

void Follower::extend_log(bool gently) {
  const Log& log = log_store_.log();
  const Slot gentle_end = end_of_gentle_write();
  for (int i = 0; i < kAppendedPerTurn; ++i) {
    if ((gently || !established_) && log.end() >= gentle_end) return;
    // What is not known to be committed cannot be trimmed, so it must not grow without bound.
    if (log.bytes_after(log_store_.sync_point()) > context_.settings.max_buffered_bytes) {
      const Slot durable = log_store_.durable_end();
      if (std::exchange(reported_when_full_, durable) != durable) report(log_store_.view().leader);
      return;
    }
    while (!coming_noops_.empty() && coming_noops_.front() <= log.end()) coming_noops_.pop_front();
    if (!coming_noops_.empty() && coming_noops_.front() == log.end().next()) {
      log_store_.append(NoOp{});
    } else if (const std::optional batch = gaps_.take_next()) {
      log_store_.append_batch(*batch);
    } else {
      return;
    }
  }
  context_.agenda.continue_at_once();
}

void Follower::advance(bool probe_leader) {
  const bool first_vote = first_vote_owed_ && log_store_.may_vote();
  if (first_vote) first_vote_owed_ = false;
  const Duration interval = context_.timing().heartbeat;
  if (first_vote || (probe_leader && context_.agenda.every(interval, probe_at_))) {
    report(log_store_.view().leader);
  }
}

void Follower::installed() {
  leader_end_ = std::max(leader_end_, log_store_.log().end());
  first_vote_owed_ = true;
}

void Follower::report(ReplicaIndex leader) const {
  const Log& log = log_store_.log();
  SyncReply reply{.promised = log_store_.view(),
                  .incarnation = context_.incarnation,
                  .trust = log_store_.hard_state().counts_as(),
                  .normal = log_store_.installed(),
                  .end = log.end(),
                  .last_noop = last_known_noop(),
                  .health = context_.detector.health(),
                  .sync_sent_at = sync_sent_at_};
  if (reply.trust == Trust::kLost) reply.home = context_.home;
  if (log_store_.parking().parked())
    reply.normal = log_store_.view_is_durable();  // It is a witness.
  if (established_) reply.sync_end = leader_end_;
  // The leader can compare digests only as far as its own log goes.
  const Slot voted = std::min(log_store_.durable_end(), leader_end_);
  if (log_store_.may_vote() && voted >= log.trimmed()) reply.vote = log.prefix(voted).mark;
  if (leader != context_.self) context_.send(leader, reply);
}

Slot Follower::last_known_noop() const {
  const Slot logged = log_store_.log().tip().last_noop;
  return coming_noops_.empty() ? logged : std::max(logged, coming_noops_.back());
}

}  // namespace tidelock::nopaxos
