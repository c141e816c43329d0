// Checks every answer of a run against the promises. It knows only what clients sent and got, and
// when: an operation took effect, if at all, between its first send and its answer. So it reports
// only what no order of the operations could explain.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "bench/check/progress_clock.h"
#include "bench/history/archive.h"

namespace tidelock::bench {

enum class Breach : std::uint8_t {
  kOverlappingValidities,
  kDoubleGrant,  // A name was granted while a lease that excludes it was certainly held.
  kTokenReused,
  kTokenOutOfOrder,  // A grant's token is below that of one that was answered before it was asked.
  kEarlyExpiry,      // A renewal or release found a lease gone that was certainly held.
  kRevival,          // A renewal or release succeeded on a lease that had certainly ended.
  kMissedLease,      // An answer did not show a lease that was certainly held.
  kPhantomLease,     // An answer showed a lease, value or waiter that cannot have been there.
  kGroundlessRefusal,
  kQueueJumped,
  kReentered,   // A client was granted, or queued for, a name that it certainly held or awaited.
  kLateExpiry,  // A lease was seen held over a second after its deadline, stalls allowed for.
  kPreloadMissing,  // After the run, the answer about a preloaded lease did not show it held.
  kMissedChange,    // A watcher of a name skipped a grant or a release.
  kWrongChange,
};
inline constexpr std::array<std::string_view, 15> kBreachNames{
    "overlapping_beliefs", "double_grant",  "token_reused", "token_out_of_order",
    "early_expiry",        "revival",       "missed_lease", "phantom_lease",
    "groundless_refusal",  "queue_jumped",  "reentered",    "late_expiry",
    "preload_missing",     "missed_change", "wrong_change"};

struct Violation {
  Breach breach = Breach::kOverlappingValidities;
  const Operation* operation = nullptr;
  const Operation* contradicts = nullptr;  // Null if no single operation does.
};

// A violation, with copies of its operations.
struct Example {
  Breach breach = Breach::kOverlappingValidities;
  std::vector<Operation> operations;
};

// A waiter came to know that it holds, or else gave up, `delay` after the name was given up or fell
// due.
struct Succession {
  Instant known;
  Duration delay{};
};

struct Findings {
  static constexpr std::size_t kMaxExamples = 10;

  std::array<std::uint64_t, kBreachNames.size()> counts{};
  std::vector<Example> examples;
  std::uint64_t records = 0;
  std::uint64_t live_leases_lost = 0;
  std::uint64_t changes_untold = 0;  // Those that a watcher had not yet reached when it stopped.
  // Leases that outlasted P8a while most proxies were down or most renewals were slow.
  std::uint64_t known_late_expiries = 0;
  std::vector<std::vector<Operation>> losses;  // The last operations on some of those leases.
  std::vector<Succession> handovers;
  std::vector<Succession> expiries;

  void add(const Violation& violation);
  void add(const Findings& more);
  [[nodiscard]] std::uint64_t violations() const;
};

// Compares moments that may have been read from clocks which differ by up to `uncertainty`.
struct Clocks {
  Duration uncertainty{};

  // The moments before this one are certainly before `time`.
  [[nodiscard]] Instant earliest(Instant time) const { return time - uncertainty; }
  [[nodiscard]] bool before(Instant one, Instant other) const { return one < earliest(other); }
};

// Reads one shelf at a time on each core.
[[nodiscard]] Findings check_history(
    const Archive& archive, Clocks clocks = {},
    const ProgressClock::ProxiesDown& proxies_down = [](Instant) { return false; });

}  // namespace tidelock::bench
