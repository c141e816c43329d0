#include "bench/check/story.h"

#include <algorithm>

namespace tidelock::bench {

Story::Story(std::span<const Operation* const> operations, Clocks clocks)
    : operations(operations), clocks(clocks) {
  gather_claims();
  hear_from_holders();
  hear_from_sightings();
  hear_from_successors();
}

std::size_t Story::position(Token token) const {
  const auto token_of = [](const Tenure& tenure) { return tenure.grant->token; };
  return std::ranges::lower_bound(tenures, token, {}, token_of) - tenures.begin();
}

const Tenure* Story::tenure(Token token) const {
  const std::size_t at = position(token);
  return at < tenures.size() && tenures[at].grant->token == token ? &tenures[at] : nullptr;
}

// Notes what `operation` says of a waiter. Returns when its client first asked for the name.
Instant Story::follow_waiter(const Operation& operation) {
  if (operation.wait > 0ms && (operation.outcome == Outcome::kQueued || !operation.known())) {
    waiter_indexes_[operation.waiter] = waiters.size();
    waiters.push_back({.request = &operation, .heard = operation.sent});
  }
  const bool releases = operation.kind == Kind::kRelease;
  if (!releases && operation.kind != Kind::kConfirm) return operation.sent;
  const auto found = waiter_indexes_.find(releases ? operation.token : operation.waiter);
  if (found == waiter_indexes_.end()) return operation.sent;

  using enum Outcome;
  Waiter& waiter = waiters[found->second];
  if (releases) waiter.gave_up = std::min(waiter.gave_up, operation.sent);
  if (operation.outcome == kQueued || operation.outcome == kGranted) {
    waiter.longest_silence = std::max(waiter.longest_silence, operation.answered - waiter.heard);
    waiter.heard = operation.sent;
  }
  if (operation.outcome == kGranted) waiter.grant = &operation;
  if (operation.outcome == kGranted || operation.outcome == kReleased ||
      operation.outcome == kGone) {
    waiter.gone = std::min(waiter.gone, operation.answered);
  }
  return waiter.request->sent;
}

void Story::gather_claims() {
  for (const Operation* each : operations) {
    const Instant asked = follow_waiter(*each);
    if (each->acquires() && !each->known()) doubtful.push_back(each);
    if (each->outcome != Outcome::kGranted) continue;
    tenures.push_back({.grant = each,
                       .asked = asked,
                       .deadline = each->sent + each->ttl,
                       .alive = {each->sent, each}});
  }
  std::ranges::sort(tenures, {}, [](const Tenure& tenure) { return tenure.grant->token; });
  by_answer.reserve(tenures.size());
  for (const Tenure& tenure : tenures) by_answer.push_back(&tenure);
  std::ranges::sort(by_answer, {}, [](const Tenure* tenure) { return tenure->grant->answered; });
}

void Story::hear_from_holders() {
  for (const Operation* each : operations) {
    if ((each->kind != Kind::kRenew && each->kind != Kind::kRelease) || !tenure(each->token))
      continue;
    Tenure& lease = tenures[position(each->token)];
    if (each->kind == Kind::kRelease && !lease.release) lease.release = each;
    if (each->outcome == Outcome::kRenewed) {
      lease.deadline = std::max(lease.deadline, each->sent + each->ttl);
    }
    if (each->outcome == Outcome::kRenewed || each->outcome == Outcome::kReleased) {
      lease.alive.raise({each->sent, each});
    }
    if (each->outcome == Outcome::kGone || each->outcome == Outcome::kReleased) {
      lease.gone.lower({each->answered, each});
    }
  }
}

// An answer names the oldest holder, so every lease before that one has ended. An answer with no
// holder says the same of every lease that was granted before it was asked for.
void Story::hear_from_sightings() {
  std::vector<Evidence> all_before(tenures.size() + 1, {kNever});
  std::vector<std::pair<Instant, Evidence>> vacancies;  // When asked for, and when answered.
  for (const Operation* each : operations) {
    if (!each->saw_the_name()) continue;
    if (each->seen.holders == 0) {
      vacancies.push_back({clocks.earliest(each->sent), {each->answered, each}});
      continue;
    }
    all_before[position(each->token)].lower({each->answered, each});
    if (tenure(each->token)) tenures[position(each->token)].alive.raise({each->sent, each});
  }
  for (std::size_t i = vacancies.size(); i-- > 1;)
    vacancies[i - 1].second.lower(vacancies[i].second);

  for (std::size_t i = tenures.size(); i-- > 0;) {
    tenures[i].gone.lower(all_before[i + 1]);
    all_before[i].lower(all_before[i + 1]);
    const auto vacancy = std::ranges::upper_bound(vacancies, tenures[i].grant->answered, {},
                                                  &std::pair<Instant, Evidence>::first);
    if (vacancy != vacancies.end()) tenures[i].gone.lower(vacancy->second);
  }
}

// A grant proves the end of every earlier lease that would have excluded it.
void Story::hear_from_successors() {
  Evidence any{kNever};
  Evidence exclusive{kNever};
  for (auto tenure = tenures.rbegin(); tenure != tenures.rend(); ++tenure) {
    tenure->gone.lower(tenure->exclusive() ? any : exclusive);
    const Evidence granted{tenure->grant->answered, tenure->grant};
    any.lower(granted);
    if (tenure->exclusive()) exclusive.lower(granted);
  }
}

}  // namespace tidelock::bench
