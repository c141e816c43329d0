#include "invariants.h"

#include <set>

#include "leases/operations/events.h"
#include "mix.h"

namespace tidelock::leases::fuzzer {
namespace {

constexpr Duration kLongestIdle = 30ms + 2 * kMaxTimeStep;

}  // namespace

Invariants::Invariants(State& state, bool began_at_version_2)
    : state_(state), began_at_version_2_(began_at_version_2), followed_(state.history.newest()) {
  if (began_at_version_2) return;
  holders_.emplace();
  state.claims.rows().for_each([&](Position, const Claim& cordon) {
    (*holders_)[{Bytes(cordon.name->text.view()), cordon.token}] = false;
  });
}

void Invariants::check() {
  follow_history();
  check_claims();
}

void Invariants::follow_history() {
  if (followed_ < state_.history.forgotten()) holders_.reset();
  while (holders_ && followed_ < state_.history.newest()) {
    const auto change = decode_change(state_.history.encoded(++followed_))->change;
    const Bytes name(change.name);
    const Event event = event_of(change);
    const auto found = holders_->find({name, change.token});
    if (event == Event::kGranted || event == Event::kTransferred) {
      require(found == holders_->end(), "a holder begins once, {}", name);
      require(change.replaces == Token{} || holders_->erase({name, change.replaces}) == 1,
              "what a holder replaces was there, {}", name);
    }
    if (event == Event::kGranted || event == Event::kTransferred || event == Event::kCordoned) {
      (*holders_)[{name, change.token}] = false;
      continue;
    }
    require(found != holders_->end(), "only a holder changes, {}", name);
    if (event == Event::kRevoked) {
      require(!std::exchange(found->second, true), "a holder is revoked once, {}", name);
    } else if (event != Event::kUpdated) {
      holders_->erase(found);
    }
  }
}

void Invariants::check_claims() {
  const Now& now = state_.clock.now;
  std::set<ByteView> all_names;
  std::map<ClientId, Members> members;
  std::map<Token, LeaseTime> idle_since;
  std::map<PrincipalId, std::size_t> counted;
  std::size_t all = 0;
  std::size_t granted = 0;
  for (LaneNumber lane = 0; lane < state_.tables.count(); ++lane) {
    ClaimTable& claims = state_.tables[lane];
    std::set<const Name*> names;
    claims.rows().for_each([&](Position, const Claim& claim) {
      const ByteView name = claim.name->text;
      names.insert(claim.name);
      ++all;
      if (!claim.in_gang()) ++counted[claim.owner];
      require(state_.tables.lane_of(claim.token) == lane, "a token names its lane, {}", name);
      if (claim.in_gang()) {
        require(claims.gangs().find(claim.client) != nullptr, "a member has a gang, {}", name);
        ++members[claim.client].all;
        members[claim.client].called += claim.stage == Stage::kCalled ? 1 : 0;
      }
      if (!claim.granted() || !holders_) return;
      ++granted;
      const auto found = holders_->find({Bytes(name), claim.token});
      require(found != holders_->end() && found->second == claim.revoked,
              "the history has each holder as it is, {}", name);
    });
    require(names.size() == claims.names().size(), "every name has a claim");
    for (const Name* name : names) {
      require(all_names.insert(name->text).second, "a name has one lane, {}", name->text.view());
      if (now.in_doubt() || !is_idle(*name, claims)) continue;
      const Token waiter = name->first_waiter(now)->token;
      const LeaseTime since = idle_since[waiter] = idle_since_.emplace(waiter, now).first->second;
      require(now - since <= kLongestIdle, "a waiter is called in time, {}", name->text.view());
    }
  }
  idle_since_ = std::move(idle_since);
  require(!holders_ || granted == holders_->size(), "the history has no other holders");
  require(
      began_at_version_2_ || all <= state_.claims.most_rows(std::max(
                                        state_.limits.max_leases, state_.past_limits.max_leases)),
      "the table is no larger than a snapshot may be");
  state_.claims.gangs().rows().for_each([&](Position, const Gang& gang) {
    check_gang(gang, members[gang.id]);
    if (!gang.is_over()) counted[state_.claims.find(gang.lease)->owner] += gang.size;
  });
  if (state_.config.version < nopaxos::kVersion5) return;
  for (const auto& [owner, leases] : counted) {
    const auto in_lane = [id = owner](const ClaimTable& lane) {
      return lane.holdings_of(id).leases;
    };
    require(state_.tables.sum(in_lane) == leases, "a gang counts against its lease's owner alone");
  }
}

void Invariants::check_gang(const Gang& gang, Members members) const {
  const ClaimTable& claims = state_.claims;
  const Claim* lease = claims.find(gang.lease);
  require(!gang.has_lease() || lease != nullptr, "a gang knows that its lease has ended");
  require(!gang.is_pending() ||
              (gang.ready == members.called && gang.promised + members.all == gang.size),
          "a pending gang's counts are right");
  require(!gang.is_granted() || members.all == gang.size, "a granted gang has all its members");
  require(gang.stage != GangStage::kEnded || members.all == 0, "an ended gang has no members");
  if (gang.stage != GangStage::kHeld || gang.turn != 0) return;
  for (std::uint32_t index = 0; index < gang.size; ++index) {
    const Bytes& name = claims.gangs().names().from(gang.id, index).front();
    const Claim* member = state_.lanes.home().wait_queues.member_of(gang, name);
    require(member != nullptr && member->granted() && member->owner == lease->owner &&
                member->is_ticket() == lease->is_ticket() &&
                (member->token > lease->token || member->is_ticket()) &&
                (member->revoked == lease->revoked || began_at_version_2_),
            "a member has followed its lease once the gang's work is done, {}", name);
  }
}

bool Invariants::is_idle(const Name& name, const ClaimTable& claims) const {
  const Now& now = state_.clock.now;
  const Claim* first = name.first_waiter(now);
  if (first == nullptr || first->expired(now)) return false;
  if (name.admits(first->limit)) return !claims.awaits_victim(*first);
  if (name.cordon() != nullptr || name.holders.size() != 1 || name.wait_queue->called() > 0)
    return false;
  const Claim* lease = claims.governor_of(*name.holders.front());
  return lease == nullptr || lease->expired(now);
}

}  // namespace tidelock::leases::fuzzer
