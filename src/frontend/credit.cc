#include "frontend/credit.h"

#include <utility>

namespace tidelock::frontend {
namespace {

constexpr Duration kQueue = 5ms;
constexpr Duration kLongestHold = 1s;
constexpr Duration kShortestSpan = 250ms;
constexpr int kHoldsInASpan = 16;  // At least.
constexpr Duration kLongestSpan = kHoldsInASpan * kLongestHold;
// A frontend that has room counts as answering at least the configured window in this time.
constexpr Duration kIdleTurnover = 100ms;

// Each span is a multiple of the shorter ones, so frontends with different hold times agree on some
// of the ends.
Duration span_for(Duration hold) {
  Duration span = kShortestSpan;
  while (span < kHoldsInASpan * hold) span *= 2;
  return span;
}

}  // namespace

void Credit::Shortest::add(Duration latency, Duration span, Instant now) {
  if (began_at == Instant::min()) of_span.fill(latency);
  if (began_at <= now - span) *this = {{latency, of_span[0]}, now};
  of_span[0] = std::min(of_span[0], latency);
}

void Credit::on_answer(const Call& call, Instant now) {
  const Duration latency = now - call.forwarded_at;
  (call.only_reads ? reads_ : writes_).add(latency, span_for(hold()), now);
  if (!call.only_reads) round_.shortest_write = std::min(round_.shortest_write, latency);
  if (now - round_.began_at >= 2 * hold()) end_round(now);
  if (call.priority == Priority::kOrdinary) round_.answered += call.cost;
}

void Credit::end_round(Instant now) {
  // It falls slowly, so that a stall does not narrow the window for the backlog that it leaves.
  rate_ = std::max<std::uint64_t>(round_.answered * 1s / (now - round_.began_at), rate_ * 7 / 8);
  // The window makes no queue this long, and a stall does not last for two rounds. So the disks or
  // the links have slowed, and need not wait for the spans to show it.
  const Duration shortest = std::min(round_.shortest_write, last_round_.shortest_write);
  if (shortest > 2 * hold() && shortest != Duration::max()) writes_.of_span.fill(shortest);
  saturated_ = round_.filled && last_round_.filled;
  if (!saturated_) rate_ = std::max(rate_, idle_rate());
  last_round_ = std::exchange(round_, {.began_at = now});
}

// The further or the slower the group is, the more of a first burst this lets leave at once.
std::uint64_t Credit::idle_rate() const { return settings_.window.ordinary * (1s / kIdleTurnover); }

Duration Credit::hold() const {
  return std::min(kQueue + 2 * std::max(reads_.get(), writes_.get()), kLongestHold);
}

std::uint64_t Credit::window(Instant now) const {
  const Duration held = hold();
  const std::uint64_t usual = rate_ * held / 1s;
  // A burst has no rate yet. As in TCP's slow start, each answer then makes room for two calls.
  if (!saturated_) return usual + round_.answered + settings_.spare_credit;
  // A standing queue would be in every latency, and pass for distance. So the window drains at the
  // end of each span. That works only if all frontends do it at once, by the sequencer's clock.
  const Duration span = span_for(held);
  const bool drains = span - (now.time_since_epoch() + clock_offset_) % span < held * 3 / 2;
  return (drains ? usual / 8 : usual) + settings_.spare_credit;
}

void Credit::set_sequencers_clock(Instant reading, Instant now) {
  clock_offset_ = 2 * kLongestSpan + reading.time_since_epoch() % kLongestSpan -
                  now.time_since_epoch() % kLongestSpan;
}

}  // namespace tidelock::frontend
