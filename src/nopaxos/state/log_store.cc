#include "nopaxos/state/log_store.h"

#include <algorithm>

#include "base/check.h"

namespace tidelock::nopaxos {
namespace {

constexpr std::uint64_t kDiskBlock = 4096;
constexpr int kTrimmedPerTurn = 256;
constexpr std::uint64_t kEvictionsPerResidentLog = 256;

}  // namespace

LogStore::LogStore(Wal& wal, const Prefix& snapshot, Recovered recovered,
                   const ClusterConfig& config, LogArchive* archive,
                   std::uint64_t least_backlog_bytes)
    : wal_(wal),
      log_(snapshot, config),
      hard_state_(recovered.hard_state),
      snapshot_slot_(snapshot.mark.slot),
      budget_(least_backlog_bytes) {
  if (recovered.vouchers != ReplicaSet{}) {
    parking_ = {recovered.vouchers, hard_state_.trust == Trust::kVerified};
    hard_state_.trust = std::min(hard_state_.trust, Trust::kUnproven);
  }
  recover(std::move(recovered), archive);
  wal_.trim(snapshot_slot_);
  written_ = log_.end();
  durable_ = {wal_.synced(), hard_state_, written_};
  bytes_written_ = lead(log_.end(), log_.trimmed()) * kDiskBlock;
}

// Returns false at the first entry that does not continue the log.
bool LogStore::append_recovered(Recovered& recovered, LogArchive* archive) {
  for (const ArchivedEntry& found : recovered.archived) {
    check(archive != nullptr, "archived entries come with their archive");
    if (found.mark.slot <= log_.trimmed()) continue;
    const Prefix& tip = log_.tip();
    const Prefix longer =
        found.other ? tip.extended_by(*found.other) : tip.extended_by_batch(found.hash);
    if (longer.mark != found.mark) return false;
    log_.append(found, *archive);
    considered_ = last_evicted_ = log_.end();
  }
  for (LoggedEntry& found : recovered.entries) {
    if (found.prefix.mark.slot <= log_.trimmed()) continue;
    log_.append(std::move(found.entry));
    if (log_.tip().mark == found.prefix.mark) continue;
    log_.truncate(log_.end().previous());
    return false;
  }
  return true;
}

void LogStore::recover(Recovered recovered, LogArchive* archive) {
  const bool hole = !recovered.entries.empty() && recovered.entries.front().prefix.mark.slot >
                                                      log_.end().next() + recovered.archived.size();
  // A fetched snapshot may have replaced the log that they belong to. The WAL must drop those.
  if (!append_recovered(recovered, archive)) must_write_ = true;
  // A lost disk keeps its log, which may be the only copy, until it adopts another. Storage gives
  // back the state after some whole write, and an election may choose that like any old log.
  if (hole || hard_state_.sync_point > log_.end()) {
    // This log may be only part of a view's, and must not win an election in that view's name.
    hard_state_.trust = Trust::kLost;
    hard_state_.last_normal = {};
    hard_state_.sync_point = {};
    must_write_ = true;
  }
  hard_state_.sync_point = std::max(hard_state_.sync_point, log_.trimmed());
  check_le(last_evicted_, sync_point(), "only saved entries are left on the disk");
}

bool LogStore::installed() const { return view() != View{} && hard_state_.last_normal == view(); }

DiskEvidence LogStore::parking() const {
  return hard_state_.trust == Trust::kUnproven ? parking_ : DiskEvidence{};
}

bool LogStore::promise_is_durable() const { return durable_.hard_state.promised == view(); }

bool LogStore::view_is_durable() const {
  return installed() && durable_.hard_state.last_normal == view();
}

bool LogStore::may_vote() const {
  return view_is_durable() && !in_old_view() && durable_.hard_state.counts_as() == Trust::kVerified;
}

WalSpace LogStore::wal_space() const {
  WalSpace space = wal_.space();
  space.used += log_.bytes_after(written_);
  return space;
}

std::uint64_t LogStore::backlog_after(Slot slot) const {
  const Slot committed = std::max({slot, sync_point(), committed_elsewhere_});
  return log_.bytes_after(slot) - log_.bytes_after(committed);
}

bool LogStore::is_backlogged() const {
  return backlog_after(written_) > budget_.bytes() || backlog_after(durable_.end) > budget_.most();
}

void LogStore::promise(const View& view) {
  check(view > hard_state_.promised, "promises only rise");
  hard_state_.promised = view;
  promise_unwritten_ = true;
}

void LogStore::install(const Generations& generations, ReplicaIndex self) {
  const bool fresh = hard_state_.last_normal == View{};
  hard_state_.founder = false;
  hard_state_.last_normal = hard_state_.promised;
  hard_state_.generations = generations;
  hard_state_.replaced = replaces(generations, self, hard_state_.generation);
  hard_state_.trust = trust_of_copy(generations, self, hard_state_.generation, hard_state_.trust);
  // It has never held its place, so it is as good as empty, and must not pass for a former holder.
  if (hard_state_.replaced && fresh) hard_state_.trust = Trust::kLost;
  must_write_ = true;
  // As a verified disk does, a parked one loses its marker once another copy has been named.
  const bool named = parking_.still_parked(generations[self], hard_state_.generation, {});
  parking_.marked = parking_.marked && (named || hard_state_.replaced);
}

void LogStore::park(const ReplicaSet& vouchers) {
  check(hard_state_.counts_as() == Trust::kVerified, "only a verified disk is parked");
  parking_ = {.vouchers = vouchers, .marked = true};
  hard_state_.trust = Trust::kUnproven;
  must_write_ = true;
}

void LogStore::admit(ReplicaIndex self) {
  parking_ = {};
  hard_state_.generation = hard_state_.generations[self];
  hard_state_.replaced = false;
  hard_state_.trust = Trust::kVerified;
  must_write_ = true;
}

void LogStore::enter_history(const Generations& generations, ReplicaIndex self) {
  parking_ = {};
  hard_state_.origin = log_.tip().origin;
  hard_state_.last_normal = {};
  hard_state_.generations = generations;
  hard_state_.replaced = false;
  hard_state_.trust = trust_of_copy(generations, self, hard_state_.generation, hard_state_.trust);
  if (generations[self].value != hard_state_.generation.value) hard_state_.trust = Trust::kLost;
  must_write_ = true;
}

void LogStore::advance_sync_point(Slot slot) {
  check(slot <= log_.end(), "the sync point is in the log");
  hard_state_.sync_point = std::max(hard_state_.sync_point, slot);
}

void LogStore::append(Entry entry) { log_.append(std::move(entry)); }

void LogStore::overwrite_with_noop(Slot slot) {
  rewind(slot.previous());
  std::vector<Entry> rest = log_.truncate(slot.previous());
  rest.front() = NoOp{};
  for (Entry& entry : rest) log_.append(std::move(entry));
}

void LogStore::truncate(Slot keep) {
  if (keep >= log_.end()) return;
  rewind(keep);
  log_.truncate(keep);
}

void LogStore::splice(Slot after, std::vector<Entry> entries) {
  for (Entry& entry : entries) {
    const LoggedEntry* own = log_.find(++after);
    if (own != nullptr && own->entry == entry) continue;
    truncate(after.previous());
    log_.append(std::move(entry));
  }
}

void LogStore::note_snapshot(const Prefix& prefix, const ClusterConfig& config) {
  snapshot_slot_ = prefix.mark.slot;
  if (!log_.holds(prefix.mark)) {
    rewind(sync_point());
    log_ = Log(prefix, config);
  }
  advance_sync_point(snapshot_slot_);
  wal_.trim(snapshot_slot_);
}

void LogStore::trim(Slot needed, std::uint64_t tail_bytes) {
  const std::uint64_t keep = log_.bytes_after(snapshot_slot_) + tail_bytes;
  for (int i = 0; i < kTrimmedPerTurn; ++i) {
    if (log_.trimmed() >= std::min(snapshot_slot_, needed)) return;
    const bool is_wanted = !sheds_version_1() && log_.trimmed() >= log_.last_damaged();
    if (is_wanted && log_.bytes_after(log_.trimmed()) <= keep) return;
    log_.trim_one();
  }
}

void LogStore::evict(LogArchive& archive) {
  // The WAL may already have reused the space of what the snapshot covers.
  considered_ = std::max(considered_, snapshot_slot_);
  const Slot last = std::min({sync_point(), durable_end(), considered_ + kTrimmedPerTurn});
  // Many at once, so that their memory merges in the heap, and malloc has few cold blocks to sort.
  const std::uint64_t resident = archive.resident_bytes();
  budget_.set_most(resident);
  const bool is_due =
      log_.bytes_after(considered_) > resident + resident / kEvictionsPerResidentLog;
  while (is_due && considered_ < last && log_.bytes_after(considered_.next()) > resident) {
    last_evicted_ = ++considered_;
    log_.evict(last_evicted_, archive);
  }
  archive.retain(log_.trimmed(), last_evicted_);
}

bool LogStore::sheds_version_1() const {
  return log_.holds_version_1_state() && log_.config_at(snapshot_slot_).version > kVersion1;
}

void LogStore::rewind(Slot keep) {
  check(keep >= sync_point(), "a saved entry never changes");
  must_write_ = must_write_ || keep < written_;
  written_ = std::min(written_, keep);
  durable_.end = std::min(durable_.end, keep);
  for (Write& write : in_flight_) write.end = std::min(write.end, keep);
}

Slot LogStore::last_damaged() const {
  return std::max(log_.last_damaged(), wal_.damaged_through().value_or(Slot{}));
}

bool LogStore::is_damaged() const {
  return wal_.damaged_through() || log_.last_damaged() > snapshot_slot_;
}

void LogStore::rewrite_damaged() {
  const std::optional<Slot> damaged = wal_.damaged_through();
  if (!damaged || !wal_.ready()) return;
  const Slot resident_after = std::max(log_.trimmed(), last_evicted_);
  if (std::min(*damaged, resident_after) > snapshot_slot_) return;
  if (*damaged > resident_after) written_ = std::min(written_, resident_after);
  must_write_ = true;
}

bool LogStore::has_changes() const {
  return must_write_ || promise_unwritten_ || written_ != log_.end();
}

WriteNumber LogStore::last_needed() const {
  const WriteNumber begun = in_flight_.empty() ? durable_.number : in_flight_.back().number;
  return has_changes() ? begun.next() : begun;
}

void LogStore::note_syncs(Instant now) {
  while (!in_flight_.empty() && in_flight_.front().number <= wal_.synced()) {
    durable_ = in_flight_.front();
    in_flight_.pop_front();
    budget_.note_write(durable_.bytes, now - durable_.began_at);
  }
}

// A part of a backlog leaves the disk as it might have been earlier, but for a higher promise. Any
// other change is true only of the whole log.
Slot LogStore::end_of_write(Slot keep) const {
  if (must_write_ || backlog_after(keep) <= budget_.bytes()) return log_.end();
  const std::uint64_t rest = log_.bytes_after(keep) - budget_.bytes();
  Slot end = keep.next();
  while (log_.bytes_after(end.next()) >= rest) ++end;
  return end;
}

void LogStore::write(Instant now) {
  if (!has_changes() || !wal_.ready()) return;
  const Slot keep = std::max(written_, log_.trimmed());
  const Slot end = end_of_write(keep);
  std::vector<const LoggedEntry*> entries;
  entries.reserve(lead(end, keep));
  for (Slot slot = keep.next(); slot <= end; ++slot) entries.push_back(log_.find(slot));
  const std::uint64_t bytes = log_.bytes_after(keep) - log_.bytes_after(end);

  HardState stored = hard_state_;
  stored.sync_point = std::min(stored.sync_point, end);
  // The marker follows only writes that say verified. Their vouchers still keep the disk from
  // voting.
  if (parking().marked) stored.trust = Trust::kVerified;
  wal_.set_vouchers(parking().vouchers);
  in_flight_.push_back({wal_.write(stored, keep, entries), hard_state_, end, bytes, now});
  bytes_written_ += (bytes / kDiskBlock + 1) * kDiskBlock;
  written_ = end;
  must_write_ = promise_unwritten_ = false;
}

}  // namespace tidelock::nopaxos
