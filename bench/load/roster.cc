#include "bench/load/roster.h"

#include <algorithm>
#include <memory>

namespace tidelock::bench {
namespace {

using Reason = leases::Failed::Reason;

void for_each_call(ClientRow& client, auto visit) {
  for (auto* calls : {&client.out, &client.queued.urgent, &client.queued.ordinary, &client.stale}) {
    for (auto next = calls->begin(); next != calls->end();) visit(*next++);
  }
}

// It may visit one more than once.
void for_each_lease(std::span<ClientRow> clients, auto visit) {
  for (ClientRow& client : clients) {
    for (LeaseRow* lease : client.held) visit(*lease);
    for (LeaseRow* lease = client.named; lease != nullptr; lease = lease->next_named) visit(*lease);
    for_each_call(client, [&](const CallRow& call) {
      if (call.lease != nullptr) visit(*call.lease);
    });
  }
}

}  // namespace

Roster::Roster(Endpoint& endpoint, const Script& script, RowStore& store, std::uint32_t household,
               std::size_t rows)
    : endpoint_(endpoint),
      script_(script),
      around_(script.around),
      store_(store),
      household_(household),
      rows_(rows) {
  for (ClientRow& client : rows_) client.roster = this;
}

OpenOffers::Stub Roster::open_offer(Instant due, Instant now) {
  return around_.offers.open(due, now, Carrier::kRow);
}

void Roster::perform(ClientRow& client, Verb verb, Instant due, Instant now) {
  const Stub offer = open_offer(due, now);
  const bool needs_lease = verb == Verb::kRenew || verb == Verb::kRelease;
  if (LeaseRow* lease = needs_lease ? pick_held(client, now) : nullptr) {
    const bool releases = verb == Verb::kRelease && !lease->is_lapsed(now);
    return releases ? release(*lease, offer, now) : renew(*lease, offer, now);
  }
  CallRow& call =
      new_call(client, verb == Verb::kGet ? Kind::kGet : Kind::kAcquire, Cause::kOffered, offer);
  call.secret = {around_.choices()};
  submit(call, kNever, now);
}

void Roster::on_alarm(Sleeper& row, Instant now) {
  if (row.type == Sleeper::Type::kLease) return on_lease_alarm(static_cast<LeaseRow&>(row), now);
  if (row.type == Sleeper::Type::kCall) return on_call_alarm(static_cast<CallRow&>(row), now);
  tend_seats(*row.client, now);
  if (row.client->identity == leases::ClientId{}) start_queued(*row.client, now);
}

// Draws until it finds a lease that is still held, and drops those that are not.
LeaseRow* Roster::pick_held(ClientRow& client, Instant now) {
  while (!client.held.empty()) {
    LeaseRow& lease = *client.held[client.pick()];
    client.next_pick = around_.choices();
    const bool may_revive =
        script_.population.auto_renew || around_.offers.is_open(lease.last_renewal);
    if (!lease.is_lost(now) && (now < lease.until() || may_revive)) return &lease;
    unwatch(lease, now);
    drop(lease);
  }
  return nullptr;
}

// See Holding::renew() for when it is urgent.
void Roster::renew(LeaseRow& lease, Stub offer, Instant now) {
  const Instant due_at = lease.until() - lease.ttl() * 5 / 6;
  if (now >= due_at && !around_.offers.is_open(lease.last_renewal))
    around_.offers.mark_urgent(offer);
  lease.last_renewal = offer;
  lease.retry_at = kNever;
  CallRow& call = new_call(*lease.client, Kind::kRenew, Cause::kOffered, offer, &lease);
  call.first_renewal = !std::exchange(lease.renewing, true);
  submit_renewal(call, call.first_renewal ? due_at : now + lease.ttl() / 6, now);
}

void Roster::release(LeaseRow& lease, Stub offer, Instant now) {
  unwatch(lease, now);
  lease.grant.release_called = now;
  end_validity(lease, now);
  CallRow& call = new_call(*lease.client, Kind::kRelease, Cause::kOffered, offer, &lease);
  drop(lease);
  submit(call, kNever, now);
}

// A lapsed lease is not released until a renewal has shown whether it survived, as in an Actor.
void Roster::on_lease_alarm(LeaseRow& lease, Instant now) {
  if (now >= lease.retry_at) {
    lease.retry_at = kNever;
    lease.last_renewal = {};
    if (!lease.is_lost(now)) renew(lease, open_offer(now, now), now);
  }
  if (now < lease.release_at)
    return store_.wake_by(lease, std::min(lease.release_at, lease.retry_at));
  if (script_.population.auto_renew && lease.is_lapsed(now))
    return store_.wake_by(lease, now + kRetryPause);
  release(lease, open_offer(std::max(lease.release_at, script_.awake_since), now), now);
}

void Roster::on_reply(CallRow& call, const client::Reply& reply) {
  const Cause cause = std::exchange(call.cause, Cause::kNobodyWaits);
  const Instant now = reply.ended;
  if (call.record.kind == Kind::kAcquire && reply.as<leases::Granted>() != nullptr) {
    return on_granted(call, cause == Cause::kOffered, reply);
  }
  if (cause == Cause::kNobodyWaits) return;
  if (call.record.kind != Kind::kRenew) return around_.offers.end(call.offer, reply);

  LeaseRow& lease = *call.lease;
  const bool renewed = reply.as<leases::Renewed>() != nullptr;
  if (cause == Cause::kLateGrant) {
    around_.offers.end(
        call.offer, {.outcome = client::Outcome::kDone, .result = leases::Granted{}, .ended = now});
    return hand_over(lease, renewed ? reply.first_sent : lease.grant.sent, now);
  }
  if (cause == Cause::kAutomatic) {
    const Instant retry_at = call.asked_at + client::pause_after_failure(lease.ttl());
    lease.no_renewal_before = renewed ? now : std::max(now, retry_at);
    lease.alone &= !renewed || !lease.seated;
  }
  lease.renewing &= !call.first_renewal;
  on_renewed(lease, reply);
  around_.offers.end(call.offer, reply);
  if (lease.last_renewal != call.offer || cause != Cause::kOffered) return;
  if (reply.outcome != client::Outcome::kDone && !lease.ended) {
    store_.wake_by(lease, lease.retry_at = now + kRetryPause);
  }
}

// See Acquirer::on_granted().
void Roster::on_granted(CallRow& call, bool is_wanted, const client::Reply& reply) {
  const Instant now = reply.ended;
  LeaseRow& lease = store_.leases.take();
  lease = {};
  lease.client = call.client;
  lease.type = Sleeper::Type::kLease;
  lease.secret = call.secret;
  lease.grant = call.record;
  if (!is_wanted) return give_back(lease, now);
  const Instant until = client::validity_end(lease.grant.sent, lease.ttl());
  if (script_.population.auto_renew && until - now < lease.ttl() * 2 / 3) {
    return submit(new_call(*call.client, Kind::kRenew, Cause::kLateGrant, call.offer, &lease), now,
                  now);
  }
  around_.offers.end(call.offer, reply);
  hand_over(lease, lease.grant.sent, now);
}

void Roster::hand_over(LeaseRow& lease, Instant first_sent, Instant now) {
  const Instant until = client::validity_end(first_sent, lease.ttl());
  if (until <= now) return give_back(lease, now);
  ClientRow& client = *lease.client;
  std::ignore = pick_held(client, now);  // So that expired leases do not pile up.
  client.held.push_back(&lease);
  ++lease.users;
  lease.grant.valid_until = until;
  if (script_.population.auto_renew) {
    lease.watched = true;
    lease.watch = lapses().begin_watch(until, lease.ttl());
    take_seat(lease, now);
  }
  if (const auto& hold = script_.population.hold) {
    store_.wake_by(lease, lease.release_at = now + draw(*hold, around_.choices));
  }
}

void Roster::give_back(LeaseRow& lease, Instant now) {
  submit(new_call(*lease.client, Kind::kRelease, Cause::kNobodyWaits, {}, &lease), kNever, now);
}

// See Holding::on_renewed().
void Roster::on_renewed(LeaseRow& lease, const client::Reply& reply) {
  const Instant now = reply.ended;
  if (lease.is_lost(now)) return;
  if (const auto* renewed = reply.as<leases::Renewed>()) {
    const Instant until = client::validity_end(reply.first_sent, renewed->ttl);
    if (until > std::max(lease.until(), now)) extend_validity(lease, until, now);
  } else if (reply.failed_as(Reason::kRevoked)) {
    lease.revoked = true;
    leave_seat(lease);
  } else if (reply.failed_as(Reason::kGone)) {
    end_validity(lease, now);
  }
  plan_renewal(lease);
}

void Roster::extend_validity(LeaseRow& lease, Instant until, Instant now) {
  lease.grant.valid_until = until;
  if (!lease.watched) return;
  lapses().inspect(lease.watch, now);
  lease.watch.until = until;
}

void Roster::end_validity(LeaseRow& lease, Instant now) {
  lease.ended = true;
  leave_seat(lease);
  if (now < lease.until()) extend_validity(lease, now, now);
}

void Roster::unwatch(LeaseRow& lease, Instant now) {
  if (std::exchange(lease.watched, false)) lapses().inspect(lease.watch, now);
}

void Roster::drop(LeaseRow& lease) {
  auto& held = lease.client->held;
  *std::ranges::find(held, &lease) = held.back();
  held.pop_back();
  lease.ended = true;
  lease.release_at = lease.retry_at = kNever;
  leave_seat(lease);
  let_go(lease);
}

void Roster::let_go(LeaseRow& lease) {
  if (--lease.users > 0) return;
  if (lease.in_doubt) forgotten_in_doubt_.push_back(lease.grant.name);
  if (lease.renewal_waits_since != kNever) {
    around_.archivist.add(
        unsent_renewal(lease.grant, lease.grant.token, lease.renewal_waits_since));
  }
  around_.archivist.add(lease.grant);
  store_.leases.give_back(lease);
}

void Roster::interrupt(bool kill, Instant now) {
  for_each_lease(rows_, [&](LeaseRow& lease) {
    lease.renewal_waits_since = kNever;
    lease.in_doubt = false;
    if (lease.watched) lapses().inspect(lease.watch, now);
    lease.watched &= !kill;
  });
  for (ClientRow& client : rows_) {
    client.keep_alive_interrupted = true;
    for (CallRow& call : client.out) call.record.interrupted = true;
  }
  if (kill) overslept_.clear();
}

void Roster::resume(Instant when) {
  for (Sleeper* row : std::exchange(overslept_, {})) store_.wake_by(*row, when);
}

// The connection is about to be closed, so no call needs to be cancelled.
void Roster::bury(std::size_t parts, std::size_t among) {
  for (; buried_ < rows_.size() * parts / among; ++buried_) {
    ClientRow& client = rows_[buried_];
    while (client.named != nullptr) let_go(file_next_named(client, Outcome::kUnknown, kNever));
    for_each_call(client, [&](CallRow& call) { discard(call); });
    while (!client.held.empty()) drop(*client.held.back());
    static_cast<ClientState&>(client) = {};
  }
}

void Roster::end_run(Instant now, std::vector<NameId>& names_in_doubt) {
  std::vector<NameId> names = forgotten_in_doubt_;
  for_each_lease(rows_, [&](LeaseRow& lease) {
    unwatch(lease, now);
    if (lease.in_doubt || lease.renewal_waits_since != kNever) names.push_back(lease.grant.name);
  });
  std::ranges::sort(names);
  std::ranges::unique_copy(names, std::back_inserter(names_in_doubt));
}

}  // namespace tidelock::bench
