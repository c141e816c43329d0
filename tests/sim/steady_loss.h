// Finds in the committed log alone the outages in which batches keep being lost.
#pragma once

#include <algorithm>
#include <optional>
#include <set>

#include "leases/operations/operations.h"
#include "protocol/entry.h"
#include "protocol/parsed_batch.h"
#include "sim/timeline.h"

namespace tidelock::sim {

inline bool is_renewal(const nopaxos::Request& request) {
  const auto decoded = wire::decode<leases::Request>(request.body);
  if (!decoded) return false;
  const auto* write = std::get_if<leases::Write>(&*decoded);
  return write != nullptr ? std::holds_alternative<leases::Renew>(write->operation)
                          : std::holds_alternative<leases::KeepAlive>(*decoded);
}

inline bool is_large(const nopaxos::Request& request) { return wire::encode(request).size() > 128; }

// One loss is bad luck. An outage begins with a second, of a batch that was stamped after the first
// was committed. It ends when a batch as large is committed, or when none is lost for
// `longest_gap`.
class SteadyLoss {
 public:
  explicit SteadyLoss(Duration longest_gap) : longest_gap_(longest_gap) {}

  // `committed` is where the committed log ended when the batch was stamped.
  void note_lost(nopaxos::Slot slot, ByteView batch, TrueTime stamped_at, nopaxos::Slot committed) {
    if (harms_no_holder(batch)) return;
    if (!run_ || stamped_at - run_->last_at > longest_gap_) run_ = Run{.first = slot};
    if (!run_->outage_from && committed >= run_->first) run_->outage_from = slot;
    run_->last_at = stamped_at;
    least_bytes_ = std::min(least_bytes_, batch.size());
  }
  void note_committed(std::size_t bytes) {
    if (bytes < least_bytes_) return;
    run_.reset();
    least_bytes_ = nopaxos::kNearlyFullBatch;
  }
  void end() { *this = SteadyLoss(longest_gap_); }

  // Whether `slot` is in an outage that still lasts at `time`.
  [[nodiscard]] bool covers(nopaxos::Slot slot, TrueTime time) const {
    return run_ && run_->outage_from && slot >= *run_->outage_from &&
           time - run_->last_at <= longest_gap_;
  }

 private:
  struct Run {
    nopaxos::Slot first;
    std::optional<nopaxos::Slot> outage_from{};
    TrueTime last_at{};
  };

  // A large request explains the loss, and no client has lost a renewal with one before.
  bool harms_no_holder(ByteView batch) {
    bool has_large = false;
    bool loses_again = false;
    const nopaxos::ParsedBatch parsed(batch);
    for (const nopaxos::Request& request : parsed.requests()) {
      if (is_renewal(request)) {
        loses_again |= !lost_renewals_.insert(wire::encode(request.caller.connection)).second;
      } else {
        has_large |= is_large(request);
      }
    }
    return has_large && !loses_again;
  }

  Duration longest_gap_;
  std::set<Bytes> lost_renewals_;  // Their connections.
  std::optional<Run> run_;
  std::size_t least_bytes_ = nopaxos::kNearlyFullBatch;
};

}  // namespace tidelock::sim
