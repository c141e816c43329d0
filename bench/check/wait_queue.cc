// The rules on wait queues, and how long a name takes to pass on.
#include <algorithm>

#include "bench/check/rules.h"

namespace tidelock::bench {
namespace {

// Among the leases that were asked for from some moment on: the first to be granted.
class Latecomers {
 public:
  Latecomers(const Story& story, bool only_exclusive) {
    for (const Tenure& tenure : story.tenures) {
      if (tenure.exclusive() || !only_exclusive) firsts_.push_back({tenure.asked, tenure.grant});
    }
    std::ranges::sort(firsts_, {}, &Entry::asked);
    for (std::size_t i = firsts_.size(); i-- > 1;) {
      if (firsts_[i].grant->token < firsts_[i - 1].grant->token) {
        firsts_[i - 1].grant = firsts_[i].grant;
      }
    }
  }

  [[nodiscard]] const Operation* first_after(Instant time, Clocks clocks) const {
    const auto found = std::ranges::partition_point(
        firsts_, [&](const Entry& entry) { return !clocks.before(time, entry.asked); });
    return found == firsts_.end() ? nullptr : found->grant;
  }

 private:
  struct Entry {
    Instant asked;
    const Operation* grant;
  };

  std::vector<Entry> firsts_;
};

// Even a waiter that falls silent keeps its place until its wait, or its offer, has run out.
Instant queued_until(const Waiter& waiter) {
  const Duration kept = std::min<Duration>(waiter.request->wait, leases::Limits{}.confirm_within);
  return std::min(waiter.request->sent + kept, waiter.gave_up);
}

// The grants before which the name may have been vacant for a whole offer, by token.
std::vector<const Operation*> grants_after_a_pause(const Story& story) {
  std::vector<const Operation*> grants;
  Instant held_until;
  for (const Tenure& tenure : story.tenures) {
    const Instant offer_over = held_until + leases::Limits{}.confirm_within;
    if (!story.clocks.before(tenure.grant->answered, offer_over)) grants.push_back(tenure.grant);
    held_until = std::max(held_until, tenure.held_until());
  }
  return grants;
}

// A waiter that falls silent, or misses its offer, is skipped and may yet be served later. Nobody
// holds the name during an exclusive waiter's offer, so a missed one leaves a pause.
bool may_have_been_skipped(const Waiter& waiter, const Operation& rival,
                           const std::vector<const Operation*>& after_a_pause) {
  if (waiter.longest_silence >= leases::kWaiterSilence) return true;
  if (waiter.longest_silence < leases::Limits{}.confirm_within) return false;
  const auto next =
      std::ranges::upper_bound(after_a_pause, waiter.request->waiter, {}, &Operation::token);
  return waiter.request->limit != leases::kExclusive ||
         (next != after_a_pause.end() && (*next)->token <= rival.token);
}

// When each lease left the name to others: at its release, or else at its deadline.
struct Vacating {
  Instant time;
  bool expired = false;

