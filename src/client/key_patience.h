#pragma once

#include <algorithm>

#include "client/reply.h"

namespace tidelock::client {

// A rotation with no grace ends a key a moment before its client can read the new one. So a call
// that waits asks again for a while, and only then takes such a denial to be final.
class KeyPatience {
 public:
  // Takes each of the call's replies. True if this one is a denial after which it should ask again.
  [[nodiscard]] bool bears(const Reply& reply, Instant wait_until) {
    if (!reply.result) return false;
    const auto* failed = std::get_if<leases::Failed>(&*reply.result);
    if (failed == nullptr || !failed->message.starts_with("this key was revoked")) {
      ends_at_ = kNever;
      return false;
    }
    ends_at_ = std::min(ends_at_, reply.ended + kLasts);
    return reply.ended < ends_at_ && reply.ended + kTimeToAskAgain < wait_until;
  }

 private:
  static constexpr Duration kLasts = 2s;
  // A wait that ran out between two denials would end as busy.
  static constexpr Duration kTimeToAskAgain = 500ms;

  Instant ends_at_ = kNever;
};

}  // namespace tidelock::client
