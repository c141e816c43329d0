#include "frontend/credit.h"

#include <utility>

namespace tidelock::frontend {
namespace {

constexpr Duration kQueue = 5ms;
constexpr Duration kLongestHold = 1s;
constexpr Duration kSpan = 250ms;
// A longer hold time would leave a slow or distant group idle for too much of each span.
constexpr Duration kLongestDrained = 50ms;
// A frontend that has room counts as answering at least the configured window in this time.
constexpr Duration kIdleTurnover = 100ms;

}  // namespace

void Credit::Shortest::add(Duration latency, std::int64_t in_span) {
  if (span < 0) of_span.fill(latency);
  if (std::exchange(span, in_span) != in_span) of_span = {latency, of_span[0]};
  of_span[0] = std::min(of_span[0], latency);
}

void Credit::on_answer(const Call& call, Duration silence, Instant now) {
  (call.only_reads ? reads_ : writes_).add(now - call.forwarded_at, now.time_since_epoch() / kSpan);
  round_.longest_silence = std::max(round_.longest_silence, silence);
  if (now - round_.began_at >= 2 * hold()) end_round(now);
  if (call.priority == Priority::kOrdinary) round_.answered += call.cost;
}

void Credit::end_round(Instant now) {
  // It falls slowly, so that a stall does not narrow the window for the backlog that it leaves.
  rate_ = std::max<std::uint64_t>(round_.answered * 1s / (now - round_.began_at), rate_ * 7 / 8);
  if (!round_.filled || !last_round_.filled) rate_ = std::max(rate_, idle_rate());
  // A queue moves steadily, and one pause is only a stall. Two show that the syncs have slowed.
  const Duration pause = std::min(round_.longest_silence, last_round_.longest_silence);
  if (pause > 2 * hold()) writes_.of_span.fill(pause);
  last_round_ = std::exchange(round_, {.began_at = now});
}

// The further or the slower the group is, the more of a first burst this lets leave at once.
std::uint64_t Credit::idle_rate() const { return settings_.window.ordinary * (1s / kIdleTurnover); }

Duration Credit::hold() const {
  return std::min(kQueue + 2 * std::max(reads_.get(), writes_.get()), kLongestHold);
}

std::uint64_t Credit::window(Instant now) const {
  const Duration held = hold();
  const std::uint64_t earned = std::max<std::uint64_t>(rate_ * held / 1s, round_.answered / 2);
  // A standing queue would be in every latency, and pass for distance. So a full window drains
  // once in each span. That works only if all frontends do it at once, by the sequencer's clock.
  const Duration phase = (now.time_since_epoch() + clock_offset_) % kSpan;
  const bool drains = last_round_.filled && held <= kLongestDrained && kSpan - phase < held * 3 / 2;
  return (drains ? earned / 8 : earned) + settings_.spare_credit;
}

void Credit::set_sequencers_clock(Instant reading, Instant now) {
  clock_offset_ = 2 * kSpan + reading.time_since_epoch() % kSpan - now.time_since_epoch() % kSpan;
}

}  // namespace tidelock::frontend
