#include "leases/machine/keeper.h"

#include <algorithm>
#include <bit>

#include "base/prefetch.h"
#include "leases/failures.h"
#include "leases/machine/rights.h"

namespace tidelock::leases {
namespace {

// A waiter that no notice can reach, as after a failover, learns of its turn from a keep-alive. So
// it sends two in a turn. But it sends fewer if it is far back in line, or if waiters are many.
constexpr Millis kShortestPause = 200ms;
constexpr std::size_t kWaitersPerMillisecond = 10;

void note_kept(SeatGroup& group, Seat seat, LeaseTime until) {
  add_seat(group.answer.kept, seat);
  group.answer.sum += group.seats[seat].value;
  group.needed_until = std::max(group.needed_until, until);
}

// A seat has no secret. So once a lease has a new one, only the client that showed it last counts.
bool is_kept_by(const SeatGroup& group, const Claim& lease) {
  return lease.stage == Stage::kHeld ||
         (lease.stage == Stage::kAdopted && lease.client == group.client);
}

}  // namespace

Result Keeper::apply(const nopaxos::Caller& caller, const Policy& policy,
                     const KeepAlive& request) {
  if (!clients_.hear_from(caller, request.client, request.acknowledged)) return unknown_client();
  auto admitted = groups_.admit(principal_of(caller.credential), policy.quota, request);
  if (auto* answer = std::get_if<Result>(&admitted)) return std::move(*answer);
  SeatGroup& group = *std::get<SeatGroup*>(admitted);
  group.beat = request.beat;
  group.answer.kept.clear();
  group.answer.called.clear();
  group.answer.sum = 0;
  join(group, request.joins);
  renew(group, policy, request.leases);
  hear_from(group, caller.credential, policy, request.places);
  return group.answer;
}

void Keeper::join(SeatGroup& group, std::span<const KeepAlive::Join> joins) const {
  std::size_t size = group.seats.size();
  for (const auto& [seat, handle] : joins) size = std::max<std::size_t>(size, seat + 1);
  if (size > 0) group.seats.reserve(std::bit_ceil(size));  // The pool's blocks have such sizes.
  group.seats.resize(size);
  for (const auto& [seat, handle] : joins) {
    const Claim* claim = claims_.find(handle.token);
    group.seats[seat] = claim != nullptr && claim->secret == handle.secret && !claim->in_gang()
                            ? handle.token
                            : Token{};
    if (group.seats[seat] != Token{} && claim->stage == Stage::kAdopted &&
        claim->client != group.client) {
      claims_.rewrite(*claim, [&](ClaimState& lease) { lease.client = group.client; });
    }
  }
}

// As in Lookahead, each link of the chain is fetched for all the seats before the next link.
std::span<const Keeper::Named> Keeper::fetch(const SeatGroup& group, ByteView mask,
                                             bool with_names) {
  PrefetchBurst burst;
  std::size_t count = 0;
  for_each_seat(mask, [&](Seat seat) {
    if (seat >= group.seats.size()) return;
    named_[count++] = {seat, claims_.by_token().prefetch(group.seats[seat], burst)};
  });
  burst.issue();
  const std::span named(named_.data(), count);
  for (Named& each : named) {
    each.guess = claims_.by_token().guess_by_hash(each.hash);
    with_names ? burst.add_row(each.guess) : burst.add_line(each.guess);
  }
  burst.issue();
  if (!with_names) return named;
  for (const Named& each : named) {
    if (each.guess != nullptr) prefetch_aligned_row(each.guess->name);
  }
  return named;
}

void Keeper::renew(SeatGroup& group, const Policy& policy, ByteView mask) {
  const bool checks_names = !policy.allows_all(Right::kHold);
  for (const auto& [seat, hash, guess] : fetch(group, mask, checks_names)) {
    const Token token = group.seats[seat];
    const Claim* lease = guess == nullptr || guess->token == token ? guess : claims_.find(token);
    if (lease == nullptr || !is_kept_by(group, *lease) || lease->revoked) continue;
    if (lease->expired(now_)) continue;
    if (checks_names && claims_.denied_name(*lease, policy)) continue;
    claims_.extend(*lease, now_ + lease->ttl);
    note_kept(group, seat, lease->deadline);
    ++renewed_;
  }
}

void Keeper::hear_from(SeatGroup& group, nopaxos::Credential key, const Policy& policy,
                       ByteView mask) {
  const std::span named = fetch(group, mask, /*with_names=*/true);
  const auto each_line = [&](auto use) {
    for (const Named& each : named) {
      if (each.guess != nullptr && each.guess->name->line) use(*each.guess->name->line);
    }
  };
  each_line([](const Line& line) { prefetch_row(&line); });
  each_line([](const Line& line) { line.prefetch(); });

  lines_.begin_request();
  Millis pause(claims_.waiters() / kWaitersPerMillisecond);
  for (const Named& each : named) {
    // Not the guess, since hearing from one place can remove other claims.
    const Claim* place = claims_.by_token().find(group.seats[each.seat], each.hash);
    if (place == nullptr || place->granted() || place->expired(now_)) continue;
    if (!policy.allows(right_to_keep(*place, claims_), place->name->text)) continue;
    if (place->reserved()) claims_.reservations().note_key(place->token, key);
    if (lines_.keep(*place)) add_seat(group.answer.called, each.seat);
    if (named.size() == 1 && pause < kLongestWaitersPause) {  // Counting a line is slow.
      pause = std::max(pause, place->name->line->ahead_of(place->token, now_, place->reserved()) *
                                  kTimePerWaiter);
    }
    note_kept(group, each.seat, place->end());
  }
  group.answer.pause = std::clamp(pause, kShortestPause, kLongestWaitersPause);
}

}  // namespace tidelock::leases
