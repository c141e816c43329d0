#pragma once

#include <array>
#include <optional>

#include "nopaxos/settings.h"
#include "protocol/messages.h"

namespace tidelock::nopaxos {

// Slows the stamping while the WALs that a quorum needs are more than half full, so that their
// snapshots finish before they are full. Requests wait in the sequencer's queue, where urgent ones
// go first. Every stamp is still answered promptly, so no failure detector sees a stall.
class Backpressure {
 public:
  explicit Backpressure(const Settings& settings) : settings_(settings) {}

  void note(ReplicaIndex from, const Votes& votes, const Membership& group, Instant now);
  // Accounts for a batch that has been stamped. Returns whether the next must wait because of it.
  bool charge(std::size_t bytes, Instant now);
  // No request is stamped before this. It is never more than a tick after the last stamp.
  [[nodiscard]] Instant next_stamp_at() const { return next_stamp_at_; }

 private:
  struct Report {
    WalSpace space;
    std::optional<Instant> heard_at;
  };

  // The bytes that the quorum can still take; nothing if there is no need to slow down.
  [[nodiscard]] std::optional<std::uint64_t> scarce_room(Instant now) const;

  const Settings& settings_;
  std::array<Report, kMaxReplicas> reports_{};
  Membership group_;
  View view_;
  Instant next_stamp_at_ = Instant::min();
};

}  // namespace tidelock::nopaxos
