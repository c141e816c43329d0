#pragma once

#include <cstdint>

#include "base/time.h"

namespace tidelock::nopaxos {

// Tells one session whether an outage goes on, though its ticks and small batches are answered.
// Only a frontend knows whether a lost call has got through since, and it knows that across
// sessions. But if no batch is lost, the fault is in its own link, and it must not stop lease time.
class LostCalls {
 public:
  // The worst of what frontends keep losing.
  enum class Report : std::uint8_t { kNothing, kLargeCalls, kRenewals };

  // The last session's batches count as lost when this one begins.
  LostCalls(Duration memory, Instant began_at) : memory_(memory), batch_lost_at_(began_at) {}

  void note_lost_batch(Instant now) { batch_lost_at_ = now; }
  void note_report(Report report) { report_ = report; }
  [[nodiscard]] bool go_on(Instant now) const {
    return report_ == Report::kRenewals && now - batch_lost_at_ < memory_;
  }
  // Any lost batch may hold renewals, until the frontends have said what they are missing.
  [[nodiscard]] bool spare_renewals() const { return report_ == Report::kLargeCalls; }

 private:
  Duration memory_;
  Instant batch_lost_at_;
  Report report_ = Report::kNothing;
};

}  // namespace tidelock::nopaxos
