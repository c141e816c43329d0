#include "leases/machine/restrictions.h"

#include "leases/machine/reads.h"
#include "leases/machine/rights.h"
#include "leases/machine/state.h"
#include "leases/relay.h"
#include "leases/validation.h"
#include "leases/versions.h"

namespace tidelock::leases {
namespace {

// A token that `state` has yet to issue may have been granted by an earlier logged request.
bool may_hold(const Condition& condition, const State& state) {
  return condition.token > state.registrar.revision() ||
         read(Validate{condition.name, condition.token}, state.claims, state.clock.now).current;
}

}  // namespace

void inherit_restriction(State& successor, const State& state, const nopaxos::Request& request) {
  Request decoded;
  if (!decode_request(request.body, state.config.version, decoded)) return;
  const auto* write = std::get_if<Write>(&decoded);
  if (write == nullptr) return;
  const Operation operation = unwrap(write->operation);
  const auto* administer = std::get_if<Administer>(&operation);
  const bool revokes =
      administer != nullptr && std::holds_alternative<Administer::Remove>(administer->change);
  if (!revokes && !std::holds_alternative<Cordon>(operation)) return;

  const Account* account = state.principals.authenticate(request.caller.credential);
  const PrincipalId principal = principal_of(request.caller.credential);
  const Condition* condition = condition_of(write->operation);
  if (version_needed(decoded) > state.config.version || find_problem(decoded, kWidestLimits) ||
      account == nullptr || successor.principals.find(principal) == nullptr ||
      find_denial(*account, decoded, state.claims) ||
      (condition != nullptr && !may_hold(*condition, state))) {
    return;
  }
  const Witness::Reenacting acting(successor.witness, principal, {}, state.witness.date());
  successor.registrar.apply({request.caller, write->client, account->policy.quota}, operation);
}

}  // namespace tidelock::leases
