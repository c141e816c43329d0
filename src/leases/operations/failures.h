// The ways in which a valid request fails, in words for a person.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string_view>

#include "leases/operations/operations.h"

namespace tidelock::leases {

inline Failed gone() { return {Failed::Reason::kGone, "it has ended, or the handle is wrong"}; }

inline Failed revoked() { return {Failed::Reason::kRevoked, "an operator has revoked it"}; }

// Earlier clients know no further Reason, so only its text tells it from revoked().
inline Failed preempted() { return {Failed::Reason::kRevoked, "it was preempted"}; }

inline bool is_preempted(const Failed& failed) { return failed.message == preempted().message; }

inline Failed may_be_valid(Duration left) {
  return {
      Failed::Reason::kDenied,
      fmt::format("the lease was adopted, and its old holder may believe in it for another {} ms",
                  std::chrono::ceil<Millis>(left).count())};
}

inline Failed full(std::string_view things, std::uint32_t limit) {
  return {Failed::Reason::kFull,
          fmt::format("the service is at its limit of {} {}", limit, things)};
}

inline Failed over_quota(std::string_view things, std::uint32_t quota) {
  return {Failed::Reason::kFull,
          fmt::format("this key's principal is at its quota of {} {}", quota, things)};
}

inline Failed ttl_too_long(Millis ttl, Millis longest) {
  return {Failed::Reason::kDenied,
          fmt::format("the TTL is {} ms, and this key's principal may have at most {} ms; an "
                      "operator can raise that with `tidelock set-principal --max-ttl`",
                      ttl.count(), longest.count())};
}

inline Failed quarantined(Duration left, std::string_view what = "nothing") {
  return {Failed::Reason::kFull,
          fmt::format("the cluster is new, or was restored from a backup or lost saved writes, and "
                      "grants {} for another {} s, while a holder from before may still believe",
                      what, std::chrono::ceil<std::chrono::seconds>(left).count())};
}

// Such a refusal ends by itself, so a call that may wait asks again.
inline bool is_quarantined(const Failed& failed) {
  return failed.reason == Failed::Reason::kFull && failed.message.starts_with("the cluster is new");
}

inline Failed not_held(const Condition& condition) {
  return {Failed::Reason::kConditionFailed,
          fmt::format("nothing was done: the token {} does not hold \"{}\"", condition.token.value,
                      condition.name)};
}

inline Failed no_such_space(ByteView name) {
  return {Failed::Reason::kInvalid,
          fmt::format("there is no space named {}; an operator can make it with `tidelock "
                      "add-space`",
                      name)};
}

inline Failed above_revision(RecordRevision asked, RecordRevision newest) {
  return {Failed::Reason::kInvalid, fmt::format("the revision {} is above the space's, which is {}",
                                                asked.value, newest.value)};
}

inline Failed too_many_in_flight(std::uint64_t window) {
  return {Failed::Reason::kTooManyInFlight,
          fmt::format("too many writes are unacknowledged; a client may have {}, or fewer while "
                      "the service or its principal is short of room for results",
                      window)};
}

inline Failed acknowledged() {
  return {Failed::Reason::kAcknowledged, "the result was acknowledged, and has been forgotten"};
}

inline Failed unknown_client() {
  return {Failed::Reason::kUnknownClient, "the client was evicted, or is another connection's"};
}

}  // namespace tidelock::leases
