#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "admin/operator.h"
#include "admin/recovery/patience.h"
#include "leases/tails/tail.h"

namespace tidelock::server {

// Fetches the tails of the replicas that have taken an AcceptLoss, and brings the holds to the
// source. Either may have any size, so they go in pieces, for as long as there is progress.
class TailExchange {
 public:
  // `repeat_order` is called now and then, so that the AcceptLoss does not expire meanwhile.
  TailExchange(Operator& admin, nopaxos::Slot origin, std::function<void()> repeat_order);

  // What that replica's log mentions beyond the slot up to which the source has its history.
  [[nodiscard]] std::optional<leases::Tail> read(std::uint8_t replica, nopaxos::Slot after);
  // Returns the checksum by which an AcceptLoss names them.
  [[nodiscard]] std::optional<std::uint64_t> give(std::uint8_t source, const leases::Holds& holds);
  // Why one of those gave nothing, and what to do.
  [[nodiscard]] const std::string& problem() const { return problem_; }

 private:
  // Nothing once there has been no progress for too long. A report that does not come is empty.
  [[nodiscard]] std::optional<TailReport> ask(std::uint8_t replica, const Order& order);

  Operator& admin_;
  nopaxos::Slot origin_;
  std::function<void()> repeat_order_;
  Instant repeated_at_;
  Patience patience_{20s};
  std::string problem_;
};

}  // namespace tidelock::server
