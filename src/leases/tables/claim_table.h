#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <optional>
#include <utility>

#include "leases/containers/dismantle.h"
#include "leases/containers/hash_index.h"
#include "leases/containers/table.h"
#include "leases/tables/expiry_index.h"
#include "leases/tables/gang_table.h"
#include "leases/tables/name.h"
#include "leases/tables/name_index.h"
#include "leases/tables/reservation_table.h"
#include "leases/tables/token_filter.h"
#include "leases/tables/usage.h"
#include "leases/tally.h"
#include "protocol/cluster_config.h"

namespace tidelock::leases {

struct SavedProvenance {
  ByteView host;
  std::uint32_t second = 0;
  bool has_gang = false;
};

void save(Bytes& out, Position position, const Claim& claim);
void save_unamended(Bytes& out, Position position, const Claim& claim);
void prefetch_to_save(const Claim& claim);

// What counts against the limits on claims, and against one principal's quotas.
struct Holdings {
  std::size_t all_leases = 0;  // With tickets and waiters.
  std::size_t all_waiters = 0;
  std::size_t leases = 0;
  std::size_t waiters = 0;
  std::size_t rows = 0;  // Unlike `all_leases`, with the members of gangs that have ended.

  Holdings& operator+=(const Holdings& more) {
    all_leases += more.all_leases;
    all_waiters += more.all_waiters;
    leases += more.leases;
    waiters += more.waiters;
    rows += more.rows;
    return *this;
  }
};

// Stores the claims, and keeps their indexes in step. It knows none of the rules.
class ClaimTable {
 public:
  // It is one of `shared_among` that have about as many claims.
  ClaimTable(const nopaxos::ClusterVersion& version, const Now& now, std::size_t shared_among = 1)
      : version_(version),
        now_(now),
        by_token_(shared_among),
        waiters_(shared_among),
        names_(shared_among) {}

  const Claim& add(Name& name, ClaimState&& state, Provenance&& provenance = {});
  // Leaves the name, even with no claim, until forget_if_unused().
  void remove(const Claim& claim);
  void forget_if_unused(Name& name);

  void extend(const Claim& claim, LeaseTime deadline);  // That ends a lease's challenge.
  void set_challenge(const Claim& lease, Challenge challenge) {
    rows_.edit(lease).alarm = challenge.as_alarm();
  }
  void count_yield() { ++overdue_.yielded; }
  void revoke(const Claim& claim) { rows_.edit(claim).revoked = true; }
  void set_value(const Claim& claim, ByteView value) { rows_.edit(claim).value = value; }
  // Changes a lease or a ticket in place. It must stay one, with its token and no earlier deadline.
  void rewrite(const Claim& holder, absl::FunctionRef<void(ClaimState&)> change);
  void set_provenance(const Claim& claim, const Provenance& from, bool has_gang) {
    rows_.edit(claim).provenance = {from.host(), from.second(), has_gang};
  }
  void set_unrecorded(const Claim& claim, bool unrecorded);
  void set_connection(const Claim& waiter, nopaxos::ConnectionId connection) {
    if (waiter.connection != connection) rows_.edit(waiter).connection = connection;
  }
  void set_alarm(const Claim& waiter, LeaseTime alarm);
  void move_in_queue(const Claim& waiter, Stage stage, LeaseTime active_until);

