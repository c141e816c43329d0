#include "leases/machine/keeper.h"

#include <algorithm>

#include "base/prefetch.h"
#include "leases/machine/rights.h"

namespace tidelock::leases {
namespace {

constexpr std::size_t kSeatsFetchedAlready = 4;  // So few have nearly always come with their batch.

// A seat has no secret. So once a lease has a new one, only the client that showed it last counts.
bool is_kept_by(ClientId client, const Claim& lease) {
  return lease.stage == Stage::kHeld || (lease.stage == Stage::kAdopted && lease.client == client);
}

}  // namespace

[[gnu::noinline]] ByteView Keeper::visit(const Keeping& who, std::span<const SeatVisit> visits) {
  using enum SeatReport::Outcome;
  const bool checks_names = !who.policy->allows_all(Right::kHold);
  fetch(visits, checks_names);
  report_.needed_until = {};
  report_.pause = {};
  const auto claim_of = [&](std::size_t i) {
    const Claim* guess = found_[i].guess;
    return guess == nullptr || guess->token == visits[i].token ? guess
                                                               : claims_.find(visits[i].token);
  };
  for (std::size_t i = 0; i < visits.size(); ++i) {
    const bool has_failed = visits[i].joins && !join(who, visits[i], claim_of(i));
    report_.outcomes[i] = has_failed ? kJoinFailed : kPassedOver;
  }
  bool has_waiters = false;
  for (std::size_t i = 0; i < visits.size(); ++i) {
    has_waiters = has_waiters || visits[i].hears;
    if (!visits[i].renews || report_.outcomes[i] == kJoinFailed) continue;
    if (renew(who, claim_of(i), checks_names)) report_.outcomes[i] = kKept;
  }
  if (has_waiters) hear_from(who, visits);
  return report_.view(visits.size());
}

// As in ClaimLookahead, each link of the chain is fetched for all the seats before the next link.
void Keeper::fetch(std::span<const SeatVisit> visits, bool checks_names) {
  if (visits.size() <= kSeatsFetchedAlready) {
    for (std::size_t i = 0; i < visits.size(); ++i) {
      const ShortHash hash = claims_.by_token().hash(visits[i].token);
      found_[i] = {hash, claims_.by_token().guess_by_hash(hash)};
    }
    return;
  }
  PrefetchBurst burst;
  for (std::size_t i = 0; i < visits.size(); ++i)
    found_[i].hash = claims_.by_token().prefetch(visits[i].token, burst);
  burst.issue();
  const auto needs_name = [&](std::size_t i) { return checks_names || visits[i].hears; };
  for (std::size_t i = 0; i < visits.size(); ++i) {
    const Claim* guess = found_[i].guess = claims_.by_token().guess_by_hash(found_[i].hash);
    needs_name(i) ? burst.add_row(guess) : burst.add_line(guess);
  }
  burst.issue();
  for (std::size_t i = 0; i < visits.size(); ++i) {
    if (needs_name(i) && found_[i].guess != nullptr) prefetch_aligned_row(found_[i].guess->name);
  }
}

bool Keeper::join(const Keeping& who, const SeatVisit& visit, const Claim* claim) const {
  if (claim == nullptr || claim->secret != visit.secret || claim->in_gang()) return false;
  if (claim->stage == Stage::kAdopted && claim->client != who.client) {
    claims_.rewrite(*claim, [&](ClaimState& lease) { lease.client = who.client; });
  }
  return true;
}

bool Keeper::renew(const Keeping& who, const Claim* lease, bool checks_names) {
  if (lease == nullptr || !is_kept_by(who.client, *lease) || lease->revoked) return false;
  if (lease->expired(now_)) return false;
  if (checks_names && claims_.denied_name(*lease, *who.policy)) return false;
  claims_.extend(*lease, now_ + lease->ttl);
  report_.needed_until = std::max(report_.needed_until, lease->deadline);
  ++renewed_;
  return true;
}

void Keeper::hear_from(const Keeping& who, std::span<const SeatVisit> visits) {
  using enum SeatReport::Outcome;
  const auto each_queue = [&](auto use) {
    for (std::size_t i = 0; i < visits.size(); ++i) {
      const Claim* guess = found_[i].guess;
      if (visits[i].hears && guess != nullptr && guess->name->wait_queue)
        use(*guess->name->wait_queue);
    }
  };
  each_queue([](const WaitQueue& wait_queue) { prefetch_row(&wait_queue); });
  each_queue([](const WaitQueue& wait_queue) { wait_queue.prefetch(); });

  wait_queues_.begin_request();
  const bool counts_queue =  // That is slow.
      who.names_one_waiter && pause_among(claims_.lone_waiters()) < kLongestWaitersPause;
  for (std::size_t i = 0; i < visits.size(); ++i) {
    if (!visits[i].hears || report_.outcomes[i] == kJoinFailed) continue;
    // Not the guess, since hearing from one waiter can remove other claims.
    const Claim* waiter = claims_.by_token().find(visits[i].token, found_[i].hash);
    if (waiter == nullptr || waiter->granted() || waiter->expired(now_)) continue;
    if (!who.policy->allows(right_to_keep(*waiter, claims_), waiter->name->text)) continue;
    if (waiter->reserved()) claims_.reservations().note_key(waiter->token, who.key);
    report_.outcomes[i] = wait_queues_.keep(*waiter, who.last_pause) ? kCalled : kKept;
    if (counts_queue) {
      report_.pause = waiter->name->wait_queue->ahead_of(waiter->token, now_, waiter->reserved()) *
                      kTimePerWaiter;
    }
    report_.needed_until = std::max(report_.needed_until, waiter->end());
  }
}

}  // namespace tidelock::leases
