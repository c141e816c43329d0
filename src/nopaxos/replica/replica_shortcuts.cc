// How a laggard that the group needs votes before it has caught up.
//
// It skips the committed entries that it lacks, and logs what follows them. The skipped ones are on
// a majority of the other disks, and its own disk keeps all that it had. So every committed entry
// is still on a majority. Until a peer's snapshot has filled the hole, the replica has no state: it
// executes nothing and does not lead, and a restart finds a damaged disk, which storage::Repair
// mends. journal/slow-followers.md has the argument.
#include "nopaxos/replica/replica.h"

namespace tidelock::nopaxos {
namespace {

constexpr Duration kStrandedAfter = 3s;

}  // namespace

void Replica::on_shortcut(ReplicaIndex from, const Shortcut& shortcut) {
  const Mark base = shortcut.base.mark;
  if (log_store_.log().holds(base)) log_store_.advance_sync_point(base.slot);
  // A replica that has come back catches up before it votes.
  if (has_kept_up_ && from == log_store_.view().leader) shortcuts_.receive(from, shortcut);
}

void Replica::take_shortcut(const LogEntry& entry) {
  const std::optional<Prefix> base = shortcuts_.take(entry);
  if (!base || !follower_ || withdrawn()) return;
  log_store_.skip_to(*base, entry.entry);
  context_.events.count(Event::kBacklogSkipped);
  if (fetch_ && !fetch_->succeeded()) fetch_.reset();
  log_fetch_.reset();
}

void Replica::fill_hole() {
  has_kept_up_ = has_kept_up_ || (keeps_up() && log_store_.may_vote());
  const bool hopes = !log_store_.has_hole() || is_cut_off() || (fetch_ && fetch_->has_donor()) ||
                     (has_working_leader() && !log_store_.wal_space().full());
  if (hopes) hoped_at_ = context_.now();
  if (!log_store_.has_hole() || fetch_ || entering_) return;
  log_fetch_.reset();
  const Log& log = log_store_.log();
  // A peer may have the skipped entries, and not know that they are committed.
  context_.broadcast(Shortcut{log.base(), log.config_at(log.trimmed()).number});
  const Slot last = log.trimmed();
  fetch_snapshot(origin(), birth(), last, last + context_.settings.fetch_window);
}

bool Replica::is_stranded() const {
  return log_store_.has_hole() && context_.now() - hoped_at_ > kStrandedAfter;
}

}  // namespace tidelock::nopaxos
