#include "api/translate.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>

#include "leases/operations/events.h"

namespace tidelock::api {
namespace {

using Code = Failure::Code;

static_assert(LeaseOptions::kExclusive == leases::kExclusive);
static_assert(LeaseOptions::kShared == leases::kShared);

Failure to_failure(const leases::Busy& busy) {
  if (busy.lease.name.empty()) return {Code::kBusy, std::string(client::kGangsWaitIsOver)};
  NameInfo lease = to_public(busy.lease);
  if (lease.cordon) return {Code::kBusy, lease.name + " is cordoned", std::move(lease)};
  std::string message = fmt::format("{} is busy: {} holding, {} waiting", lease.name,
                                    lease.holder_count, lease.waiter_count);
  return {Code::kBusy, std::move(message), std::move(lease)};
}

Code to_code(leases::Failed::Reason reason) {
  using enum leases::Failed::Reason;
  switch (reason) {
    case kInvalid:
      return Code::kInvalid;
    case kGone:
      return Code::kGone;
    case kRevoked:
      return Code::kRevoked;
    case kFull:
      return Code::kFull;
    case kDenied:
      return Code::kDenied;
    case kConditionFailed:
      return Code::kConditionFailed;
    case kTooManyInFlight:
    case kAcknowledged:
    case kUnknownClient:
      break;
  }
  return Code::kUnknown;
}

}  // namespace

leases::Terms to_wire(const LeaseOptions& options) {
  // Too high a limit must stay too high, and not wrap round to one that is allowed.
  const unsigned limit =
      std::min<unsigned>(options.limit, std::numeric_limits<std::uint16_t>::max());
  return {options.ttl, static_cast<std::uint16_t>(limit), options.value};
}

Actor to_public(const leases::Actor& actor) {
  return {actor.principal, leases::host_text(actor.host), actor.time};
}

// A mirror has the time of the grant's change, which is finer than the service keeps.
void set_actor(Holder& holder, const leases::Actor& actor) {
  holder.by = to_public(actor);
  holder.by.time = std::chrono::floor<std::chrono::seconds>(actor.time);
  holder.in_gang = actor.in_gang;
}

NameInfo to_public(const leases::Lease& lease, std::span<const leases::Actor> actors) {
  NameInfo info{lease.name, lease.holder_count, lease.waiter_count};
  for (const leases::Holder& holder : lease.holders) {
    if (holder.limit == leases::kCordonsLimit) {
      info.cordon = holder.value;
      --info.holder_count;
      continue;
    }
    info.holders.push_back({holder.token.value, holder.remaining, holder.limit, holder.in_transfer,
                            holder.revoked, holder.value});
    const auto index = static_cast<std::size_t>(&holder - lease.holders.data());
    if (index < actors.size()) set_actor(info.holders.back(), actors[index]);
  }
  return info;
}

NameInfo to_public(const leases::Inspected& inspected) {
  NameInfo info = to_public(inspected.lease, inspected.holders);
  for (const auto& [waiter, by] : inspected.waiters)
    info.waiters.push_back({waiter.value, to_public(by)});
  return info;
}

Gang to_public(client::GangList list) {
  Gang gang{std::move(list.name), list.lease.value, list.ready};
  gang.members.reserve(list.members.size());
  for (std::size_t i = 0; i < list.members.size(); ++i) {
    gang.members.push_back(
        {std::move(list.members[i]), list.tokens.empty() ? 0 : list.tokens[i].value});
  }
  return gang;
}

Validity to_public(const leases::Validity& validity) {
  return {validity.current, validity.remaining};
}

Revocation to_public(const leases::Revoked& revoked) {
  return {revoked.holders, revoked.remaining};
}

Failure to_failure(const client::Reply& reply, const Engine& engine) {
  if (const auto* busy = reply.as<leases::Busy>()) return to_failure(*busy);
  if (const auto* gone = reply.as<leases::HistoryGone>()) {
    return {Code::kHistoryGone,
            fmt::format("that history is gone: a watch can now resume after revisions {} to {}; "
                        "start a new one, and list the names again",
                        gone->earliest.value, gone->newest.value)};
  }
  if (const auto* failed = reply.result ? std::get_if<leases::Failed>(&*reply.result) : nullptr) {
    const bool denied = failed->reason == leases::Failed::Reason::kDenied;
    return {reply.still_trying ? Code::kUnknown : to_code(failed->reason),
            denied ? engine.with_key_problem(failed->message) : failed->message};
  }
  if (reply.met_full_queue) {
    return {Code::kNotExecuted,
            fmt::format("nothing was done: this client has {} calls queued already; begin fewer "
                        "at once",
                        client::Client::kMaxQueued)};
  }
  const bool sent_a_write = reply.number != leases::RequestNumber{} || reply.still_trying;
  return engine.explain_silence(sent_a_write && reply.outcome != client::Outcome::kNotExecuted);
}

Failure to_failure(const client::Acquired& acquired, const Engine& engine) {
  using enum client::Acquired::Ending;
  if (acquired.ending == kStaleGrant) {
    return {
        Code::kStaleGrant,
        fmt::format("the grant was given back: the cluster has issued a token not above {}, which "
                    "this client already had, so it has lost saved writes; tell an operator",
                    acquired.reply.token_floor.value)};
  }
  const bool is_over =
      acquired.ending == kWaitOver && acquired.reply.outcome == client::Outcome::kDone;
  Failure failure = is_over ? Failure{Code::kBusy, "the name was still busy when the wait was over"}
                            : to_failure(acquired.reply, engine);
  if (acquired.ending == kTooLate) {
    failure = {Code::kTooLate, "the grant took longer than its TTL to arrive; try a longer TTL"};
  }
  if (acquired.effect != client::Effect::kDone) return failure;
  // Every other code would say that no lease has changed.
  return {Code::kUnknown, "the old holder can no longer renew, but the lease was not granted (" +
                              failure.message + ")"};
}

}  // namespace tidelock::api
