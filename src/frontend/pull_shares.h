#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/rate_limit.h"
#include "protocol/batch.h"

namespace tidelock::frontend {

// Divides a connection's rate between its pulls and its calls. Pulls may use all that the calls
// leave, and are sure of a quarter, so a client's own calls cannot silence its watches and mirrors.
class PullShares {
 public:
  // How long a pull must wait, if that is above zero. `bucket` is the whole connection's.
  [[nodiscard]] Duration wait(nopaxos::ConnectionId connection, const RateLimit& bucket,
                              Instant now) const {
    Instant assured_at = bucket.full_at - kDeepestDebt;
    if (!turns_.empty()) {
      const Turn& turn = turns_[connection.high % kTurns];
      if (turn.connection == connection) assured_at = std::max(assured_at, turn.at);
    }
    return std::min(bucket.full_at - kFreeBurst, assured_at) - now;
  }

  void charge(nopaxos::ConnectionId connection, std::uint32_t rate, std::uint32_t cost,
              Instant now) {
    turns_.resize(kTurns);
    turns_[connection.high % kTurns] = {connection, now + Duration(4s) / rate * cost};
  }

 private:
  // One pull takes at most as much again, so calls keep half of their burst.
  static constexpr Duration kFreeBurst = 250ms;
  // Calls take the bucket down by 2 s at most. Beyond this, it is left to keep-alives.
  static constexpr Duration kDeepestDebt = 2250ms;
  static constexpr std::size_t kTurns = 4096;

  struct Turn {
    nopaxos::ConnectionId connection;
    Instant at;
  };

  std::vector<Turn> turns_;  // By connection. A collision gives the other one its turn early.
};

}  // namespace tidelock::frontend
