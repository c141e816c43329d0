// The reads of one space. Each gives one slice of a page: see RecordRead.
#pragma once

#include "leases/operations/operations.h"
#include "leases/records/space_index.h"

namespace tidelock::leases {

[[nodiscard]] HistoryGone history_gone(const SpaceRow& space);

[[nodiscard]] Result read_page(const RecordRead::List& list, const SpaceRow& space,
                               const SpaceIndex& index);
[[nodiscard]] Result read_page(const RecordRead::Changes& changes, const SpaceRow& space,
                               const SpaceIndex& index);

}  // namespace tidelock::leases
