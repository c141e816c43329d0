// Helpers for Relay and Conditional, the two operations that wrap another.
#pragma once

#include <concepts>
#include <optional>
#include <utility>
#include <variant>

#include "base/check.h"
#include "leases/operations/operations.h"

namespace tidelock::leases {

[[nodiscard]] inline Operation widen(const LeaseOperation& operation) {
  return std::visit([](const auto& one) { return Operation(one); }, operation);
}

// Each of these two gives null if there is none.
[[nodiscard]] inline const LeaseOperation* wrapped_in(const Operation& operation) {
  if (const auto* relay = std::get_if<Relay>(&operation)) return &relay->operation;
  const auto* conditional = std::get_if<Conditional>(&operation);
  return conditional != nullptr ? &conditional->operation : nullptr;
}

[[nodiscard]] inline const Condition* condition_of(const Operation& operation) {
  if (const auto* relay = std::get_if<Relay>(&operation)) {
    return relay->condition ? &*relay->condition : nullptr;
  }
  const auto* conditional = std::get_if<Conditional>(&operation);
  return conditional != nullptr ? &conditional->condition : nullptr;
}

[[nodiscard]] inline Operation unwrap(const Operation& operation) {
  const LeaseOperation* wrapped = wrapped_in(operation);
  return wrapped != nullptr ? widen(*wrapped) : operation;
}

// `operation` must be one of those of a LeaseOperation.
[[nodiscard]] inline Operation on_condition(const std::optional<Condition>& condition,
                                            Operation operation) {
  if (!condition) return operation;
  return std::visit(
      [&]<class One>(One& one) -> Operation {
        if constexpr (std::constructible_from<LeaseOperation, One>) {
          return Conditional{*condition, std::move(one)};
        } else {
          check(false, "only an operation on leases has a condition");
          return {};
        }
      },
      operation);
}

[[nodiscard]] inline Millis wait_of(const LeaseOperation& operation) {
  if (const auto* preempt = std::get_if<Preempt>(&operation)) return preempt->acquire.wait;
  const auto* acquire = std::get_if<Acquire>(&operation);
  return acquire != nullptr ? acquire->wait : Millis{};
}

[[nodiscard]] inline bool is_acquire(const LeaseOperation& operation) {
  return std::holds_alternative<Acquire>(operation) || std::holds_alternative<Preempt>(operation) ||
         std::holds_alternative<AcquireAll>(operation) ||
         std::holds_alternative<AcquireSome>(operation);
}

[[nodiscard]] inline bool is_acquire(const Operation& operation) {
  if (const LeaseOperation* wrapped = wrapped_in(operation)) return is_acquire(*wrapped);
  return std::holds_alternative<Acquire>(operation) || std::holds_alternative<Preempt>(operation) ||
         std::holds_alternative<AcquireAll>(operation) ||
         std::holds_alternative<AcquireSome>(operation);
}

}  // namespace tidelock::leases
