#include "leases/machine/routing.h"

#include "base/overloaded.h"
#include "leases/admission/gang_names.h"
#include "leases/operations/relay.h"

namespace tidelock::leases {
namespace {

LaneNumber lane_of_subject(const auto& asked, const ClaimTables& tables) {
  if constexpr (requires { asked.name; }) return tables.lane_of(ByteView(asked.name));
  if constexpr (requires { asked.lease.token; }) return tables.lane_of(asked.lease.token);
  if constexpr (requires { asked.waiter.token; }) return tables.lane_of(asked.waiter.token);
  if constexpr (requires { asked.ticket.token; }) return tables.lane_of(asked.ticket.token);
  if constexpr (requires { asked.handle.token; }) return tables.lane_of(asked.handle.token);
  if constexpr (requires { asked.handle->token; }) {
    if (asked.handle) return tables.lane_of(asked.handle->token);
  }
  return kHomeLane;
}

auto visit_unwrapped(const auto& use, const Operation& operation) {
  const LeaseOperation* wrapped = wrapped_in(operation);
  return wrapped != nullptr ? std::visit(use, *wrapped) : std::visit(use, operation);
}

void call_gang_home(const GangStep& step, ClaimTables& tables) {
  const Claim* lease = tables.find(step.lease.token);
  if (lease == nullptr || lease->secret != step.lease.secret) return;
  tables.call_home(Bytes(lease->name->text.view()));
  const auto* add = std::get_if<GangStep::Add>(&step.step);
  if (add == nullptr) return;
  for (const Bytes& name : unpack_names(add->names).value_or(std::vector<Bytes>{}))
    tables.call_home(name);
}

}  // namespace

LaneNumber lane_of(const Request& request, const ClaimTables& tables) {
  if (!tables.is_spread()) return kHomeLane;
  const auto lane = [&](const auto& asked) { return lane_of_subject(asked, tables); };
  const auto* write = std::get_if<Write>(&request);
  return write != nullptr ? visit_unwrapped(lane, write->operation) : std::visit(lane, request);
}

LaneNumber gather(const Operation& operation, ClaimTables& tables) {
  if (!tables.is_spread()) return kHomeLane;
  const auto call_home = [&](ByteView name) {
    tables.call_home(name);
    return kHomeLane;
  };
  const Overloaded cases{
      [&](const AcquireAll& all) {
        for (const auto& member : all.members) call_home(member.name);
        return kHomeLane;
      },
      [&](const AcquireSome& some) {
        std::ranges::for_each(some.candidates.names, call_home);
        return kHomeLane;
      },
      [&](const GangStep& step) {
        call_gang_home(step, tables);
        return kHomeLane;
      },
      [&](const Preempt& preempt) { return call_home(preempt.acquire.name); },
      [&](const Cordon& cordon) { return call_home(cordon.name); },
      [&](const OneOf<Acquire, Confirm, Renew, Release, Transfer, Redeem, HandOff, Adopt, SetValue,
                      Revoke, ClearWaitQueue, Uncordon> auto& other) {
        return lane_of_subject(other, tables);
      },
      // The wrappers do not come here.
      [](const OneOf<RecordWrite, Resolve, Administer, ShortenWait, ShortenWaits, Relay,
                     Conditional> auto&) { return kHomeLane; },
  };
  return visit_unwrapped(cases, operation);
}

}  // namespace tidelock::leases
