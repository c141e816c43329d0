// A run from several load machines, as the machine that merges their records conducts it.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "bench/history/recording.h"
#include "net/address.h"

namespace tidelock::bench {

struct MergeOptions {
  net::Address listen;
  std::uint32_t machines = 1;
  std::optional<Instant> start;  // Of the measured time. By default, once all have set up.
  std::function<void(Instant start)> on_start;  // When it is certain, before the warm-up.
};

// What the merger measured of one load machine's clock, against its own.
struct MachineClock {
  std::string machine;
  Duration drift{};  // From the start of the measured time to its end.
  Duration error{};
};

struct Merged {
  Recording recording;  // All its times are on the merger's clock.
  std::vector<MachineClock> clocks;
  Duration clock_uncertainty{};  // For the checker.
};

// Waits for the shares, hands out the plan, starts them together, samples their clocks throughout,
// and collects their records. Throws an Error that names the machine if one fails.
[[nodiscard]] Merged merge_shares(const Plan& plan, const MergeOptions& options);

}  // namespace tidelock::bench
