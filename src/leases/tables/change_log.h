#pragma once

#include <optional>

#include "leases/tables/audit_context.h"
#include "leases/tables/history.h"
#include "leases/tables/outbox.h"

namespace tidelock::leases {

// One lane's way into the History. A change goes there at once, or else into an Outbox, where it
// waits for the earlier changes of other lanes.
class ChangeLog {
 public:
  ChangeLog(History& history, AuditContext& audit, const LeaseTime& now,
            const nopaxos::ClusterVersion& version)
      : history_(history), audit_(audit), now_(now), version_(version) {}

  // Does nothing for a waiter.
  void record(Change::Kind kind, const Claim& claim, Token replaces = {});
  void set_preempting(bool preempting) { preempting_ = preempting; }  // For the revocations.
  void divert_to(Outbox* outbox) { outbox_ = outbox; }                // Null ends that.

  // It rises with each of this lane's changes, and is never above the true revision. After
  // count_from(), it leaves out other lanes' later changes, which may have yet to be made.
  [[nodiscard]] Revision newest() const { return counted_.value_or(history_.newest()); }
  void count_from(Revision revision) { counted_ = revision; }

 private:
  void record_longer(const auto& change);  // An ExplainedChange or a RevokedEnd.

  History& history_;
  AuditContext& audit_;
  const LeaseTime& now_;
  const nopaxos::ClusterVersion& version_;
  bool preempting_ = false;
  Outbox* outbox_ = nullptr;
  std::optional<Revision> counted_;
};

}  // namespace tidelock::leases
