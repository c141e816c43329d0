// The rules on who holds a name, and for how long.
#include <algorithm>
#include <map>
#include <set>

#include "bench/check/rules.h"

namespace tidelock::bench {
namespace {

// Reports each lease that begins while the name is full, if each lasts from its grant's answer to
// what `end_of` says.
void check_limits(const Story& story, auto end_of, Breach breach, Findings& findings) {
  if (story.tenures.size() < 2) return;
  std::multimap<Instant, const Operation*> present;  // By their end.
  std::multiset<std::uint16_t> limits;
  for (const Tenure* tenure : story.by_answer) {
    const Operation& grant = *tenure->grant;
    while (!present.empty() && !story.clocks.before(grant.answered, present.begin()->first)) {
      limits.erase(limits.find(present.begin()->second->limit));
      present.erase(present.begin());
    }
    if (!story.clocks.before(grant.answered, end_of(*tenure))) continue;
    limits.insert(grant.limit);
    if (!present.empty() && present.size() >= *limits.begin()) {
      findings.add({breach, &grant, present.rbegin()->second});
    }
    present.emplace(end_of(*tenure), &grant);
  }
}

// Names the contradiction in a lease that outlived the evidence of its end.
Violation blame(const Tenure& tenure, Clocks clocks) {
  const Operation& end = *tenure.gone.witness;
  const Operation* life = tenure.alive.witness;
  if (end.outcome == Outcome::kGranted) return {Breach::kDoubleGrant, &end, life};
  if (clocks.before(tenure.gone.time, std::min(tenure.deadline, tenure.given_up())) &&
      !clocks.before(tenure.gone.time, tenure.alive.time)) {
    return {end.saw_the_name() ? Breach::kMissedLease : Breach::kEarlyExpiry, &end, life};
  }
  return {life->saw_the_name() ? Breach::kPhantomLease : Breach::kRevival, life, &end};
}

// Whether a lease that expired did so only after its holder had called release. A stall may have
// kept the lease alive past its deadline, and the progress clock tells how long it had left at
// most. That clock also stops while lease time runs, so the release must have waited for at least
// half of that time, after the stall. A release that promptly finds the lease gone shows that it
// was gone already.
bool outlived_its_holder(const Story& story, const Tenure& tenure, const ProgressClock& progress) {
  const Instant called = tenure.release_called();
  if (tenure.gone.time < called) return false;
  if (called <= tenure.deadline) return true;
  Duration latest = progress.at(tenure.grant->answered) + tenure.grant->ttl;
  for (const Operation* each : story.operations) {
    if (each->outcome != Outcome::kRenewed || each->token != tenure.grant->token) continue;
    latest = std::max<Duration>(latest, progress.at(each->answered) + each->ttl);
  }
  const Duration left = latest - progress.at(called);
  return left > 0ns && tenure.gone.time - progress.next_running(called) >= left / 2;
}

std::vector<Operation> last_operations(const Story& story, const Tenure& tenure) {
  constexpr std::ptrdiff_t kMost = 8;
  std::vector<Operation> operations;
  for (const Operation* each : story.operations) {
    if (each->token == tenure.grant->token) operations.push_back(*each);
  }
  operations.erase(operations.begin(), operations.end() - std::min(std::ssize(operations), kMost));
  return operations;
}

// A renewal that was sent after a late sighting cannot excuse it: that renewal is late too, if it
// succeeded. So one pass, in the order of sending, is enough.
std::vector<Violation> late_expiries(const Story& story, auto clock, auto lasts) {
  constexpr Duration kSlack = 1s;
  struct Deadline {
    Duration latest{};  // On `clock`.
    const Operation* set_by = nullptr;
    bool unbounded = false;
  };
  std::vector<Violation> late;
  std::vector<Deadline> deadlines;
  deadlines.reserve(story.tenures.size());
  for (const Tenure& tenure : story.tenures) {
    deadlines.push_back({clock(tenure.grant->answered) + lasts(*tenure.grant), tenure.grant});
  }
  for (const Operation* each : story.operations) {
    const bool renews = each->kind == Kind::kRenew;
    const bool shows_held = each->outcome == Outcome::kRenewed ||
                            each->outcome == Outcome::kReleased || each->seen.holders > 0;
    const Tenure* tenure = renews || shows_held ? story.tenure(each->token) : nullptr;
    if (!tenure) continue;
    Deadline& deadline = deadlines[tenure - story.tenures.data()];
    if (deadline.unbounded) continue;
    if (shows_held && clock(story.clocks.earliest(each->sent)) > deadline.latest + kSlack) {
      late.push_back({Breach::kLateExpiry, each, deadline.set_by});
      deadline.unbounded = true;  // Each lease is reported once.
    } else if (renews && !each->known()) {
      deadline.unbounded = true;  // The renewal may take effect at any time.
    } else if (each->outcome == Outcome::kRenewed) {
      const Duration latest = clock(each->answered) + lasts(*each);
      if (latest > deadline.latest) deadline = {latest, each};
    }
  }
  return late;
}

}  // namespace

void check_validities(const Story& story, Findings& findings) {
  const auto validity_ends = [](const Tenure& tenure) { return tenure.grant->valid_until; };
  check_limits(story, validity_ends, Breach::kOverlappingValidities, findings);
}

void check_lifetimes(const Story& story, Findings& findings) {
  bool contradicted = false;
  for (const Tenure& tenure : story.tenures) {
    if (!story.clocks.before(tenure.gone.time, tenure.held_until())) continue;
    findings.add(blame(tenure, story.clocks));
    contradicted = true;
  }
  // That has dealt with exclusive leases. This finds one holder too many under a higher limit.
  if (contradicted) return;
  check_limits(story, std::mem_fn(&Tenure::held_until), Breach::kDoubleGrant, findings);
}

void check_expiry(const Story& story, const ProgressClock& progress, Findings& findings) {
  // No lease ends unasked until the service has had this long without doubt.
  constexpr Duration kCalm = 2s;
  const auto ttl = [](const Operation& grant) -> Duration { return grant.ttl; };
  const auto ttl_or_calm = [&](const Operation& grant) {
    return std::max(ttl(grant), progress.doubted_before(grant.answered, kCalm) ? kCalm : 0s);
  };
  const auto late = late_expiries(
      story, [&](Instant time) { return progress.served_until(time); }, ttl);
  if (late.empty()) return;
  const auto unexplained = late_expiries(
      story, [&](Instant time) { return progress.at(time); }, ttl_or_calm);
  for (const Violation& violation : unexplained) findings.add(violation);
  findings.known_late_expiries += late.size() - unexplained.size();
}

// A lease was lost if it expired before its holder called release, although a renewal had begun in
// good time. A renewal that was never answered counts as having come too late. A late grant that
// the client gave back, and never handed over, had no holder to lose it.
void count_lost_leases(const Story& story, const ProgressClock& progress, Findings& findings) {
  constexpr Duration kGoodTime = 500ms;
  std::set<const Tenure*> lost;
  for (const Operation* each : story.operations) {
    if (each->kind != Kind::kRenew || each->outcome == Outcome::kRenewed) continue;
    const Tenure* tenure = story.tenure(each->token);
    if (!tenure || each->began + kGoodTime > tenure->deadline) continue;
    if (tenure->grant->valid_until == Instant{}) continue;
    const bool expired = tenure->gone.time < tenure->given_up() ||
                         (tenure->release && tenure->release->outcome == Outcome::kGone);
    const bool renewed_later = tenure->deadline > each->sent + each->ttl;
    if (expired && !renewed_later && !each->interrupted) lost.insert(tenure);
  }
  for (const Tenure* tenure : lost) {
    if (outlived_its_holder(story, *tenure, progress)) continue;
    ++findings.live_leases_lost;
    if (findings.losses.size() < Findings::kMaxExamples) {
      findings.losses.push_back(last_operations(story, *tenure));
    }
  }
}

}  // namespace tidelock::bench
