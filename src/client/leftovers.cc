#include "client/leftovers.h"

#include "base/overloaded.h"
#include "client/client.h"
#include "client/handles.h"
#include "leases/operations/relay.h"

namespace tidelock::client {

// What a spent handle won is kept: see Unclaimed. A gateway's callers have their receipts for that.
void Leftovers::on_late_result(const Task& orphan, const leases::Result& result, Instant now) {
  const leases::Write& write = *orphan.write();
  if (!spent_by(write.operation)) return give_back(write.operation, result, now);
  if (handles_won(write.operation, result).empty()) return;
  const leases::LeaseOperation* wrapped = wrapped_in(write.operation);
  unclaimed_.keep({wrapped != nullptr ? leases::widen(*wrapped) : write.operation,
                   {.outcome = Outcome::kDone,
                    .result = result,
                    .client = write.client,
                    .number = write.number,
                    .first_sent = orphan.first_sent,
                    .ended = now,
                    .token_floor = orphan.token_floor}});
}

void Leftovers::on_gone(const leases::Operation& release, Instant now) {
  if (const auto step = unclaimed_.take_for(release)) {
    give_back(step->operation, *step->reply.result, now);
  }
}

void Leftovers::give_back(const leases::Operation& operation, const leases::Result& result,
                          Instant now) {
  for (const leases::Handle handle : handles_won(operation, result)) {
    client_.write(leases::Release{handle}, now, {});
  }
}

// A Confirm awaits Client::give_back_offer(), since a later one may win a lease with that secret.
void Leftovers::on_lost_result(const Task& task, Instant now) {
  const leases::Operation& operation = task.write()->operation;
  const auto* relay = std::get_if<leases::Relay>(&operation);
  if (relay != nullptr && relay->key) return;  // Its receipt keeps the result for a retry.
  const auto release = [&](const Bytes& name, leases::Secret secret) {
    release_by_secret({name, task.token_floor}, secret, now);
  };
  const Overloaded cases{
      [&](const leases::Acquire& one) { release(one.name, one.secret); },
      [&](const leases::Preempt& one) { release(one.acquire.name, one.acquire.secret); },
      [&](const leases::AcquireAll& all) {
        for (const auto& [name, secret] : all.members) release(name, secret);
      },
      [&](const leases::AcquireSome& some) {
        for (const Bytes& name : some.candidates.names) {
          for (const leases::Secret secret : some.secrets) release(name, secret);
        }
      },
      [&](const leases::Confirm& confirm) {
        if (task.offered_name) release(*task.offered_name, confirm.waiter.secret);
      },
      [](const auto&) {}};
  std::visit(cases, leases::unwrap(operation));
}

// A release with another holder's token has the wrong secret, and changes nothing.
void Leftovers::release_by_secret(const leases::Get& holders, leases::Secret secret, Instant now,
                                  KeyRetry timeout) {
  client_.read(holders, now, [=, this](const Reply& reply) mutable {
    if (reply.abandoned) return;
    if (reply.outcome == Outcome::kUnknown) return release_by_secret(holders, secret, reply.ended);
    const bool awaits_key = client_.settings().key_may_change && timeout.bears(reply, kNever);
    if (reply.outcome == Outcome::kNotExecuted || awaits_key) {
      // A full queue or a refused registration ends the read at once, so the next one waits.
      const auto pause = rereads_.emplace(rereads_.end());
      pause->emplace(client_.connection().schedule(), [=, this](Instant at) {
        rereads_.erase(pause);
        release_by_secret(holders, secret, at, timeout);
      });
      return (*pause)->set(reply.ended + (awaits_key ? client_.settings().poll_interval
                                                     : Identity::kRegisterBackoff));
    }
    const auto* page = reply.as<leases::Lease>();
    if (page == nullptr || page->holders.empty()) return;
    for (const leases::Holder& holder : page->holders) {
      client_.write(leases::Release{{holder.token, secret}}, reply.ended, {});
    }
    release_by_secret({holders.name, page->holders.back().token}, secret, reply.ended);
  });
}

}  // namespace tidelock::client
