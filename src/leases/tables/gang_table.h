#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "leases/containers/dismantle.h"
#include "leases/containers/side_table.h"
#include "leases/containers/table.h"
#include "leases/tables/usage.h"
#include "protocol/cluster_config.h"

namespace tidelock::leases {

// Why a gang has ended. After the first two, its lease has too.
enum class GangEnding : std::uint8_t {
  kExpired,
  kReleased,
  kLapsed,
  kBusy,
  kCleared,
  kLast = kCleared
};

// What a gang has at every cluster version.
struct GangBasics {
  static constexpr SideTable kSideTable = SideTable::kGangs;

  ClientId id;  // The `client` of its members' claims. Each attempt has a new one.
  Token lease;  // Or the ticket that has replaced it.
  decltype(GangStep::digest) digest;
  PrincipalId owner = 0;  // Whose quota `promised` counts against.
  GangStage stage = GangStage::kFilling;
  GangEnding ending = GangEnding::kLapsed;
  bool waits = false;
  std::uint32_t size = 0;
  std::uint32_t named = 0;     // Members whose names have come.
  std::uint32_t promised = 0;  // Members with no claim of its owner's, which count even so.
  std::uint32_t ready = 0;     // Members whose offer has come.
  std::uint32_t next = 0;      // The member for the next step of work.
  std::uint64_t turn = 0;      // The round of its next work, or zero if it has none to do.
  LeaseTime wait_ends;
  LeaseTime lapses_at;  // Unless it is granted by then.
  Bytes blocker;        // The name that made it busy.

  [[nodiscard]] bool is_pending() const { return stage <= GangStage::kWaiting; }
  [[nodiscard]] bool is_over() const { return stage >= GangStage::kEnding; }
  [[nodiscard]] bool is_granted() const { return !is_pending() && !is_over(); }
  [[nodiscard]] bool has_lease() const { return ending > GangEnding::kReleased; }
};

// Something that has happened to a granted gang. Each member's change copies its actor and date.
struct GangCause {
  enum class Kind : std::uint8_t { kHeld, kInTransfer, kRevoked, kEnded, kLast = kEnded };
  Kind kind = Kind::kHeld;
  std::optional<PrincipalId> principal;
  Bytes host;
  WallTime date;
  Token token;                // The highest that had been issued.
  Revision revision;          // Of the newest change.
  std::uint64_t done_at = 0;  // Every member has followed it once the gang has `visited` so many.
};

// What cluster version 3 adds. A gang that has none of it is saved as at version 2.
struct GangOrigins {
  Token
      rank;  // Of its places in every wait queue. Zero if it began at version 2 and has not joined.
  ClientId caller;                // Of the latest Begin. Nobody else can cancel it.
  std::uint64_t visited = 0;      // How many steps of work it has had.
  std::vector<GangCause> causes;  // That some members have yet to follow, oldest first.
};

struct Gang : GangBasics, GangOrigins {
  static constexpr std::size_t kReadableWhenFree = 0;

  // Each gives null if there is none.
  [[nodiscard]] const GangCause* last_cause(GangCause::Kind kind) const;
  [[nodiscard]] const GangCause* transfer_that_ended(Token member) const;
  // Whether so many transfers are outstanding that the cause of the next might not be kept.
  // No member then gets a new token, since the end of that token could not be dated.
  [[nodiscard]] bool withholds_tokens() const;
};

void save(Bytes& out, Position position, const Gang& gang);

// The names of all gangs' members, as their parts came.
class GangNames {
 public:
  struct Row {
    static constexpr SideTable kSideTable = SideTable::kGangParts;
    ClientId gang;
    std::uint32_t first = 0;
    std::vector<Bytes> names;
  };
  static constexpr std::size_t kMostRows = kHighestCountLimit;

  // False if the part overlaps another, or is out of order with one.
  [[nodiscard]] bool add(Row part);
  // The names from `index` to the end of its part. None if that has not come.
  [[nodiscard]] std::span<const Bytes> from(ClientId gang, std::uint32_t index) const;
  [[nodiscard]] const Row* first_part(ClientId gang) const;
  // False only if none of its names starts with `prefix`.
  [[nodiscard]] bool may_have_under(const Gang& gang, ByteView prefix) const;
  void remove(const Row& part);
  // A member of `gang` that `policy` gives no such right to, if it has all its names and any is.
  [[nodiscard]] const Bytes* first_denied(const Gang& gang, const Policy& policy,
                                          Right right) const;

  [[nodiscard]] Table<Row>& rows() { return rows_; }  // For snapshots.
  [[nodiscard]] bool restore(Position position, Row part);
  bool dismantle() { return dismantle_tree(by_first_) && rows_.dismantle(); }

