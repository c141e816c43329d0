#include "leases/tables/reservation_table.h"

namespace tidelock::leases {

void ReservationTable::add(Reservation reservation) {
  remove(reservation.place);  // A damaged snapshot can have a row for a token that is yet to come.
  by_place_.emplace(reservation.place, &rows_.add(Reservation(reservation)));
}

void ReservationTable::remove(Token place) {
  if (const auto entry = by_place_.extract(place)) rows_.remove(*entry.mapped());
}

void ReservationTable::note_key(Token place, nopaxos::Credential key) {
  const Reservation* row = find(place);
  if (row != nullptr && row->key != key) rows_.edit(*row).key = key;
}

const Reservation* ReservationTable::find(Token place) const {
  const auto found = by_place_.find(place);
  return found != by_place_.end() ? found->second : nullptr;
}

bool ReservationTable::restore(Position position, Reservation reservation) {
  const Reservation* row = rows_.restore(position, Reservation(reservation));
  return row != nullptr && by_place_.emplace(row->place, row).second;
}

}  // namespace tidelock::leases
