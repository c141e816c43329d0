// What a replica keeps on disk besides its snapshot.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/entropy.h"
#include "base/strong.h"
#include "protocol/entry.h"
#include "protocol/view.h"
#include "protocol/wal_space.h"

namespace tidelock::nopaxos {

// Whether a replica remembers every vote and promise that it ever gave.
enum class Trust : std::uint8_t {
  kLost,      // It does not: its disk was found empty, corrupt or rolled back.
  kUnproven,  // Probably, but its machine restarted, and an old copy of a disk looks the same.
  kVerified,  // It does, or a view that began after it forgot has made up for that.
  kLast = kVerified,
};

// A hash of the address and the machine at which a replica runs, or zero if the machine has no id.
struct Home {
  std::uint32_t value = 0;

  friend bool operator==(Home, Home) = default;
};

// Names the one disk that holds a replica's place. `init` draws the first, and each view that
// admits a newcomer draws the next: the newcomer may be a new machine, and the old one may still
// run.
struct Generation {
  std::uint32_t value = 0;  // Short, since every write repeats them all.
  Home home;                // Of the newcomer that it was drawn for.
  // Copies of the disk share the above. Each view that verifies an unproven one draws this anew.
  std::uint32_t copy = 0;

  static Generation draw(const Entropy& entropy, Home home = {}) {
    return {static_cast<std::uint32_t>(entropy()), home};
  }
  [[nodiscard]] bool was_given_at(Home place) const { return home != Home{} && home == place; }
  friend bool operator==(Generation, Generation) = default;
};
using Generations = std::array<Generation, kMaxReplicas>;  // All zero before the first view.

// Whether a view with these generations has given the place to some other disk than `own`.
constexpr bool replaces(const Generations& present, ReplicaIndex place, Generation own) {
  return present != Generations{} && present[place].value != own.value;
}

// A marker proves only that a disk has all that was written under that marker. If a view has since
// verified another copy of the disk, this one is as good as any old copy.
constexpr Trust trust_of_copy(const Generations& present, ReplicaIndex place, Generation own,
                              Trust trust) {
  const bool superseded = present[place].value == own.value && present[place].copy != own.copy;
  return superseded ? std::min(trust, Trust::kUnproven) : trust;
}

struct HardState {
  View promised;     // The replica takes no part in any lower view.
  View last_normal;  // The last view whose starting log it installed.
  Slot sync_point;   // The log is committed, and so final, up to here.
  Trust trust = Trust::kLost;
  Generation generation;      // This disk's.
  Generations generations{};  // Those of `last_normal`.
  bool replaced = false;      // They give its place to another. Its log is still whole.
  Slot origin;                // Of the history that all this is about.
  // It was made together with the keys, and has been in no view. So there has been none.
  bool founder = false;

  // A replaced disk cannot remember what its successor may have voted for.
  [[nodiscard]] Trust counts_as() const { return replaced ? Trust::kLost : trust; }
  friend bool operator==(const HardState&, const HardState&) = default;
};

// Why an unproven disk may count in a quorum like a verified one. spec/stops.pml is the model.
struct DiskEvidence {
  // A clean stop has parked the disk: it casts no more votes until a view renames its copy. With
  // the disk's own place, these peers are a majority, so one of them witnesses that view.
  ReplicaSet vouchers{};
  bool marked = false;         // The marker that saw the disk parked has followed it ever since.
  bool trusts_synced = false;  // The replica runs with `trust_synced_disks`.

  [[nodiscard]] bool parked() const { return vouchers != ReplicaSet{}; }
  // The next name of a parked disk's copy. Only this marker, or else this process, can take that
  // name, so the replica knows that nothing has voted under it yet.
  [[nodiscard]] std::uint32_t reserved_copy(Generation own, Incarnation process) const {
    return marked ? own.copy + 1 : static_cast<std::uint32_t>(process.value);
  }
  // Whether the disk is parked, and `present` shows that no copy of it has been verified since.
  [[nodiscard]] bool still_parked(Generation present, Generation own, Incarnation process) const {
    return parked() && present.value == own.value &&
           (present.copy == own.copy || present.copy == reserved_copy(own, process));
  }
  friend bool operator==(const DiskEvidence&, const DiskEvidence&) = default;
};

struct LoggedEntry {
  Prefix prefix;  // Of the log up to and including this entry. Only the mark is kept on disk.
  Entry entry;
};

// What a machine's marker says of the last log that was verified there and had committed a session.
// It outlives the disk, so it can show what the other disks have forgotten too. Zero after a
// reboot.
struct MarkedLog {
  Digest birth;
  Slot committed;         // Its sync point.
  SessionNumber session;  // Its latest.
  Date resumed;           // The highest of any session that was written there, in any log.

  // A history's sessions are numbered from the date on which it began, so they tell which of two
  // histories is the later. A log with no birth is about to begin one, which waits out the others.
  [[nodiscard]] bool shows_loss_in(Digest log_birth, SessionNumber log_session,
                                   Slot log_end) const {
    if (birth == Digest{} || log_birth == Digest{}) return false;
    return birth == log_birth ? committed > log_end : session > log_session;
  }
};

// A committed entry whose batch a restart has left on the disk, for a LogArchive to read back.
struct ArchivedEntry {
  Mark mark;
  BatchHash hash;
  std::size_t batch_bytes = 0;
  std::shared_ptr<const Entry> other;  // In place of those two, if it is not Stamped.
};

// What a restarting replica finds: the state after some write, less what was trimmed.
struct Recovered {
  HardState hard_state;
  std::vector<LoggedEntry> entries;  // Consecutive slots.
  MarkedLog marked{};
  ClusterVersion disk_version = kVersion1;  // The lowest that can read the disk.
  ReplicaSet vouchers{};                    // See DiskEvidence.
  // The slots just before `entries`, in a long WAL. None is beyond the sync point.
  std::deque<ArchivedEntry> archived{};
  // The disk is not at its home, so it may be one of a whole set of copies. It is not verified.
  bool away = false;
};

using WriteNumber = Ordinal<struct WriteNumberTag>;

// Writes reach the disk in order, each whole or not at all. No call waits for the disk. If a write
// fails, synced() never reaches it.
class Wal {
 public:
  virtual ~Wal() = default;

  // Whether to write now. Changes that wait share the next sync.
  [[nodiscard]] virtual bool ready() const = 0;
  // Replaces the hard state, drops every entry after `keep`, and appends `entries`, which follow
  // `keep`. If `keep` is beyond the last entry, a snapshot covers it, and all older entries go.
  virtual WriteNumber write(const HardState& hard_state, Slot keep,
                            std::span<const LoggedEntry* const> entries) = 0;
  // Later writes say that the disk is parked, unless `vouchers` is empty.
  virtual void set_vouchers(const ReplicaSet& vouchers) = 0;
  // The latest write that has reached the disk; lower than any that write() will return.
  [[nodiscard]] virtual WriteNumber synced() const = 0;
  // A published snapshot covers every slot up to `slot`, so their space may be reused. Later
  // writes rely on that snapshot: recovery without it gives no sync point and no last normal view.
  virtual void trim(Slot slot) = 0;
  // The WAL never refuses a write, so its caller must keep to the bound. Once a snapshot covers the
  // whole log, and every write is synced, it is less than half used.
  [[nodiscard]] virtual WalSpace space() const = 0;
  // While the WAL has files that may be damaged: the last slot that only they hold. Later writes
  // drop those files, once a snapshot covers that slot or the entries have been written again.
  [[nodiscard]] virtual std::optional<Slot> damaged_through() const { return std::nullopt; }
};

}  // namespace tidelock::nopaxos