 private:
  [[nodiscard]] bool fits(const Row& part) const;

  Table<Row> rows_;
  absl::btree_map<std::pair<ClientId, std::uint32_t>, const Row*> by_first_;
};

// Stores the gangs, and keeps their indexes in step. Registrar has the rules.
class GangTable {
 public:
  using Row = Gang;
  static constexpr std::size_t kMostRows = kHighestCountLimit;

  explicit GangTable(const nopaxos::ClusterVersion& version) : version_(version) {}
  // `present` tells who is acting, and when. It must be set before any gang changes.
  void set_source_of_causes(std::function<GangCause()> present) { present_ = std::move(present); }

  const Gang& add(Gang gang) { return index(rows_.add(std::move(gang))); }
  void remove(const Gang& gang);
  void change(const Gang& gang, const auto& edit) {
    unindex(gang);
    edit(rows_.edit(gang));
    index(gang);
  }
  // For `named`, `ready`, `next`, `blocker` and `rank`, which no index has.
  Gang& counts_of(const Gang& gang) { return rows_.edit(gang); }
  void keep_promise(const Gang& gang);          // A member has got its claim.
  void note_offer(ClientId id, bool has_come);  // Of one member.

  // Every member of this granted gang is to follow what the present request has done.
  void add_cause(const Gang& gang, GangCause::Kind kind);
  void end(const Gang& gang, GangEnding ending);
  void refuse(const Gang& gang, ByteView blocker);  // Ends a gang that may not wait for that name.
  // Must follow each step of work on a member. It ends the gang's turn, or its work, when due.
  void note_visit(const Gang& gang);
  void end_work(const Gang& gang, GangStage stage);
  // Starts from the first member. A gang that has work left keeps its turn when it ends.
  void begin_work(const Gang& gang, GangStage stage);

  // Each gives null if there is none.
  [[nodiscard]] const Gang* find(ClientId id) const { return found_in(by_id_, id); }
  [[nodiscard]] const Gang* of_lease(Token lease) const { return found_in(by_lease_, lease); }
  [[nodiscard]] const Gang* first_at_work() const {
    return at_work_.empty() ? nullptr : at_work_.begin()->second;
  }
  [[nodiscard]] const Gang* lapsed(LeaseTime now) const;

  // Whether some request up to the change `through` may yet cause a change under `prefix`.
  [[nodiscard]] bool may_owe_changes(ByteView prefix, Revision through) const;

  [[nodiscard]] std::size_t size() const { return rows_.size(); }
  [[nodiscard]] std::size_t pending() const { return pending_.size(); }
  [[nodiscard]] const Usage& promised() const { return promised_; }
  // How many members of pending gangs have no claim yet.
  [[nodiscard]] std::size_t unjoined() const { return unjoined_; }
  // All the members of the pending gangs that may wait.
  [[nodiscard]] const Usage& waiters() const { return waiters_; }
  // All the members of the gangs that are not over, by the owners of those gangs.
  [[nodiscard]] const Usage& members() const { return members_; }
  [[nodiscard]] GangNames& names() { return names_; }
  [[nodiscard]] const GangNames& names() const { return names_; }

  [[nodiscard]] Table<Gang>& rows() { return rows_; }  // For snapshots.
  [[nodiscard]] bool restore(Position position, Gang gang);
  bool dismantle() {
    return dismantle_tree(by_id_) && dismantle_tree(by_lease_) && dismantle_tree(at_work_) &&
           dismantle_tree(turns_) && dismantle_tree(owing_) && dismantle_tree(pending_) &&
           rows_.dismantle() && names_.dismantle();
  }

 private:
  static const Gang* found_in(const auto& index, auto key) {
    const auto found = index.find(key);
    return found != index.end() ? found->second : nullptr;
  }
  const Gang& index(const Gang& gang);
  void unindex(const Gang& gang);
  [[nodiscard]] std::uint64_t next_turn(PrincipalId owner) const;

  const nopaxos::ClusterVersion& version_;
  std::function<GangCause()> present_;
  Table<Gang> rows_;
  GangNames names_;
  absl::btree_map<ClientId, const Gang*> by_id_;
  absl::btree_map<Token, const Gang*> by_lease_;
  absl::btree_map<std::pair<std::uint64_t, ClientId>, const Gang*> at_work_;  // By `turn`.
  absl::btree_set<std::tuple<PrincipalId, std::uint64_t, ClientId>> turns_;
  absl::btree_map<std::pair<Revision, ClientId>, const Gang*> owing_;  // By their oldest causes.
  absl::btree_map<std::pair<LeaseTime, ClientId>, const Gang*> pending_;
  Usage promised_;
  Usage waiters_;
  Usage members_;
  std::size_t unjoined_ = 0;
};

}  // namespace tidelock::leases
