#include "leases/admission/traits.h"

#include <xxhash.h>

#include <variant>

namespace tidelock::leases {
namespace {

// It has no default, so a new operation does not compile until it is classified.
struct TraitsOf {
  using enum Traits::Purpose;

  Traits operator()(const Relay& relay) const { return traits_of(relay.operation); }
  Traits operator()(const Conditional& guarded) const { return traits_of(guarded.operation); }

  Traits operator()(const Renew& renew) const { return {kKeeps, renew.lease}; }
  Traits operator()(const Confirm& confirm) const { return {kKeeps, confirm.waiter}; }
  Traits operator()(const RecordWrite& write) const {
    if (!std::holds_alternative<RecordWrite::RenewAnchors>(write.step)) return {};
    return {kKeeps, anchors_handle(write.space)};
  }

  Traits operator()(const Redeem& redeem) const { return {kTakesOver, redeem.ticket}; }
  Traits operator()(const Adopt& adopt) const { return {kTakesOver, adopt.handle}; }

  Traits operator()(const Release& release) const { return {kGivesUp, release.handle}; }
  Traits operator()(const Transfer& transfer) const { return {kGivesUp, transfer.lease}; }
  Traits operator()(const HandOff& hand_off) const { return {kGivesUp, hand_off.lease}; }

  Traits operator()(const SetValue& set) const { return {kNewWork, set.lease}; }
  Traits operator()(const GangStep& step) const { return {kNewWork, step.lease}; }

  Traits operator()(const Acquire&) const { return {}; }
  Traits operator()(const AcquireAll&) const { return {}; }
  Traits operator()(const AcquireSome&) const { return {}; }
  Traits operator()(const Preempt&) const { return {}; }
  Traits operator()(const Revoke&) const { return {}; }
  Traits operator()(const ClearWaitQueue&) const { return {}; }
  Traits operator()(const Cordon&) const { return {}; }
  Traits operator()(const Uncordon&) const { return {}; }
  Traits operator()(const Resolve&) const { return {}; }
  Traits operator()(const Administer&) const { return {}; }
  Traits operator()(const ShortenWait&) const { return {}; }
  Traits operator()(const ShortenWaits&) const { return {}; }
};

}  // namespace

// The token names the space, since a frontend replaces every secret by its hash.
Handle anchors_handle(ByteView space) {
  return {{kFirstAnchorsToken.value | XXH3_64bits(space.data(), space.size())}};
}

Traits traits_of(const Operation& operation) { return std::visit(TraitsOf{}, operation); }

Traits traits_of(const LeaseOperation& operation) { return std::visit(TraitsOf{}, operation); }

}  // namespace tidelock::leases
