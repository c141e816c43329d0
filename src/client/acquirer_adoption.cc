// The part of Acquirer that adopts a lease.
#include <algorithm>
#include <utility>

#include "client/acquirer.h"
#include "leases/operations/relay.h"

namespace tidelock::client {
namespace {

bool is_denial(const Reply& reply) {
  const auto* failed = reply.result ? std::get_if<leases::Failed>(&*reply.result) : nullptr;
  return failed != nullptr && failed->reason == leases::Failed::Reason::kDenied;
}

}  // namespace

Acquirer::Wait Acquirer::adopt(leases::Handle lease, Instant now, Claim claim) {
  const auto attempt = begin({}, {}, std::move(claim));
  attempt->wait_until = kNever;
  ++adoptions_;
  ask(attempt, leases::Adopt{lease, new_secret()}, now);
  return &*attempt;
}

void Acquirer::on_adopted(Attempts::iterator attempt, const leases::Adopted& adopted,
                          const Reply& reply) {
  const auto* asked = std::get_if<leases::Adopt>(&attempt->operation);
  if (asked == nullptr) return end(attempt, {.reply = reply});
  attempt->names = {adopted.name};
  attempt->terms.limit = adopted.limit;
  Reply grant = reply;
  if (adopted.token == asked->handle.token) grant.token_floor = {};  // It is not a new token.
  on_granted(attempt, adopted.ttl, grant);
}

// Once it has a ticket, the old handle is spent. So from then on it waits through any outage.
void Acquirer::on_not_adopted(Attempts::iterator attempt, const Reply& reply, bool awaits_key) {
  const auto* pending = reply.as<leases::AdoptionPending>();
  Duration pause = client_.settings().poll_interval;
  if (pending != nullptr) {
    auto& next = std::get<leases::Adopt>(attempt->operation);
    next.handle = {pending->ticket, next.secret};
    attempt->last_reply = reply;
    pause = pending->pause();
    attempt->poll_urgent_at = reply.ended + pause + pending->ttl / 3;
  } else if (awaits_key) {
    attempt->last_reply = reply;
  } else if (reply.outcome == Outcome::kDone || attempt->effect != Effect::kDone) {
    return end(attempt, {.reply = reply});
  } else if (reply.abandoned || is_denial(reply)) {
    return give_up_adoption(attempt, reply.ended);
  }
  await(attempt, Stage::kAdopting,
        std::min(reply.ended + pause, std::max(attempt->wait_until, reply.ended)));
}

void Acquirer::go_on_adopting(Attempts::iterator attempt, Instant now) {
  const bool has_ticket = attempt->effect == Effect::kDone;
  if (attempt->waits(now))
    return has_ticket ? poll_ticket(attempt, now) : ask(attempt, attempt->operation, now);
  if (attempt->leaves_unclaimed && has_ticket) prolong_ticket(*attempt, now);
  give_up_adoption(attempt, now);
}

// Any other failure would say that the lease is as it was.
void Acquirer::give_up_adoption(Attempts::iterator attempt, Instant now) {
  const Reply& last = attempt->last_reply;
  end(attempt, {.reply = {.client = last.client, .number = last.number, .ended = now}});
}

void Acquirer::poll_ticket(Attempts::iterator attempt, Instant now) {
  attempt->stage = Stage::kAsking;
  client_.poll_ticket(on_condition(attempt->claim.condition, attempt->operation),
                      attempt->poll_urgent_at, adoptions_ > 1,
                      std::bind_front(&Attempt::waits, &*attempt), now,
                      [this, attempt](const Reply& reply) { on_reply(attempt, reply); });
}

// A ticket lasts one TTL from its last poll. This poll gives all of that to the caller's retry.
// Nothing repeats it, so it becomes urgent before it could time out.
void Acquirer::prolong_ticket(const Attempt& attempt, Instant now) {
  const Instant urgent_at =
      std::min(attempt.poll_urgent_at, now + client_.settings().retry_for / 2);
  client_.poll_ticket(on_condition(attempt.claim.condition, attempt.operation), urgent_at,
                      adoptions_ > 1, {}, now,
                      [this, poll = attempt.operation](const Reply& reply) {
                        if (reply.as<leases::Adopted>() != nullptr)
                          client_.unclaimed().keep({poll, reply});
                      });
}

}  // namespace tidelock::client
