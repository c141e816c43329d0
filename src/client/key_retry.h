#pragma once

#include <algorithm>

#include "client/reply.h"
#include "leases/operations/causes.h"

namespace tidelock::client {

// A rotation with no grace ends a key a moment before its client can read the new one. So a call
// that waits, or a release, asks again for a while, and only then takes such a denial to be final.
class KeyRetry {
 public:
  // Takes each of the call's replies. True if this one is a denial after which it should ask again.
  [[nodiscard]] bool bears(const Reply& reply, Instant wait_until) {
    return reply.result && bears(*reply.result, reply.ended) &&
           reply.ended + kTimeToAskAgain < wait_until;
  }
  [[nodiscard]] bool bears(const leases::Result& result, Instant now) {
    const auto* failed = std::get_if<leases::Failed>(&result);
    if (failed == nullptr || cause_of(*failed) != leases::Cause::kKeyRevoked) {
      ends_at_ = kNever;
      return false;
    }
    ends_at_ = std::min(ends_at_, now + kLasts);
    return now < ends_at_;
  }

 private:
  static constexpr Duration kLasts = 2s;
  // A wait that ran out between two denials would end as busy.
  static constexpr Duration kTimeToAskAgain = 500ms;

  Instant ends_at_ = kNever;
};

}  // namespace tidelock::client
