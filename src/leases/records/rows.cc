#include "leases/records/rows.h"

#include "leases/records/record_key.h"

namespace tidelock::leases {

void save(Bytes& out, Position position, const Version& row) {
  save(out, position,
       SavedVersion{row.space, row.place, row.key->text(), row.revision, row.created, row.version,
                    row.value, row.anchor});
}

}  // namespace tidelock::leases