  [[nodiscard]] const Claim* find(Token token) const { return by_token_.find(token); }
  // From now on may_have() knows of the tokens above this one. The table must have none yet.
  void filter_tokens_after(Token token) { filter_ = TokenFilter(token); }
  [[nodiscard]] bool may_have(Token token) const { return filter_.may_have(token); }
  [[nodiscard]] const Claim* find_waiter(const Name& name, ClientId client) const {
    return waiters_.find({&name, client});
  }
  // Whether this waiter is a preemptor's, and a holder that it revoked is still there.
  [[nodiscard]] bool awaits_victim(const Claim& waiter) const;
  // The lease or ticket whose deadline `claim` has: its gang's, or else itself. Null if that is
  // gone.
  [[nodiscard]] const Claim* governor_of(const Claim& claim) const {
    if (!claim.in_gang()) return &claim;
    const Gang* gang = gangs_.find(claim.client);
    return gang != nullptr ? find(gang->lease) : nullptr;
  }
  // A member is revoked with its gang's lease, though its own change may come later.
  [[nodiscard]] bool is_revoked(const Claim& holder) const {
    const Claim* governor = version_ >= nopaxos::kVersion3 ? governor_of(holder) : nullptr;
    return holder.revoked || (governor != nullptr && governor->revoked);
  }
  // The name of `claim`, or of a member of its gang, that `policy` gives no such right to.
  [[nodiscard]] std::optional<ByteView> denied_name(const Claim& claim, const Policy& policy,
                                                    Right right = Right::kHold) const {
    if (!policy.allows(right, claim.name->text)) return claim.name->text;
    const Gang* gang = claim.provenance.has_gang() ? gangs_.of_lease(claim.token) : nullptr;
    const Bytes* member =
        gang != nullptr ? gangs_.names().first_denied(*gang, policy, right) : nullptr;
    return member != nullptr ? std::optional<ByteView>(*member) : std::nullopt;
  }
  [[nodiscard]] const auto& by_token() const { return by_token_; }  // For prefetching.
  void prefetch_to_add(std::size_t count, PrefetchBurst& burst) const {
    rows_.prefetch_to_add(count, burst);
    names_.prefetch_to_add(count, burst);
  }
  void prefetch_to_remove(const Claim& claim, PrefetchBurst& burst) const {
    burst.add_row(claim.name);
    rows_.prefetch_way_to(Table<Claim>::position_of(claim), burst);
  }

  // The waiter with the earliest alarm, if that is due.
  [[nodiscard]] const Claim* ringing() const;
  // Starts to load what the next kAlarmsPrefetched alarms will need, if they are due.
  static constexpr std::size_t kAlarmsPrefetched = 16;
  void prefetch_ringing() const;
  // The expired claim in the lowest row, if one is found. See ExpiryIndex for `misses`. At cluster
  // version 1 it finds all unrecorded claims too, and from version 2 on it finds none of them.
  [[nodiscard]] const Claim* first_to_sweep(LeaseTime now, std::size_t& misses);
  // From version 2 on. Marks the expired claims as unrecorded, in the lowest runs of rows that have
  // any. Returns how many runs those were, which is at most `runs`.
  std::size_t put_off(LeaseTime now, std::size_t& misses, std::size_t runs);
  [[nodiscard]] const Claim* first_unrecorded();  // In the lowest row, or null.

  [[nodiscard]] std::size_t size() const { return rows_.size(); }
  [[nodiscard]] std::size_t waiters() const { return waiters_by_owner_.total(); }
  // Those that send keep-alives, which gangs' members do not. Earlier versions count them too.
  [[nodiscard]] std::size_t lone_waiters() const {
    return waiters() - (version_ >= nopaxos::kVersion4 ? members_queued_.total() : 0);
  }
  [[nodiscard]] const OverdueTally& overdue() const { return overdue_; }
  [[nodiscard]] const Usage& by_owner() const { return by_owner_; }
  [[nodiscard]] const Usage& waiters_by_owner() const { return waiters_by_owner_; }
  [[nodiscard]] Holdings holdings_of(PrincipalId owner) const;
  // The most that a table has. As many as the limit may be those of gangs that have ended.
  [[nodiscard]] std::size_t most_rows(std::size_t max_leases) const {
    return version_ >= nopaxos::kVersion5 ? 2 * max_leases : max_leases;
  }
  // How many members of that gang have a claim of that principal's.
  [[nodiscard]] std::uint32_t members_owned(ClientId gang, PrincipalId owner) const;
  [[nodiscard]] GangTable& gangs() { return gangs_; }
  [[nodiscard]] const GangTable& gangs() const { return gangs_; }
  [[nodiscard]] ReservationTable& reservations() { return reservations_; }
  [[nodiscard]] nopaxos::ClusterVersion version() const { return version_; }
  [[nodiscard]] NameIndex& names() { return names_; }
  [[nodiscard]] const NameIndex& names() const { return names_; }
  [[nodiscard]] Table<Claim>& rows() { return rows_; }         // For snapshots.
  [[nodiscard]] ExpiryIndex& expiries() { return expiries_; }  // Likewise.

