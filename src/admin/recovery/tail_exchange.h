#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "admin/operator.h"
#include "leases/tails/tail.h"

namespace tidelock::server {

// Fetches the tails of the replicas that have taken an AcceptLoss, and brings the holds to the
// source. Either may have any size, so they go in pieces, for as long as there is progress.
class TailExchange {
 public:
  // `repeat_order` is called now and then, so that the AcceptLoss does not expire meanwhile.
  TailExchange(Operator& admin, nopaxos::Slot origin, std::function<void()> repeat_order);

  // What their logs mention beyond the source's sync point, in the same order.
  [[nodiscard]] std::optional<std::vector<leases::Tail>> read(
      const std::vector<std::uint8_t>& replicas, nopaxos::Slot sync_point);
  // Returns the checksum by which an AcceptLoss names them.
  [[nodiscard]] std::optional<std::uint64_t> give(std::uint8_t source, const leases::Holds& holds);
  // Why one of those gave nothing, and what to do.
  [[nodiscard]] const std::string& problem() const { return problem_; }

 private:
  [[nodiscard]] std::optional<leases::Tail> read_one(std::uint8_t replica, nopaxos::Slot after);
  // Nothing once there has been no progress for too long. A report that does not come is empty.
  [[nodiscard]] std::optional<TailReport> ask(std::uint8_t replica, const Order& order);

  Operator& admin_;
  nopaxos::Slot origin_;
  std::function<void()> repeat_order_;
  Instant repeated_at_;
  Instant progress_at_;
  std::string problem_;
};

}  // namespace tidelock::server
