// The part of Acquirer that passes what one call has won by spending a handle on to its retry.
#include <utility>

#include "client/acquirer.h"
#include "client/handles.h"

namespace tidelock::client {

using Reason = leases::Failed::Reason;

void Acquirer::abandon(Wait wait, Instant now) {
  wait->leaves_unclaimed = spent_by(wait->operation).has_value();
  leave_unclaimed(*wait);
  if (wait->preempts && !wait->among_leaving)
    wait->among_leaving = leaving_.insert(wait->names.front());
  stop_waiting(wait, now);
}

void Acquirer::leave_unclaimed(Attempt& attempt) {
  for (auto& step : std::exchange(attempt.spent, {})) client_.unclaimed().keep(std::move(step));
}

// A retry that finds nothing left has had no effect of its own.
void Acquirer::Attempt::note_loss(const Reply& reply) {
  if (!reply.failed_as(Reason::kGone) && !reply.failed_as(Reason::kRevoked)) return;
  spent.clear();
  if (!has_resumed) return;
  effect = Effect::kNone;
  lost_offer = {.reply = reply};
}

// Returns true if it has dealt with the reply.
bool Acquirer::resumes_or_leaves(Attempts::iterator attempt, const Reply& reply) {
  const std::optional handle = spent_by(attempt->operation);
  if (!handle) return false;
  if (reply.outcome == Outcome::kDone && !handles_won(attempt->operation, *reply.result).empty()) {
    std::erase_if(attempt->spent,
                  [&](const auto& old) { return spent_by(old.operation) == handle; });
    attempt->spent.push_back({attempt->operation, reply});
  }
  if (attempt->leaves_unclaimed) {
    end(attempt, {.reply = {.ended = reply.ended}});
    return true;
  }
  std::optional earlier = reply.failed_as(Reason::kGone)
                              ? client_.unclaimed().take_for(attempt->operation)
                              : std::nullopt;
  if (!earlier) {
    attempt->note_loss(reply);
    return false;
  }
  attempt->has_resumed = true;
  attempt->operation = std::move(earlier->operation);
  earlier->reply.ended = reply.ended;
  // The ticket has had no poll since.
  if (auto* pending = std::get_if<leases::AdoptionPending>(&*earlier->reply.result)) {
    pending->remaining = {};
  }
  on_reply(attempt, earlier->reply);
  return true;
}

}  // namespace tidelock::client