  bool dismantle() {
    // Rows and names go side by side, as a restore will want memory for both.
    const bool rows_gone = rows_.dismantle();
    const bool names_gone = names_.dismantle();
    return gangs_.dismantle() && by_token_.dismantle() && waiters_.dismantle() &&
           reservations_.dismantle() && dismantle_tree(alarms_) && dismantle_tree(members_owned_) &&
           rows_gone && names_gone;
  }

 private:
  friend class ClaimLoader;

  static constexpr std::size_t kSweptAtOnce = 32;
  using Swept = absl::InlinedVector<const Claim*, kSweptAtOnce>;
  struct Rows {
    Position first = 0;
    Position end = 0;

    [[nodiscard]] bool covers(Position position) const {
      return first <= position && position < end;
    }
  };

  using Party = std::pair<const Name*, ClientId>;
  static Party party_of(const Claim& claim) { return {claim.name, claim.client}; }

  using Alarms = absl::btree_map<std::pair<LeaseTime, Token>, const Claim*>;
  [[nodiscard]] Alarms::const_iterator next_alarm() const;
  [[nodiscard]] bool is_due(Alarms::const_iterator alarm) const;

  const Claim& index(const Claim& claim);
  void count(const Claim& claim);
  void count_members(const Claim& claim, int change);  // Does nothing unless `claim` is a member.
  void end_gang_without(const Claim& claim);
  [[nodiscard]] LeaseTime sweep_time(const Claim& claim) const;
  [[nodiscard]] ExpiryIndex::Finding read_run(Position first, LeaseTime now) const;
  void prefetch_due_runs(Position first, LeaseTime now, bool to_sweep);
  void prefetch_to_sweep(const Swept& claims) const;

  const nopaxos::ClusterVersion& version_;
  const Now& now_;
  Table<Claim> rows_;
  HashIndex<Token, const Claim, &Claim::token> by_token_;
  HashIndex<Party, const Claim, &party_of> waiters_;
  NameIndex names_;
  GangTable gangs_{version_};
  Alarms alarms_;
  ReservationTable reservations_;
  ExpiryIndex expiries_;
  PositionSet unrecorded_;
  Rows prefetched_due_;
  LeaseTime prefetched_at_;
  Rows prefetched_unrecorded_;
  TokenFilter filter_;
  OverdueTally overdue_;
  Usage by_owner_;
  Usage waiters_by_owner_;
  Usage members_queued_;
  Usage member_rows_;
  absl::btree_map<std::pair<ClientId, PrincipalId>, int> members_owned_;
};

// A gang counts as waiters, in full, from its first request to its grant, and only if it may wait.
// From cluster version 5 on it counts as leases likewise, until the request that ends it or passes
// it on. Before, its members count until the gang's work has reached them.
inline Holdings ClaimTable::holdings_of(PrincipalId owner) const {
  const std::size_t rows =
      size() + (version_ >= nopaxos::kVersion3 ? gangs_.unjoined() : gangs_.promised().total());
  const bool by_gangs = version_ >= nopaxos::kVersion5;
  const std::size_t leases = by_owner_.of(owner);
  return {.all_leases = by_gangs ? size() - member_rows_.total() + gangs_.members().total() : rows,
          .all_waiters = waiters() - members_queued_.total() + gangs_.waiters().total(),
          .leases = by_gangs ? leases - member_rows_.of(owner) + gangs_.members().of(owner)
                             : leases + gangs_.promised().of(owner),
          .waiters =
              waiters_by_owner_.of(owner) - members_queued_.of(owner) + gangs_.waiters().of(owner),
          .rows = rows};
}

}  // namespace tidelock::leases
