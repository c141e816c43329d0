// The failures that a client must tell apart though they share a Reason.
#pragma once

#include <cstdint>

#include "leases/operations/failures.h"
#include "leases/operations/versions.h"

namespace tidelock::leases {

enum class Cause : std::uint8_t {
  kOther,
  kNeedsFinalize,
  kMalformed,  // Also what a server of the last release calls a newer request.
  kQuarantine,
  kKeyRevoked,
  kKeySuspended,
  kGangCleared,  // Its wait is gone, and not its lease.
};

// Released clients cannot decode a new Reason, so the wire has these only as the start of a
// message. Those words are therefore part of the protocol, and whoever decides by one asks here.
[[nodiscard]] inline Cause cause_of(const Failed& failed) {
  if (needs_finalize(failed)) return Cause::kNeedsFinalize;
  if (is_unsupported(failed)) return Cause::kMalformed;
  if (is_quarantined(failed)) return Cause::kQuarantine;
  if (failed.reason == Failed::Reason::kGone &&
      failed.message.starts_with("an operator has cleared the line")) {
    return Cause::kGangCleared;
  }
  if (failed.reason != Failed::Reason::kDenied) return Cause::kOther;
  if (failed.message.starts_with("this key was revoked")) return Cause::kKeyRevoked;
  return failed.message.starts_with("this key is suspended") ? Cause::kKeySuspended : Cause::kOther;
}

}  // namespace tidelock::leases
