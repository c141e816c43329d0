#include "bench/turns/admission.h"

#include <utility>

namespace tidelock::bench {
namespace {

// A window holds at least this much time, so that it rides out the servers' hiccups.
constexpr Duration kLeastPeriod = 25ms;
// A client that has been in line for longer steps aside, so a backlog never delays new requests by
// more than this.
constexpr Duration kFreshInLine = 100ms;
// Stale requests get one call for this many answers, whatever else waits.
constexpr std::int64_t kAnswersPerStaleCall = 8;
// A timeout is worse than a slow call. So requests with little time left get half of a full window,
// and at the last they may fill it.
constexpr Duration kLittleTime = 2500ms;
constexpr std::int64_t kAnswersPerLateCall = 2;
constexpr Duration kSpanOfAStaleLine = 250ms;
// Capacity is spare while calls take no longer than twice the shortest write, plus this.
constexpr Duration kSpareQueue = 3ms;
constexpr Duration kSpanOfShortestWrite = 10s;

}  // namespace

// Each step of prefetching reads only what the step before has fetched.
Admission::Applicant& Admission::first_of(const auto& line) {
  auto place = line.begin();
  Applicant& first = place->owner;
  if (++place == line.end()) return first;
  place->owner.prefetch(Prefetch::kRow);
  if (++place == line.end()) return first;
  place->owner.prefetch(Prefetch::kIndex);
  if (++place == line.end()) return first;
  prefetch_object(place->owner);
  if (++place != line.end()) prefetch_object(*place);
  return first;
}

bool Admission::admit(Applicant& applicant, Priority priority, std::size_t others,
                      Instant safe_until, Instant now) {
  const bool is_urgent = priority == Priority::kUrgent;
  const bool is_first = urgent_line_.empty() && (is_urgent || fresh_line_.empty());
  if (has_turn_[priority] == &applicant || (is_first && others < window(priority))) return true;
  if (auto& place = applicant.urgent_place; is_urgent) {
    if (place.is_linked() && place.until <= safe_until) return false;
    place.unlink();
    place.until = safe_until;
    urgent_line_.insert(place);
  } else if (!applicant.fresh_place.is_linked()) {
    applicant.fresh_place.until = now + kFreshInLine;
    fresh_line_.push_back(applicant.fresh_place);
  }
  return false;
}

// A host's urgent calls have a fixed share of each round trip. So if they fall behind, only fewer
// ordinary calls, which shorten the round trip, can help them.
void Admission::serve(const nopaxos::ByPriority<std::uint32_t>& open, Instant now) {
  while (!urgent_line_.empty() && open.urgent < window(Priority::kUrgent)) {
    give_turn(first_of(urgent_line_), Priority::kUrgent, now);
  }
  while (!fresh_line_.empty() && fresh_line_.front().until < now) {
    Applicant& applicant = first_of(fresh_line_);
    fresh_line_.pop_front();
    enter_stale_line(applicant, applicant.step_aside());
  }
  if (stale_lines_.empty()) stale_credit_ = 0;
  while (open.ordinary < window(Priority::kOrdinary)) {
    if (give_stale_turn(open.ordinary, now)) continue;
    if (fresh_line_.empty() || !urgent_line_.empty()) return;
    give_turn(first_of(fresh_line_), Priority::kOrdinary, now);
  }
}

void Admission::enter_stale_line(Applicant& applicant, Instant deadline) {
  applicant.leave_stale_line();
  if (deadline == kNever) return;
  const Instant span = deadline - deadline.time_since_epoch() % kSpanOfAStaleLine;
  stale_lines_[span].push_back(applicant.stale_place);
}

bool Admission::give_stale_turn(const std::uint32_t& open, Instant now) {
  auto first = stale_lines_.begin();
  while (first != stale_lines_.end() && first->second.empty()) first = stale_lines_.erase(first);
  if (first == stale_lines_.end()) return false;
  const Duration left = first->first - now;
  const bool gets_half = left < kLittleTime && urgent_line_.empty() && !fresh_line_.empty();
  const std::int64_t price = gets_half ? kAnswersPerLateCall : kAnswersPerStaleCall;
  const bool is_owed = stale_credit_ >= price;
  if (!is_owed && (has_line() || (left > kLittleTime / 2 && open >= stale_window()))) return false;
  const std::int64_t open_before = open;
  Applicant& applicant = first_of(first->second);
  enter_stale_line(applicant, applicant.step_forward());
  give_turn(applicant, Priority::kOrdinary, now);
  if (is_owed) stale_credit_ -= price * std::max<std::int64_t>(open - open_before, 1);
  return true;
}

void Admission::give_turn(Applicant& applicant, Priority priority, Instant now) {
  if (priority == Priority::kUrgent) {
    applicant.urgent_place.unlink();
  } else {
    applicant.fresh_place.unlink();
  }
  has_turn_[priority] = &applicant;
  applicant.take_turn(now);
  has_turn_[priority] = nullptr;
}

// Urgent calls hold the ordinary ones back, and so may take their room.
std::size_t Admission::window(Priority priority) const {
  if (priority == Priority::kOrdinary) return std::min(windows_.ordinary.size(), credit_);
  return std::max(windows_.ordinary.answers() + windows_.urgent.answers(), kLeastWindow);
}

std::size_t Admission::stale_window() const {
  const SendWindow& window = windows_.ordinary;
  const Duration shortest = std::max(std::ranges::min(shortest_writes_), least_round_trip_);
  const Duration held = 2 * shortest + kSpareQueue;
  return std::max<std::size_t>(window.answers() * held / window.period, kLeastWindow / 16);
}

// A window that followed its own queue would grow without end. So a longer round trip counts only
// while the windows are at their least, and the advice leaves out the frontend's backlog.
void Admission::note_round_trip(Duration round_trip) {
  const bool is_wide = std::max(windows_.urgent.size(), windows_.ordinary.size()) > kLeastWindow;
  least_round_trip_ = is_wide ? std::min(least_round_trip_, round_trip) : round_trip;
}

void Admission::note_answer(Priority priority, Duration advised_wait, Instant now) {
  SendWindow& window = windows_[priority];
  const Duration period = std::max(advised_wait + 2 * least_round_trip_, kLeastPeriod);
  if (window.answered == 0) window = {now, period};
  if (const Duration elapsed = now - window.began_at; elapsed >= std::min(window.period, period)) {
    // One stall only halves the rate.
    const std::size_t expected = std::max<std::size_t>(
        window.answered * period / elapsed, window.answered_before * period / window.period / 2);
    window = {.began_at = now, .period = period, .answered_before = expected};
  }
  ++window.answered;
  ++stale_credit_;
}

void Admission::note_write(Duration took, Instant now) {
  if (now >= span_ends_at_) {
    const bool follows = now < span_ends_at_ + kSpanOfShortestWrite;
    shortest_writes_ = {took, follows ? shortest_writes_[0] : took};
    span_ends_at_ = now + kSpanOfShortestWrite;
  }
  shortest_writes_[0] = std::min(shortest_writes_[0], took);
}

}  // namespace tidelock::bench
