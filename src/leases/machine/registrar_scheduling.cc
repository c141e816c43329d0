// The part of Registrar that a scheduler needs: values that change, cordons and conditions.
// See journal/cordons-and-preemption.md.
#include "leases/machine/reads.h"
#include "leases/machine/registrar.h"
#include "leases/operations/failures.h"

namespace tidelock::leases {
namespace {

std::uint32_t count_holders(const Name* name, const Now& now) {
  return name != nullptr ? static_cast<std::uint32_t>(name->live_holders(now)) : 0;
}

}  // namespace

Result Registrar::set_value(const SetValue& request) {
  const Claim* lease = find_live(request.lease);
  if (lease == nullptr || !lease->held()) return gone();
  if (lease->revoked) return revoked();
  claims_.set_value(*lease, request.value);
  history_.record(Change::Kind::kGranted, *lease, lease->token);
  return ValueSet{};
}

// It grants nothing, so it need not wait out a loss.
Result Registrar::cordon(const Applicant& who, const Cordon& request) {
  const Name* name = claims_.names().find(request.name);
  const std::uint32_t holders = count_holders(name, now_);
  if (const Claim* cordon = name != nullptr ? name->cordon() : nullptr) {
    if (cordon->value.view() == request.reason) return CordonState{false, holders};
    claims_.set_value(*cordon, request.reason);
    history_.record(Change::Kind::kTransferred, *cordon, cordon->token);
    return CordonState{true, holders};
  }
  if (auto failure = lack_of_rows(who, 1)) return *failure;
  Name& cordoned = claims_.names().find_or_add(request.name);
  issue(cordoned,
        {.owner = who.principal(), .connection = who.caller.connection, .value = request.reason},
        Stage::kCordon, kCordonsDeadline - now_);
  if (cordoned.wait_queue->called_member() != nullptr) wait_queues_.settle(cordoned);
  return CordonState{true, holders};
}

Result Registrar::uncordon(const Uncordon& request) {
  Name* name = claims_.names().find(request.name);
  const Claim* cordon = name != nullptr ? name->cordon() : nullptr;
  const CordonState result{cordon != nullptr, count_holders(name, now_)};
  if (cordon == nullptr) return result;
  history_.record(Change::Kind::kReleased, *cordon, cordon->token);
  claims_.remove(*cordon);
  wait_queues_.settle(*name);
  return result;
}

// A token never becomes current again, so a waiter that depends on it could only delay others.
std::optional<Failed> Registrar::refuse_unless(const Applicant& who, const Condition& condition,
                                               const Operation& operation) {
  if (read(Validate{condition.name, condition.token}, *who.conditions_lane, now_).current)
    return std::nullopt;
  if (const auto* confirm = std::get_if<Confirm>(&operation)) {
    const Claim* waiter = find_live(confirm->waiter);
    if (waiter != nullptr && !waiter->granted()) release({confirm->waiter});
  }
  return not_held(condition);
}

}  // namespace tidelock::leases
