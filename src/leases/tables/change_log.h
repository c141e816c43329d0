#pragma once

#include <optional>

#include "leases/tables/history.h"
#include "leases/tables/outbox.h"
#include "leases/tables/witness.h"

namespace tidelock::leases {

// One lane's way into the History. A change goes there at once, or else into an Outbox, where it
// waits for the earlier changes of other lanes.
class ChangeLog {
 public:
  ChangeLog(History& history, Witness& witness) : history_(history), witness_(witness) {}

  // Does nothing for a place in line.
  void record(Change::Kind kind, const Claim& claim, Token replaces = {});
  void divert_to(Outbox* outbox) { outbox_ = outbox; }  // Null ends that.

  // It rises with each of this lane's changes, and is never above the true revision. After
  // count_from(), it leaves out other lanes' later changes, which may have yet to be made.
  [[nodiscard]] Revision newest() const { return counted_.value_or(history_.newest()); }
  void count_from(Revision revision) { counted_ = revision; }

 private:
  History& history_;
  Witness& witness_;
  Outbox* outbox_ = nullptr;
  std::optional<Revision> counted_;
};

}  // namespace tidelock::leases
