#include "leases/machine/lost_holders.h"

#include <absl/functional/function_ref.h>

#include <algorithm>

#include "base/overloaded.h"
#include "leases/machine/each_space.h"
#include "leases/machine/state.h"
#include "leases/operations/relay.h"
#include "leases/tails/tail.h"

namespace tidelock::leases {
namespace {

void each_anchor(const RecordStore& records, absl::FunctionRef<void(ByteView, Millis)> visit) {
  each_space(records, [&](const Bytes& space) {
    for (Anchors page{.more = true}; page.more;) {
      const AnchorId from = page.anchors.empty() ? AnchorId{} : page.anchors.back().id.next();
      page = std::get<Anchors>(records.read({space, RecordRead::ListAnchors{from, false}}));
      for (const AnchorInfo& anchor : page.anchors) visit(space, anchor.ttl);
    }
  });
}

Millis counted_like_a_lease(Millis anchor, const State& state, nopaxos::ClusterVersion version) {
  return anchor <= state.limits.max_ttl || version < nopaxos::kVersion5 ? anchor : Millis{};
}

Millis ttl_asked_by(const RecordWrite& write) {
  using W = RecordWrite;
  const Overloaded asked{
      [](const W::GrantAnchor& grant) { return grant.ttl <= kLongestAnchorTtl ? grant.ttl : 0ms; },
      // The anchors that are renewed are in the state, or were granted after it.
      [](const OneOf<W::RenewAnchors, W::RevokeAnchor, W::Finish, W::Stage, W::Compact, W::Add,
                     W::Set, W::Remove, W::Hide> auto&) { return 0ms; },
  };
  return std::visit(asked, write.step);
}

}  // namespace

Millis longest_known_ttl(State& state, nopaxos::ClusterVersion version) {
  // This state may itself be waiting out an earlier loss.
  const bool waiting = state.clock.now < state.registrar.grants_from();
  Millis longest = std::max(state.skimmed.longest_ttl, waiting ? state.registrar.ended_ttl() : 0ms);
  state.lanes.each([&](const Lane& lane) {
    lane.claims.rows().for_each([&](Position, const Claim& claim) {
      longest = std::max(longest, claim.longest_validity(state.clock.now));
    });
  });
  each_anchor(state.records, [&](ByteView /*space*/, Millis ttl) {
    longest = std::max(longest, counted_like_a_lease(ttl, state, version));
  });
  return longest;
}

Millis ttl_asked_by(const State& state, const Operation& operation, Millis ceiling) {
  const auto lease = [&](Millis ttl) { return ttl <= ceiling ? ttl : Millis{}; };
  const auto lease_of = [&](Handle handle) {
    const Claim* claim = state.tables.find(handle.token);
    return claim != nullptr ? lease(claim->ttl) : Millis{};
  };
  const Overloaded asked{
      [&](const OneOf<Acquire, AcquireAll, AcquireSome> auto& acquire) {
        return lease(acquire.terms.ttl);
      },
      [&](const Preempt& preempt) { return lease(preempt.acquire.terms.ttl); },
      [&](const OneOf<Redeem, Renew> auto& request) { return lease(request.ttl); },
      [&](const Confirm& confirm) { return lease_of(confirm.waiter); },
      [&](const Adopt& adopt) { return lease_of(adopt.handle); },
      [&](const RecordWrite& write) {
        return counted_like_a_lease(ttl_asked_by(write), state, state.config.version);
      },
      [&](const OneOf<Relay, Conditional> auto& wrapper) {
        return ttl_asked_by(state, widen(wrapper.operation), ceiling);
      },
      // A gang is believed for as long as its lease. The others let nobody believe anything.
      [](const OneOf<GangStep, Release, Transfer, HandOff, SetValue, Revoke, ClearWaitQueue, Cordon,
                     Uncordon, Resolve, Administer, ShortenWait, ShortenWaits> auto&) {
        return Millis{};
      },
  };
  return std::visit(asked, operation);
}

void inherit_anchor_waits(State& successor, const State& lost, const Holds* holds) {
  if (successor.config.version < nopaxos::kVersion5) return;
  AnchorWaits& waits = successor.registrar.anchor_waits();
  const auto wait_out = [&](ByteView space, Millis ttl) {
    if (ttl > successor.registrar.ended_ttl() && ttl <= kLongestAnchorTtl)
      waits.prolong(space, LeaseTime(outlasting(ttl)));
  };
  each_anchor(lost.records, wait_out);
  if (holds != nullptr) {
    for (const auto& [space, ttl] : holds->anchors.by_space) wait_out(space, ttl);
  }
  for (const auto& [space, end] : lost.registrar.anchor_waits().ends()) {
    if (lost.clock.now < end) waits.prolong(space, end);
  }
}

}  // namespace tidelock::leases
