// The part of Roster that does a Group's work, for leases that renew by themselves.
// docs/internals/keep-alives.md has the rules.
#include <algorithm>
#include <bit>

#include "bench/load/roster.h"

namespace tidelock::bench {

// A row has far fewer leases than seats. Should it run out, a lease renews alone for good.
void Roster::take_seat(LeaseRow& lease, Instant now) {
  ClientRow& client = *lease.client;
  if (client.phase == 0) client.phase = connection().random();
  lease.seated = ~client.seats != 0;
  lease.alone = !lease.seated;
  if (lease.seated) {
    lease.seat = static_cast<leases::Seat>(std::countr_one(client.seats));
    client.seats |= std::uint64_t{1} << lease.seat;
  }
  lease.renews_itself = true;
  lease.no_renewal_before = now;
  plan_renewal(lease);
}

// A copy that arrives much later would keep a dropped lease for another TTL from then.
void Roster::leave_seat(LeaseRow& lease) {
  if (!std::exchange(lease.renews_itself, false)) return;
  ClientRow& client = *lease.client;
  if (std::exchange(lease.seated, false)) client.seats &= ~(std::uint64_t{1} << lease.seat);
  lease.due = kNever;
  if (!lease.named) return;
  const Duration timeout = std::max(kRowSettings.retry_for, 2 * client.waited_in_vain);
  client.give_up_at = std::min(client.give_up_at, client.keep_alive_sent + timeout);
  store_.wake_by(client, client.give_up_at);
}

void Roster::plan_renewal(LeaseRow& lease) {
  if (!lease.renews_itself) return;
  const Instant regular = client::renewal_time(lease.client->phase, lease.until(), lease.ttl());
  store_.wake_by(*lease.client, lease.due = std::max(regular, lease.no_renewal_before));
}

void Roster::tend_seats(ClientRow& client, Instant now) {
  if (now >= client.give_up_at) give_up_keep_alive(client, now);
  const bool available = client.identity != leases::ClientId{};
  renew_due_alone(client, /*all=*/!available, now);
  const auto is_due = [&](const LeaseRow* lease) { return lease->due <= now; };
  if (available && client.named == nullptr && std::ranges::any_of(client.held, is_due)) {
    send_keep_alive(client, now);
  }
  set_seats_alarm(client);
}

void Roster::set_seats_alarm(ClientRow& client) {
  const bool awaits_answer = client.named != nullptr && client.identity != leases::ClientId{};
  Instant time = client.give_up_at;
  for (const LeaseRow* lease : client.held) {
    if (!lease->named && (lease->alone || !awaits_answer)) time = std::min(time, lease->due);
  }
  store_.wake_by(client, time);
}

OpenOffers::Stub Roster::offer_automatic_renewal(LeaseRow& lease, Instant now) {
  if (!lease.pace.counts(lease.named, lease.ttl(), lease.due, now)) return {};
  const Stub offer = open_offer(std::max(std::min(lease.due, now), script_.awake_since), now);
  around_.offers.mark_urgent(offer);
  return offer;
}

void Roster::renew_due_alone(ClientRow& client, bool all, Instant now) {
  for (LeaseRow* lease : client.held) {
    if (lease->due > now || lease->named || !(all || lease->alone)) continue;
    renew_alone(*lease, offer_automatic_renewal(*lease, now), now);
  }
}

void Roster::renew_alone(LeaseRow& lease, Stub offer, Instant now) {
  lease.alone = true;
  lease.joined = false;
  lease.due = lease.no_renewal_before = kNever;
  submit_renewal(new_call(*lease.client, Kind::kRenew, Cause::kAutomatic, offer, &lease), now, now);
}

// It names all that cannot wait for the next one. Those that are due get the first joins.
void Roster::send_keep_alive(ClientRow& client, Instant now) {
  leases::Request request =
      leases::KeepAlive{client.identity, ++client.last_beat, acknowledged(client)};
  auto& keep_alive = std::get<leases::KeepAlive>(request);
  const bool is_new_identity = std::exchange(client.joined_as, client.identity) != client.identity;
  Instant next = kNever;
  for (LeaseRow* lease : client.held) {
    lease->joined &= !is_new_identity;
    if (lease->seated && !lease->alone)
      next = std::min(next, now + 2 * client::renewal_step(lease->ttl()));
  }
  for (const Instant due_by : {now, next}) {
    for (LeaseRow* lease : client.held) {
      if (lease->due > due_by || !lease->seated || lease->alone || lease->named) continue;
      if (!lease->joined) {
        if (keep_alive.joins.size() == leases::kMaxJoins) continue;
        keep_alive.joins.push_back({lease->seat, lease->handle()});
      }
      leases::add_seat(keep_alive.leases, lease->seat);
      lease->named = true;
      ++lease->users;
      lease->next_named = std::exchange(client.named, lease);
      lease->named_began = lease->note_renewal_sent(now);
      lease->named_offer = offer_automatic_renewal(*lease, now);
    }
  }
  client.keep_alive_sent = now;
  client.keep_alive_interrupted = false;
  client.keep_alive = call_service(
      request, Priority::kUrgent, now,
      [this, &client](leases::Result&& result, Instant at) { on_kept_alive(client, result, at); });
}

// See Group::on_answer(). The record has what the service said. Local validity takes more: that the
// service kept the very tokens that we have in those seats.
void Roster::on_kept_alive(ClientRow& client, const leases::Result& result, Instant now) {
  const auto* answer = std::get_if<leases::KeptAlive>(&result);
  const auto is_kept = [&](const LeaseRow& lease) {
    return answer != nullptr && leases::has_seat(answer->kept, lease.seat);
  };
  std::uint64_t sum = 0;
  for (const LeaseRow* lease = client.named; lease != nullptr; lease = lease->next_named) {
    if (is_kept(*lease)) sum += lease->grant.token.value;
  }
  const bool adds_up = answer != nullptr && sum == answer->sum;
  const bool is_known = answer != nullptr || outcome_of(result) == Outcome::kNotExecuted;
  around_.ledger.header->beliefs.keep_alives += is_known ? 1 : 0;
  const auto* failed = std::get_if<leases::Failed>(&result);
  const bool denied = failed != nullptr && failed->reason == leases::Failed::Reason::kDenied;
  client::Reply reply{.outcome = client::Outcome::kDone,
                      .client = client.joined_as,
                      .first_sent = client.keep_alive_sent,
                      .ended = now};
  while (client.named != nullptr) {
    const bool kept = is_kept(*client.named);
    const Outcome outcome = kept       ? Outcome::kRenewed
                            : is_known ? Outcome::kNotExecuted
                                       : Outcome::kUnknown;
    LeaseRow& lease = file_next_named(client, outcome, is_known ? now : kNever);
    Stub offer = lease.named_offer;
    if (kept && adds_up) {
      reply.result = leases::Renewed{lease.ttl()};
      lease.joined = true;
      lease.no_renewal_before = now;
      if (lease.seated) on_renewed(lease, reply);
    } else if (!lease.seated) {
      reply.result = leases::Failed{leases::Failed::Reason::kGone};
    } else if (denied) {
      reply.result = result;
      lease.due =
          std::max(lease.due, client.keep_alive_sent + client::pause_after_failure(lease.ttl()));
    } else {
      renew_alone(lease, std::exchange(offer, {}), now);
    }
    around_.offers.end(offer, reply);
    let_go(lease);
  }
  client.give_up_at = kNever;
  client.waited_in_vain = {};
  if (!adds_up) {
    renew_due_alone(client, /*all=*/!denied, now);
  } else if (client.joined_as == client.identity) {
    client.last_seen = std::max(client.last_seen, client.keep_alive_sent);
  }
  set_seats_alarm(client);
}

// Those that it named are still due, and a later keep-alive bars its copies.
void Roster::give_up_keep_alive(ClientRow& client, Instant now) {
  client.waited_in_vain = std::exchange(client.give_up_at, kNever) - client.keep_alive_sent;
  connection().cancel(client.keep_alive);
  while (client.named != nullptr) {
    LeaseRow& lease = file_next_named(client, Outcome::kUnknown, kNever);
    around_.offers.end(lease.named_offer, {.ended = now});
    let_go(lease);
  }
}

// The caller must let go of the lease.
LeaseRow& Roster::file_next_named(ClientRow& client, Outcome outcome, Instant answered) {
  LeaseRow& lease = *std::exchange(client.named, client.named->next_named);
  lease.named = false;
  lease.in_doubt &= outcome != Outcome::kRenewed;
  around_.archivist.add(Operation{.began = lease.named_began,
                                  .sent = client.keep_alive_sent,
                                  .answered = answered,
                                  .token = lease.grant.token,
                                  .client = static_cast<std::uint32_t>(client.joined_as.value),
                                  .name = lease.grant.name,
                                  .ttl = lease.grant.ttl,
                                  .kind = Kind::kRenew,
                                  .outcome = outcome,
                                  .interrupted = client.keep_alive_interrupted});
  return lease;
}

}  // namespace tidelock::bench
