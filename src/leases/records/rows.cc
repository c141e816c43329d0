#include "leases/records/rows.h"

#include "leases/records/record_key.h"

namespace tidelock::leases {

void save(Bytes& out, Position position, const SpaceRow& row) {
  const SavedSpace space{row.name, row.quota, row.revision, row.floor, row.paid_until, row.removed};
  if (row.hidden <= row.floor) return save(out, position, space);
  save(out, position, SavedHidingSpace{space, row.hidden});
}

void save(Bytes& out, Position position, const Version& row) {
  save(out, position,
       SavedVersion{row.space, row.place, row.key->text(), row.revision, row.created, row.version,
                    row.value, row.anchor});
}

}  // namespace tidelock::leases
