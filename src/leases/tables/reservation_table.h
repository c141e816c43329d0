#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <optional>

#include "leases/containers/dismantle.h"
#include "leases/containers/side_table.h"
#include "leases/containers/table.h"

namespace tidelock::leases {

// What a preemptor's place in the wait queue has beyond its claim. A waiter from before cluster
// version 3 has none. It waits only for room, and only its silence makes the wait queue skip it.
struct Reservation {
  static constexpr SideTable kSideTable = SideTable::kReservations;

  Token waiter;
  std::optional<Token> victim;  // As in the Preempt.
  nopaxos::Credential key;      // With which the preemptor was last heard from.
};

class ReservationTable {
 public:
  using Row = Reservation;
  static constexpr std::size_t kMostRows = kHighestCountLimit;

  void add(Reservation reservation);
  // These two do nothing if the waiter has no row.
  void remove(Token waiter);
  void note_key(Token waiter, nopaxos::Credential key);

  [[nodiscard]] const Reservation* find(Token waiter) const;

  [[nodiscard]] Table<Reservation>& rows() { return rows_; }
  [[nodiscard]] bool restore(Position position, Reservation reservation);
  bool dismantle() { return dismantle_tree(by_waiter_) && rows_.dismantle(); }

 private:
  Table<Reservation> rows_;
  absl::btree_map<Token, const Reservation*> by_waiter_;
};

}  // namespace tidelock::leases