  friend auto operator<=>(const Vacating&, const Vacating&) = default;
};

std::vector<Vacating> vacatings(const Story& story) {
  std::vector<Vacating> ends;
  for (const Tenure& tenure : story.tenures) {
    const bool released = tenure.release && tenure.release->outcome != Outcome::kGone &&
                          tenure.given_up() < tenure.gone.time;
    ends.push_back(released ? Vacating{tenure.given_up()} : Vacating{tenure.deadline, true});
  }
  // A holder that died with a renewal on its way may have moved its deadline without knowing.
  for (const Operation* each : story.operations) {
    const bool in_doubt = each->kind == Kind::kRenew && !each->known();
    const Tenure* tenure = in_doubt ? story.tenure(each->token) : nullptr;
    if (!tenure || each->sent + each->ttl > tenure->gone.time) continue;
    Vacating& end = ends[tenure - story.tenures.data()];
    if (end.expired) end.time = std::max(end.time, each->sent + each->ttl);
  }
  return ends;
}

// A waiter whose wait ran out after the last holder's deadline has waited at least that long. If it
// joined only after the deadline, a holder that no record shows may have been in its way.
void measure_waiters_who_gave_up(const Story& story, std::span<const Vacating> ends,
                                 Findings& findings) {
  std::vector<Vacating> last_so_far(1);  // After each grant, in the order of their answers.
  for (const Tenure* tenure : story.by_answer) {
    last_so_far.push_back(std::max(last_so_far.back(), ends[tenure - story.tenures.data()]));
  }
  const auto answered = [](const Tenure* tenure) { return tenure->grant->answered; };
  for (const Waiter& waiter : story.waiters) {
    const Operation& request = *waiter.request;
    const Instant wait_over = request.sent + request.wait;
    const bool timed_out = waiter.gone != kNever && waiter.gone >= wait_over;
    if (waiter.grant || (waiter.gave_up == kNever && !timed_out)) continue;
    const Instant left = std::min(waiter.gave_up, wait_over);
    const auto later = std::ranges::upper_bound(story.by_answer, left, {}, answered);
    const Vacating end = last_so_far[later - story.by_answer.begin()];
    if (end.expired && end.time < left && (request.sent < end.time || story.doubtful.empty())) {
      findings.expiries.push_back({left, left - end.time});
    }
  }
}

}  // namespace

void check_wait_queue(const Story& story, Findings& findings) {
  if (story.waiters.empty()) return;
  const Latecomers all(story, false);
  const Latecomers exclusive(story, true);
  const std::vector<const Operation*> after_a_pause = grants_after_a_pause(story);
  for (const Waiter& waiter : story.waiters) {
    const Operation& request = *waiter.request;
    if (request.outcome != Outcome::kQueued) continue;
    const Latecomers& rivals = request.limit == leases::kExclusive ? all : exclusive;
    const Operation* rival = rivals.first_after(request.answered, story.clocks);
    if (!rival) continue;
    if (waiter.grant ? rival->token < waiter.grant->token &&
                           !may_have_been_skipped(waiter, *rival, after_a_pause)
                     : story.clocks.before(rival->answered, queued_until(waiter))) {
      findings.add({Breach::kQueueJumped, rival, &request});
    }
  }
}

void check_reentry(const Story& story, Findings& findings) {
  struct Stake {
    const Operation* request;
    Instant until;  // It certainly lasted this long.
  };
  if (story.tenures.size() + story.waiters.size() < 2) return;
  std::vector<Stake> stakes;
  stakes.reserve(story.tenures.size() + story.waiters.size());
  for (const Tenure& tenure : story.tenures) stakes.push_back({tenure.grant, tenure.held_until()});
  for (const Waiter& waiter : story.waiters) {
    if (waiter.request->outcome != Outcome::kQueued) continue;
    // A wait that was confirmed lasted until then, and the lease takes over from there.
    stakes.push_back({waiter.request, waiter.grant ? waiter.grant->sent : queued_until(waiter)});
  }
  // The tokens of leases and of waiters come from one counter, so they give the order in which
  // these took effect.
  std::ranges::sort(stakes, {}, [](const Stake& stake) {
    const Operation& request = *stake.request;
    return std::pair(request.client,
                     request.outcome == Outcome::kQueued ? request.waiter : request.token);
  });
  for (std::size_t i = 1; i < stakes.size(); ++i) {
    const auto& [earlier, until] = stakes[i - 1];
    const Operation* later = stakes[i].request;
    if (later->client == earlier->client && story.clocks.before(later->answered, until)) {
      findings.add({Breach::kReentered, later, earlier});
    }
  }
}

void measure_successions(const Story& story, Findings& findings) {
  if (story.waiters.empty()) return;
  const std::vector<Vacating> ends = vacatings(story);
  measure_waiters_who_gave_up(story, ends, findings);
  Vacating any;  // The last among the leases so far.
  Vacating exclusive;
  for (std::size_t i = 0; i < ends.size(); ++i) {
    const Tenure& tenure = story.tenures[i];
    const Vacating way_cleared = tenure.exclusive() ? any : exclusive;
    const Instant known = tenure.grant->answered;
    if (tenure.grant->kind == Kind::kConfirm && tenure.asked < way_cleared.time) {
      auto& samples = way_cleared.expired ? findings.expiries : findings.handovers;
      samples.push_back({known, std::max(known - way_cleared.time, 0ns)});
    }
    any = std::max(any, ends[i]);
    if (tenure.exclusive()) exclusive = std::max(exclusive, ends[i]);
  }
}

}  // namespace tidelock::bench
