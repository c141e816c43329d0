// The ordinary writes that must not wait behind a backlog.
#pragma once

#include <variant>

#include "base/overloaded.h"
#include "leases/operations/operations.h"

namespace tidelock::leases {

// Whether something that the caller already has lapses if this operation waits: a lease that is
// being passed on, a waiter, or a commit's staged parts. Clients and frontends serve these ahead of
// new work, and behind due renewals. A renewal is not among them, since it turns urgent.
[[nodiscard]] inline bool passes_backlog(const Operation& operation) {
  const Overloaded bare{
      [](const Confirm&) { return true; },
      [](const Adopt&) { return true; },
      [](const HandOff&) { return true; },
      [](const Transfer&) { return true; },
      [](const Redeem&) { return true; },
      [](const GangStep& gang) { return std::holds_alternative<GangStep::Confirm>(gang.step); },
      [](const RecordWrite& write) {
        const auto* finish = std::get_if<RecordWrite::Finish>(&write.step);
        return finish != nullptr && finish->parts > 0;
      },
      [](const auto&) { return false; }};
  const Overloaded any{[&](const Relay& relay) { return std::visit(bare, relay.operation); },
                       [&](const Conditional& guard) { return std::visit(bare, guard.operation); },
                       [&](const auto& one) { return bare(one); }};
  return std::visit(any, operation);
}

[[nodiscard]] inline bool passes_backlog(const Request& request) {
  const auto* write = std::get_if<Write>(&request);
  return write != nullptr && passes_backlog(write->operation);
}

}  // namespace tidelock::leases
