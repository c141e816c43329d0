#pragma once

#include "leases/operations/relay.h"

namespace tidelock::leases {

// Whether `accept-loss` may give this write its effect, though the cluster has barred it, because
// one disk logged a copy (leases/tails/tail.h). So once such a write has been sent, its outcome is
// never "not executed".
[[nodiscard]] inline bool may_outlive_a_loss(const Operation& sent) {
  const Operation operation = unwrap(sent);
  const auto* administer = std::get_if<Administer>(&operation);
  if (administer == nullptr) return std::holds_alternative<Cordon>(operation);
  if (const auto* rival = std::get_if<Administer::RivalTime>(&administer->change)) {
    return rival->time.has_value();
  }
  // The loss suspends every key again.
  return !std::holds_alternative<Administer::ConfirmKey>(administer->change);
}

}  // namespace tidelock::leases
