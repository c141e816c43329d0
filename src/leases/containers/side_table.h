// A side table's rows are saved by the codec as they are, so it needs no RecordKind of its own. A
// row's type has the table's number, as `kSideTable`.
#pragma once

#include "leases/containers/snapshot_format.h"
#include "wire/codec.h"

namespace tidelock::leases {

enum class SideTable : std::uint8_t {
  kActions,
  kGangs,
  kGangParts,
  kReservations,
  kOlderActions,
  kGangsWithOrigins,  // Marks a longer row of kGangs, from cluster version 3 on.
  kLast = kGangsWithOrigins
};

template <class Row>
  requires requires { Row::kSideTable; }
void save(Bytes& out, Position position, const Row& row) {
  wire::Pen pen(out);
  wire::put(pen, RecordKind::kSideRow);
  wire::put(pen, position);
  wire::put(pen, Row::kSideTable);
  wire::put(pen, row);
}

}  // namespace tidelock::leases
