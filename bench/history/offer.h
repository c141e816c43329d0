// The offered load, as opposed to the requests that carry it.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "base/time.h"

namespace tidelock::bench {

// The timeline of a run has one entry for each such stretch of the measured time.
inline constexpr Duration kWindowLength = 100ms;

// How an offered operation ended.
enum class Ending : std::uint8_t {
  kGranted,
  kQueued,
  kBusy,
  kRenewed,
  kReleased,
  kGone,
  kRead,  // The last that counts as completed.
  kInvalid,
  kRevoked,
  kFull,
  kDenied,
  kOtherError,
  kNotExecuted,
  kUnknown,  // Also if no answer came before the run ended, or before its client was killed.
  kLast = kUnknown,
};
inline constexpr std::array<std::string_view, 14> kEndingNames{
    "granted", "queued",  "busy", "renewed", "released",    "gone",         "read",
    "invalid", "revoked", "full", "denied",  "other_error", "not_executed", "unknown"};

[[nodiscard]] constexpr bool completes(Ending ending) { return ending <= Ending::kRead; }

// What kind of client an operation was offered to.
enum class Carrier : std::uint8_t {
  kLibrary,  // In a population that has no rows.
  kWitness,  // The library too, beside rows: it shows whether they fare as it does.
  kRow,
  kLast = kRow,
};

// One operation of the offered load. It may take several requests, or never get to send one.
struct Offer {
  Instant due;
  Instant began;               // Later by as much as the generator was late.
  Instant completed = kNever;  // When its client had a committed result that was no error.
  Ending ending = Ending::kUnknown;
  bool executed = false;  // The service ran a request for it, and no earlier offer shared that one.
  // Only for a renewal that was due when it began: how long its holder waited for a reply, which
  // may be a failure. Duration::max() if there was none.
  std::optional<Duration> urgent_wait;
  Carrier carrier = Carrier::kLibrary;
};

}  // namespace tidelock::bench
