#pragma once

#include <functional>
#include <optional>

#include "leases/machine/lease_machine.h"
#include "leases/tails/tail.h"
#include "nopaxos/replica/replica.h"
#include "server/replica/first_snapshot_build.h"
#include "server/reports.h"
#include "storage/repair/repair.h"

namespace tidelock::server {

// Whether its state machine has yet to run committed entries, and will.
[[nodiscard]] bool is_replaying(const nopaxos::ReplicaStatus& status);

// What a replica does for `tidelock accept-loss`. It leaves its view, and reports its log's tail.
// The source is then given the holds for all the tails, and makes the new history's first snapshot.
class LossOrders {
 public:
  // After `stop_machine` returns, no other thread may use the machine until the next turn.
  LossOrders(nopaxos::ReplicaIndex self, nopaxos::Replica& replica, storage::Repair& repair,
             const leases::LeaseMachine& machine, const leases::Limits& in_file,
             std::function<void()> stop_machine);

  void obey(const AcceptLoss& order, Instant now);
  [[nodiscard]] TailReport obey(const ReadTail& order, Instant now);
  [[nodiscard]] TailReport obey(const GiveHolds& order);
  [[nodiscard]] MembersReport obey(const ReadMembersBeyondDamage& order, Instant now);
  [[nodiscard]] leases::Millis longest_ttl() const { return longest_ttl_; }  // See ReplicaReport.

  // In each turn: gives the replica its first snapshot, once that is built.
  void advance();
  // If so, another thread reads the machine, so nothing may be executed.
  [[nodiscard]] bool is_building() const { return build_ && !build_->is_done(); }
  [[nodiscard]] Duration time_spent_building() const { return building_time_; }

 private:
  // What it keeps for the order that it has taken.
  struct Attempt {
    nopaxos::Slot origin;
    bool is_source = false;
    std::optional<leases::TailReader> reader;
    nopaxos::Slot start;  // The reader has had the log's entries after this slot,
    nopaxos::Slot read;   // up to this one.
    std::optional<Bytes> tail;
    Bytes holds;
    bool has_begun = false;  // Its first snapshot is being built, or has been.
  };

  [[nodiscard]] bool is_under_way(nopaxos::Slot origin) const;
  void begin_history(const AcceptLoss& order);
  void read_tail(nopaxos::Slot after, Instant now);
  [[nodiscard]] leases::Millis longest_known_ttl(Instant now) const;

  nopaxos::ReplicaIndex self_;
  nopaxos::Replica& replica_;
  storage::Repair& repair_;
  const leases::LeaseMachine& machine_;
  const leases::Limits& in_file_;
  std::function<void()> stop_machine_;
  Attempt attempt_;
  std::optional<FirstSnapshotBuild> build_;  // For that attempt.
  Duration building_time_{};
  leases::Millis longest_ttl_{};
  nopaxos::Slot refused_;  // The origin of the last order that it has logged as refused.
};

}  // namespace tidelock::server
