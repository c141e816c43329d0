#include "leases/machine/scrubber.h"

#define XXH_INLINE_ALL  // A call into the library takes longer than hashing a result.
#include <xxhash.h>

#include <algorithm>

#include "leases/machine/snapshot.h"

namespace tidelock::leases {
namespace {

constexpr Duration kScrubStep = 5ms;
constexpr Duration kScrubbedInOneMeeting = 4 * kScrubStep;
constexpr std::size_t kRowsPerScrubStep = 128;  // 25,600 a second: ten million leases in 400 s.
constexpr std::size_t kScrubStepsPerPeriod = 200;
constexpr std::size_t kMostScrubSteps = 20;  // For one batch: those of the longest tick_interval.

// A pass over a table takes a whole number of periods, so that small changes in the table's size
// do not move the rows that are next.
RowRange rows_of_scrub_step(std::size_t step, std::size_t table_size) {
  const std::size_t periods = table_size / (kScrubStepsPerPeriod * kRowsPerScrubStep) + 1;
  const std::size_t first = step % (periods * kScrubStepsPerPeriod) * kRowsPerScrubStep;
  return {first, first + kRowsPerScrubStep};
}

}  // namespace

[[gnu::flatten]] void Scrubber::note_result(ByteView result) {
  sum_ = XXH3_64bits_withSeed(result.data(), result.size(), sum_);
}

std::optional<Stride> Scrubber::due_in(const Stride& stride, bool is_spread) {
  const Duration unit = is_spread ? kScrubbedInOneMeeting : kScrubStep;
  const auto floor = [&](LeaseTime time) { return time - time.time_since_epoch() % unit; };
  const Stride due{floor(stride.from), floor(stride.to)};
  return due.from < due.to ? std::optional(due) : std::nullopt;
}

void Scrubber::advance(State& state, const Stride& due) {
  const std::size_t from = due.from.time_since_epoch() / kScrubStep;
  const std::size_t to = due.to.time_since_epoch() / kScrubStep;
  for (std::size_t step = to - std::min(to - from, kMostScrubSteps); step < to; ++step) {
    sum_ += fingerprint_of(state, [&](std::size_t size) { return rows_of_scrub_step(step, size); });
    if (!state.tables.is_spread()) continue;
    sum_ += fingerprint_of(state.tables[1 + step % kSideLanes], [&](std::size_t size) {
      return rows_of_scrub_step(step / kSideLanes, size);
    });
  }
  if (from / kScrubStepsPerPeriod == to / kScrubStepsPerPeriod) return;
  if (std::exchange(saw_whole_period_, true)) finished_ = sum_;
  sum_ = 0;
}

}  // namespace tidelock::leases
