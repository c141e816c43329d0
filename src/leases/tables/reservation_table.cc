#include "leases/tables/reservation_table.h"

namespace tidelock::leases {

void ReservationTable::add(Reservation reservation) {
  remove(reservation.waiter);  // A damaged snapshot can have a row for a token that is yet to come.
  by_waiter_.emplace(reservation.waiter, &rows_.add(Reservation(reservation)));
}

void ReservationTable::remove(Token waiter) {
  if (const auto entry = by_waiter_.extract(waiter)) rows_.remove(*entry.mapped());
}

void ReservationTable::note_key(Token waiter, nopaxos::Credential key) {
  const Reservation* row = find(waiter);
  if (row != nullptr && row->key != key) rows_.edit(*row).key = key;
}

const Reservation* ReservationTable::find(Token waiter) const {
  const auto found = by_waiter_.find(waiter);
  return found != by_waiter_.end() ? found->second : nullptr;
}

bool ReservationTable::restore(Position position, Reservation reservation) {
  const Reservation* row = rows_.restore(position, Reservation(reservation));
  return row != nullptr && by_waiter_.emplace(row->waiter, row).second;
}

}  // namespace tidelock::leases
