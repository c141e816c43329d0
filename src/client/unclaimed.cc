#include "client/unclaimed.h"

#include "base/overloaded.h"
#include "leases/admission/traits.h"
#include "leases/operations/relay.h"

namespace tidelock::client {
namespace {

using namespace leases;

// Whoever releases a lease or a ticket wants nothing that it was spent on. But an adoption is not
// the old holder's to end.
bool follows(const Operation& later, const Operation& earlier) {
  return std::visit(
      Overloaded{[](const Adopt& now, const Adopt& then) { return now.handle == then.handle; },
                 [](const Transfer& now, const Transfer& then) { return now.lease == then.lease; },
                 [](const Redeem& now, const Redeem& then) {
                   return now.ticket == then.ticket && now.ttl == then.ttl &&
                          now.value == then.value;
                 },
                 [](const Release& now, const Transfer& then) { return now.handle == then.lease; },
                 [](const Release& now, const Redeem& then) { return now.handle == then.ticket; },
                 [](const auto&, const auto&) { return false; }},
      later, earlier);
}

}  // namespace

std::optional<Handle> spent_by(const Operation& operation) {
  const auto spends = []<class Kind>(const Kind&) {
    return std::same_as<Kind, Adopt> || std::same_as<Kind, Redeem> || std::same_as<Kind, Transfer>;
  };
  const LeaseOperation* wrapped = wrapped_in(operation);
  const bool does =
      wrapped != nullptr ? std::visit(spends, *wrapped) : std::visit(spends, operation);
  return does ? traits_of(operation).handle : std::nullopt;
}

void Unclaimed::keep(Step step) {
  if (const auto spent = spent_by(step.operation)) {
    steps_.insert_or_assign(spent->token, std::move(step));
  }
  if (steps_.size() > kMaxSteps) steps_.erase(steps_.begin());
}

std::optional<Unclaimed::Step> Unclaimed::take_for(const Operation& retry) {
  const auto found = steps_.find(traits_of(retry).handle.value_or(Handle{}).token);
  if (found == steps_.end() || !follows(retry, found->second.operation)) return std::nullopt;
  return std::move(steps_.extract(found).mapped());
}

}  // namespace tidelock::client
