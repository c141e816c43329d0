#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "leases/operations/operations.h"
#include "protocol/cluster_config.h"
#include "sim/probes.h"

namespace tidelock::sim {

inline constexpr std::string_view kMemberPrefix = "g/";  // Of the names that gangs may have.

// What became of every lease and ticket, worked out from the committed writes and their results
// alone. It holds keep-alives, transfers, adoptions, revocations, cordons, gangs and watches to
// their rules.
class Annals {
 public:
  explicit Annals(Probes& probes) : probes_(probes) {}
  // Annals that begin again at the first slot. Both know all that either tells a watcher.
  [[nodiscard]] Annals rewound() const;

  void begin_slot(Duration lease_time, Duration horizon);
  void on_config(const nopaxos::ClusterConfig& config) { version_ = config.version; }
  [[nodiscard]] nopaxos::ClusterVersion version() const { return version_; }
  void on_write(const leases::Write& write, const leases::Result& result);  // Once each.
  // Every copy, since this works out for itself which may take effect.
  void on_keep_alive(const leases::KeepAlive& request, const leases::KeptAlive& answer);
  void on_lease(const leases::Lease& lease) const;  // As a read has shown it.
  void on_watch(const leases::Watch& watch, const leases::Result& result);
  // Any other watch must resume from where some answer ended.
  void allow_made_up(const leases::Watch& watch) {
    watched_->made_up.emplace(watch.prefix, *watch.after);
  }

 private:
  struct Stake {
    Bytes name;
    leases::Terms terms;
    Duration deadline{};
    bool is_ticket = false;
    bool revoked = false;
    bool handed_off = false;
    bool passed_on = false;                // It was overdue, and another has been granted its room.
    std::optional<Duration> asked_since;   // By a rival, in doubt, since its last renewal.
    std::optional<Duration> valid_until;   // In an adoption's ticket: by the old holder.
    std::optional<leases::Secret> secret;  // Once an adoption has kept the token.
  };
  struct Group {
    leases::Beat beat;
    Bytes answer;
    std::map<leases::Seat, leases::Handle> seats;
  };
  // A gang can end with no result to show it, so this has bounds where it cannot have facts. Writes
  // are numbered in the order of the log.
  struct GangAttempt {
    decltype(leases::GangStep::digest) digest;
    std::uint64_t first_begin = 0;  // Its rank is that of a write between these two.
    std::uint64_t last_begin = 0;
    std::map<Bytes, std::uint64_t> joined;  // The write that brought each name.
    std::uint64_t sure_from = 0;            // Names that came before this write may have left.
    Duration surely_waits_until{};
    Duration may_wait_until{};
    leases::ClientId caller;  // Of its latest Begin.
    bool asked_to_wait = false;
    bool granted = false;
    bool is_judged = false;  // It began at cluster version 3 or later.
    bool met_somebody = false;
    bool was_hindered = true;  // At or since its last Confirm.
    Duration last_hindered{};
  };
  struct LoneWait {
    std::uint64_t write = 0;
    Duration may_last_until{};
  };
  // Where a watch has got to.
  struct Place {
    std::size_t next_change = 0;
    Duration since{};  // It must be told of every expiry after this.
  };
  struct Watched {
    std::map<std::pair<Bytes, leases::Revision>, Place> places;
    std::set<std::pair<Bytes, leases::Revision>> made_up;
    std::map<leases::Revision, leases::Change> told;  // To any watcher.
    std::map<leases::Token, leases::Revision> seen_to_expire;
  };

  void on_operation(const leases::Operation& operation, const leases::Result& result);
  void begin(leases::Token token, Stake stake, leases::Token replaces = {});
  Stake& live(leases::Token token);
  Stake end(leases::Token token);
  Stake hand_on(leases::Token token, bool is_ticket);
  void renew(leases::Handle handle, leases::Millis ttl);
  // Returns how many holders it has surely reached, and how many it may have.
  std::pair<std::uint32_t, std::uint32_t> revoke(const leases::Revoke& revoke);
  void require_room(const Bytes& name, leases::Token token);
  // These three are in annals_rivals.cc.
  [[nodiscard]] bool may_have_ended(const Stake& stake) const;
  void note_rivals(const leases::Operation& operation);
  void note_rival(const Bytes& name);
  // These five are in annals_scheduling.cc.
  void on_schedulers_write(const leases::Operation& operation, const leases::Result& result);
  void on_conditional(const leases::Conditional& conditional, const leases::Result& result);
  void on_pending(const leases::Adopt& adopt, const leases::AdoptionPending& pending);
  void on_adopted(const leases::Adopt& adopt, const leases::Adopted& adopted);
  void admit(leases::Token token, const leases::Acquire& asked, bool preempts = false);
  // These six are in annals_gangs.cc.
  void judge_offers(const leases::Operation& operation, const leases::Result& result);
  void on_gang_step(const leases::GangStep& step, const leases::Result& result);
  void on_gang_state(const leases::GangStep& step, GangAttempt& gang, leases::GangStage stage);
  void hinder_gangs_at(const Bytes& name, leases::Token gangs_lease = {});
  void require_no_gang_waits(const Bytes& name, std::uint64_t arrival, bool is_gang) const;
  [[nodiscard]] bool may_be_in_use(const Bytes& name, leases::Token gangs_lease = {}) const;
  [[nodiscard]] std::optional<Place> place_of(const leases::Watch& watch) const;
  void check_revisions(const leases::Watch& watch, const leases::Changes& page);
  [[nodiscard]] std::size_t index_of(leases::Change change, std::size_t from) const;
  void check_expiry(const leases::Change& change);
  void check_caught_up(const Bytes& prefix, Place place);
  std::size_t next_under(const Bytes& prefix, std::size_t from) const;

  Probes& probes_;
  Duration now_{};
  Duration horizon_{};
  std::deque<std::pair<Duration, Duration>> recent_slots_;  // The same two, for the last few.
  Duration least_rival_time_ = leases::kDefaultRivalTime;
  bool is_rewound_ = false;
  nopaxos::ClusterVersion version_ = nopaxos::kVersion1;
  std::uint64_t writes_ = 0;
  leases::ClientId writer_;                     // Of the latest.
  std::map<leases::Token, GangAttempt> gangs_;  // By their leases' tokens.
  std::map<Bytes, std::map<leases::Token, LoneWait>> lone_waits_;
  std::map<leases::Token, leases::Acquire> waiters_;
  // Of those, the preemptors. Each is sure to be in the wait queue until this time.
  std::map<leases::Token, Duration> reserved_;
  std::map<Bytes, Bytes> cordons_;
  std::map<std::pair<leases::ClientId, std::uint32_t>, Group> groups_;
  std::map<leases::Token, Stake> stakes_;             // Those that no write has ended.
  std::map<Bytes, std::set<leases::Token>> by_name_;  // Likewise, until the name is next granted.
  std::set<leases::Token> outside_gangs_;    // All the tokens under kMemberPrefix that were.
  std::set<leases::Token> revoked_if_left_;  // Overdue, so they may have yielded before.
  std::vector<leases::Change> changes_;      // All but expiries, and without revisions.
  std::shared_ptr<Watched> watched_ = std::make_shared<Watched>();
};

}  // namespace tidelock::sim
