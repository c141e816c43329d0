#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "http/message.h"

namespace tidelock::gateway {

struct Code {
  std::string_view name;
  http::Status status;
};

inline constexpr Code kInvalid{"invalid", http::Status::kBadRequest};
inline constexpr Code kUnauthenticated{"unauthenticated", http::Status::kUnauthorized};
inline constexpr Code kDenied{"denied", http::Status::kForbidden};
inline constexpr Code kBusy{"busy", http::Status::kConflict};
inline constexpr Code kConditionFailed{"condition_failed", http::Status::kPreconditionFailed};
inline constexpr Code kConflict{"conflict", http::Status::kConflict};
inline constexpr Code kGone{"gone", http::Status::kGone};
inline constexpr Code kRevoked{"revoked", http::Status::kGone};
inline constexpr Code kHistoryGone{"history_gone", http::Status::kGone};
inline constexpr Code kKeyTooOld{"idempotency_key_too_old", http::Status::kGone};
inline constexpr Code kKeyReused{"idempotency_key_reused", http::Status::kUnprocessable};
inline constexpr Code kFull{"full", http::Status::kTooManyRequests};
inline constexpr Code kStaleGrant{"stale_grant", http::Status::kConflict};
inline constexpr Code kUnavailable{"unavailable", http::Status::kUnavailable};

// With an idempotency key, this speaks for every attempt, through any gateway.
enum class Outcome : std::uint8_t { kNotExecuted, kUnknown };

// Why a request failed. The functions that parse a request throw it.
struct Refusal {
  Code code;
  std::string message;  // It never quotes a key or a handle, since callers log it.
  Outcome outcome = Outcome::kNotExecuted;
};

[[nodiscard]] inline Refusal unexpected_answer() {
  return {kUnavailable, "the cluster gave an unexpected answer", Outcome::kUnknown};
}

[[nodiscard]] inline Refusal over_rate() {
  return {
      kFull,
      "the space is over its rate; an operator can raise that with `tidelock set-space --rate`"};
}

[[nodiscard]] inline Refusal stale_grant() {
  return {kStaleGrant,
          "the cluster has issued a token that is not above an earlier one, so it has lost saved "
          "writes; tell an operator",
          Outcome::kUnknown};
}

}  // namespace tidelock::gateway
