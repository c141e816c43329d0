// The rules on what gets and refusals show.
#include <algorithm>

#include "bench/check/rules.h"

namespace tidelock::bench {
namespace {

// Counts how many of some intervals touch an operation.
class Intervals {
 public:
  void add(Instant begin, Instant end) {
    begins_.push_back(begin);
    ends_.push_back(end);
  }
  void sort() {
    std::ranges::sort(begins_);
    std::ranges::sort(ends_);
  }
  [[nodiscard]] std::int64_t touching(const Operation& operation, Clocks clocks) const {
    const auto begun = std::ranges::partition_point(
        begins_, [&](Instant begin) { return !clocks.before(operation.answered, begin); });
    const auto over = std::ranges::lower_bound(ends_, clocks.earliest(operation.sent));
    return (begun - begins_.begin()) - (over - ends_.begin());
  }

 private:
  std::vector<Instant> begins_;
  std::vector<Instant> ends_;
};

Intervals possible_holders(const Story& story) {
  Intervals holders;
  for (const Tenure& tenure : story.tenures) holders.add(tenure.grant->sent, tenure.gone.time);
  for (const Operation* acquire : story.doubtful) holders.add(acquire->sent, kNever);
  holders.sort();
  return holders;
}

Intervals possible_waiters(const Story& story) {
  Intervals waiters;
  for (const Waiter& waiter : story.waiters) waiters.add(waiter.request->sent, waiter.gone);
  waiters.sort();
  return waiters;
}

// Whether somebody asked in time for the lease that `sighting` shows as the oldest.
bool was_asked_for(const Story& story, const Operation& sighting) {
  const auto explains = [&](const Operation* acquire) {
    return !story.clocks.before(sighting.answered, acquire->sent) &&
           acquire->value == sighting.seen.value && acquire->limit == sighting.seen.limit;
  };
  const Tenure* tenure = story.tenure(sighting.token);
  return tenure ? explains(tenure->grant) : std::ranges::any_of(story.doubtful, explains);
}

// When each client may have held or awaited the name.
class Claims {
 public:
  explicit Claims(const Story& story) : clocks_(story.clocks) {
    if (std::ranges::count(story.operations, Outcome::kBusy, &Operation::outcome) == 0) return;
    const auto add = [&](const Operation& acquire, Instant gone) {
      claims_.push_back({acquire.client, acquire.sent, gone});
    };
    for (const Operation* acquire : story.doubtful) add(*acquire, kNever);
    for (const Waiter& waiter : story.waiters) add(*waiter.request, waiter.gone);
    for (const Tenure& tenure : story.tenures) add(*tenure.grant, tenure.gone.time);
    std::ranges::sort(claims_, {}, &Claim::client);
  }

  // Acquiring is not re-entrant, so a client's own lease or waiter can be what stands in its way.
  [[nodiscard]] bool may_explain(const Operation& refused) const {
    const auto own = std::ranges::equal_range(claims_, refused.client, {}, &Claim::client);
    return std::ranges::any_of(own, [&](const Claim& claim) {
      return claim.sent <= refused.answered && !clocks_.before(claim.gone, refused.sent);
    });
  }

 private:
  struct Claim {
    std::uint32_t client;
    Instant sent;
    Instant gone;
  };

  Clocks clocks_;
  std::vector<Claim> claims_;
};

bool has_grounds(const Claims& claims, const Operation& refused) {
  const Sighting& seen = refused.seen;
  if (refused.kind == Kind::kAcquireAll && !refused.saw_the_name()) return true;  // Not this name.
  if (!refused.saw_the_name()) return false;
  const bool taken = seen.waiters > 0 || seen.holders >= std::min(seen.limit, refused.limit);
  return (taken && refused.wait == 0ms) || claims.may_explain(refused);
}

// The oldest holder has been held against each lease already; see Story. Of the others an answer
// gives only the number.
void check_holder_counts(const Story& story, Findings& findings) {
  auto next = story.by_answer.begin();
  std::vector<const Tenure*> held;
  for (const Operation* each : story.operations) {
    if (!each->saw_the_name() || each->seen.holders == 0) continue;
    while (next != story.by_answer.end() &&
           story.clocks.before((*next)->grant->answered, each->sent)) {
      held.push_back(*next++);
    }
    std::erase_if(held, [&](const Tenure* tenure) { return tenure->held_until() < each->sent; });
    const auto certain = std::ranges::count_if(held, [&](const Tenure* tenure) {
      return story.clocks.before(each->answered, tenure->held_until());
    });
    if (certain > each->seen.holders) findings.add({Breach::kMissedLease, each});
  }
}

}  // namespace

void check_sightings(const Story& story, Findings& findings) {
  const Intervals holders = possible_holders(story);
  const Intervals waiters = possible_waiters(story);
  const Claims claims(story);
  for (const Operation* each : story.operations) {
    if (each->outcome == Outcome::kBusy && !has_grounds(claims, *each)) {
      findings.add({Breach::kGroundlessRefusal, each});
    }
    if (!each->saw_the_name()) continue;
    const Sighting& seen = each->seen;
    if ((seen.holders > 0 && !was_asked_for(story, *each)) ||
        (seen.holders > 1 && seen.holders > holders.touching(*each, story.clocks)) ||
        (seen.waiters > 0 && seen.waiters > waiters.touching(*each, story.clocks))) {
      findings.add({Breach::kPhantomLease, each});
    }
  }
  check_holder_counts(story, findings);
}

}  // namespace tidelock::bench
