#include "nopaxos/snapshots/snapshotter.h"

#include <algorithm>

#include "protocol/parsed_batch.h"

namespace tidelock::nopaxos {
namespace {

// About how long a million requests a second take to make a snapshot of ten million leases due.
constexpr Duration kSnapshotIsOldAfter = 40s;

// Replicas with a large state take turns. So one of them always has little to replay, and those
// that share a disk write one snapshot at a time. See journal/restore-on-all-cores.md.
constexpr double kScaleForTurns = 2;
constexpr Duration kRoundOfTurns = 30s;
constexpr Duration kTurnBeginsWithin = 1s;

}  // namespace

Snapshotter::Snapshotter(Context& context, LogStore& log_store, Executor& executor,
                         SnapshotStore& snapshots)
    : context_(context), log_store_(log_store), executor_(executor), snapshots_(snapshots) {
  draw_threshold();
}

void Snapshotter::advance(bool yield) {
  yielding_ = yield;
  if (!began_at_ || !executor_.in_step()) began_at_ = context_.now();
  const bool drafting = stage_ == Stage::kWriting || stage_ == Stage::kAwaitingSync;
  if (drafting && (yield || !executor_.in_step())) {
    executor_.feed().abandon();
    stage_ = Stage::kIdle;
  }
  if (stage_ == Stage::kIdle && !yield && is_due()) begin();
  if (stage_ == Stage::kWriting) write_some();
  // The leader's state is speculative, and must not be published before it is committed.
  if (stage_ == Stage::kAwaitingSync && log_store_.sync_point() >= draft_.mark.slot) {
    snapshots_.publish();
    stage_ = Stage::kPublishing;
  }
  if (stage_ == Stage::kPublishing && !snapshots_.publishing()) {
    log_store_.note_snapshot(draft_, draft_config_);
    context_.events.count(Event::kSnapshotTaken);
    stage_ = Stage::kIdle;
    draw_threshold();
  }
}

void Snapshotter::trim(std::uint64_t lent_bytes) {
  log_store_.trim(executor_.mark().slot, context_.settings.log_tail_bytes + lent_bytes);
  if (log_store_.sheds_version_1()) context_.agenda.continue_at_once();
}

void Snapshotter::publish_instead(const Prefix& prefix, ByteView state) {
  if (stage_ == Stage::kPublishing) return;
  executor_.feed().abandon();
  draft_ = prefix;
  wire::Cursor head(state);
  draft_config_ = get_snapshot_config(head);
  snapshots_.begin(draft_);
  snapshots_.append(state);
  snapshots_.publish();
  stage_ = Stage::kPublishing;
}

bool Snapshotter::can_take_one() const {
  return !yielding_ && executor_.in_step() && executor_.executed() > log_store_.snapshot_slot() &&
         executor_.mark().slot <= log_store_.sync_point();
}

// The state in memory is sound, so a snapshot of it stands in for damaged files. It waits to cover
// all the damaged entries, but only while slots are being committed.
bool Snapshotter::mends_damage() const {
  const Slot slot = executor_.mark().slot;
  const Slot covered = log_store_.snapshot_slot();
  if (snapshots_.is_damaged()) return slot >= covered;
  const Slot damaged = log_store_.last_damaged();
  return std::min(slot, damaged) > covered && (slot >= damaged || executor_.sync_point_stands());
}

bool Snapshotter::is_due() const {
  const Slot slot = executor_.mark().slot;
  if (!executor_.can_begin_snapshot()) return false;
  if (mends_damage()) return true;
  if (slot <= log_store_.snapshot_slot()) return false;
  if (hurried_) return true;
  const Log& log = log_store_.log();
  // A lift from version 1 is finished once no replica needs the limits in its file.
  if (log.holds_version_1_state() && !log_store_.sheds_version_1() &&
      log.config_at(slot).version > kVersion1) {
    return true;
  }
  const std::uint64_t uncovered = log.bytes_after(log_store_.snapshot_slot());
  const std::uint64_t unexecuted = log.bytes_after(slot);
  const std::uint64_t lag =
      unexecuted - std::min(unexecuted, log.bytes_after(log_store_.sync_point()));
  // A WAL that is filling up cannot wait for an executor that lags, but the snapshot must free more
  // than it leaves for the next one.
  if (log_store_.wal_space().over_half()) return uncovered - unexecuted >= lag;
  const std::uint64_t unscaled = unscaled_threshold();
  const std::uint64_t threshold = scaled(unscaled, snapshots_.scale());
  // After a restart, one snapshot at the end of the replay is enough.
  if (lag > threshold / 4) return false;
  // Keep-alives are short, but slow to replay.
  const std::uint64_t weight = uncovered + executor_.extra_weight() - extra_weight_at_last_;
  // Under a moderate load, a large state need not have minutes of log to replay.
  if (weight > unscaled && lag <= unscaled / 4 && last_is_old()) return true;
  // A heavy load needs two turns in a round.
  if (weight > threshold / 2 && has_turn(kRoundOfTurns / 2)) return true;
  return weight > threshold || log_store_.bytes_written() - written_at_last_ > 2 * threshold;
}

std::uint64_t Snapshotter::unscaled_threshold() const {
  return snapshots_.scale() > kScaleForTurns ? context_.settings.snapshot_after_bytes : threshold_;
}

bool Snapshotter::last_is_old() const {
  const double drawn = static_cast<double>(unscaled_threshold()) /
                       static_cast<double>(context_.settings.snapshot_after_bytes);
  const Duration age = context_.now() - began_at_.value_or(context_.now());
  return age > drawn * kSnapshotIsOldAfter ||
         (age > kSnapshotIsOldAfter - kRoundOfTurns && has_turn(kRoundOfTurns));
}

// By the sequencer's clock, which all replicas see.
bool Snapshotter::has_turn(Duration round) const {
  if (snapshots_.scale() <= kScaleForTurns) return false;
  const LoggedEntry* last = log_store_.log().find(log_store_.log().end());
  const auto* stamped = last != nullptr ? std::get_if<Stamped>(&last->entry) : nullptr;
  if (stamped == nullptr) return false;
  const BatchHeader header = header_of(stamped->batch);
  int replicas = 1;
  int later = 0;
  context_.for_each_peer([&](ReplicaIndex peer) {
    ++replicas;
    if (peer > context_.self) ++later;
  });
  return (header.clock % round + round * later / replicas) % round < kTurnBeginsWithin;
}

void Snapshotter::begin() {
  draft_ = log_store_.log().prefix(executor_.mark().slot);
  draft_config_ = log_store_.log().config_at(draft_.mark.slot);
  snapshots_.begin(draft_);
  executor_.feed().begin(snapshots_.scale());
  stage_ = Stage::kWriting;
  hurried_ = false;
  began_at_ = context_.now();
  written_at_last_ = log_store_.bytes_written();
  extra_weight_at_last_ = executor_.extra_weight();
}

void Snapshotter::write_some() {
  while (stage_ == Stage::kWriting && snapshots_.ready()) {
    const std::optional<SnapshotFeed::Piece> piece = executor_.feed().take();
    if (!piece) return;
    for (const Bytes& part : piece->parts) snapshots_.append(part);
    if (piece->last) stage_ = Stage::kAwaitingSync;
  }
}

// Replicas draw different thresholds, so that they are seldom busy at the same time.
void Snapshotter::draw_threshold() {
  const std::uint64_t most = context_.settings.snapshot_after_bytes;
  threshold_ = most - context_.entropy() % (most / 3 + 1);
}

}  // namespace tidelock::nopaxos
