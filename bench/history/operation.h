// What clients sent and got. Every time is on the one monotonic clock that the workers share.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <string_view>

#include "base/time.h"
#include "bench/plan/names.h"
#include "leases/operations/operations.h"

namespace tidelock::bench {

using leases::Token;
using ShortMillis = std::chrono::duration<std::uint32_t, std::milli>;

enum class Kind : std::uint8_t {
  kAcquire,
  kAcquireAll,  // One record for each name, in a row.
  kConfirm,
  kRenew,
  kRelease,  // Of a lease, or of a waiter.
  kGet,
  kLast = kGet,
};
inline constexpr std::array<std::string_view, 6> kKindNames{"acquire", "acquire_all", "confirm",
                                                            "renew",   "release",     "get"};

enum class Outcome : std::uint8_t {
  kUnknown,      // It may have taken effect, or may yet.
  kNotExecuted,  // It changed nothing, and never will.
  kGranted,
  kQueued,
  kBusy,
  kRenewed,
  kReleased,
  kGone,  // The lease or the waiter had ended.
  kRead,
  kLast = kRead,
};
inline constexpr std::array<std::string_view, 9> kOutcomeNames{
    "unknown", "not_executed", "granted", "queued", "busy", "renewed", "released", "gone", "read"};

// What a get or a busy answer showed.
struct Sighting {
  std::uint32_t value = 0;  // The oldest holder's, like `limit`. Its token is the operation's.
  std::uint32_t waiters = 0;
  std::uint16_t holders = 0;
  std::uint16_t limit = 0;
};

// One request, with all its retries, as far as it concerns one name.
struct Operation {
  Instant began;  // Before `sent` if a renewal had to wait its turn inside the client.
  Instant sent;   // No copy left before this.
  Instant answered = kNever;
  Instant
      valid_until;  // Of a grant: where the client's local validity of it ended, renewals included.
  Instant release_called;    // Of a grant: when its holder asked its client to release it, if ever.
  Token token;               // Granted, presented or seen.
  Token waiter;              // The waiter's token: given to a kAcquire, or presented by a kConfirm.
  std::uint32_t client = 0;  // Its identity; zero for a kGet, which needs none.
  NameId name = 0;
  ShortMillis ttl{};
  ShortMillis wait{};
  std::uint32_t value = 0;  // A hash of it.
  Sighting seen;
  std::uint16_t limit = 0;
  Kind kind = Kind::kGet;
  Outcome outcome = Outcome::kUnknown;
  std::uint8_t member = 0;   // Its position in a kAcquireAll.
  bool interrupted = false;  // Its client was killed or paused before the answer came.

  [[nodiscard]] bool known() const { return outcome != Outcome::kUnknown; }
  [[nodiscard]] bool acquires() const { return kind < Kind::kRenew; }
  [[nodiscard]] bool saw_the_name() const {
    return outcome == Outcome::kRead || seen.holders + seen.waiters > 0;
  }
};

}  // namespace tidelock::bench
