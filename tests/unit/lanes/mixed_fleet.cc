#include "unit/lanes/mixed_fleet.h"

#include <fmt/core.h>

#include "base/overloaded.h"
#include "leases/admission/gang_names.h"
#include "support/relayed.h"
#include "wire/codec.h"

namespace tidelock::leases {

// The first is the operator, who adds the team's principal.
MixedFleet::Ask MixedFleet::join() {
  if (runners_.size() == 1 && !team_) {
    Runner& first = runners_.front();
    const Policy policy{{{Right::kAdmin, "n/"}}, shape_.team};
    return {first.caller, Write{first.id,
                                ++first.number,
                                {},
                                Administer{"team", Administer::Add{policy, fresh_serial(1, 1)}}}};
  }
  const nopaxos::Caller caller{{runners_.size() + 1},
                               runners_.size() % 3 == 2 ? *team_ : kOperator};
  return {caller, RegisterFrom{.host = Bytes(below(2) == 0 ? 4 : 16, 'h')}};
}

MixedFleet::Ask MixedFleet::next() {
  if (!is_ready()) return join();
  const bool is_rare = below(shape_.rare_in) == 0;
  if (is_rare && below(8) == 0 && !recent_.empty()) return recent_[below(recent_.size())];
  if (is_rare && below(8) == 0) return next_read(/*of_one_name=*/false);
  if (below(10) == 0) return next_read(/*of_one_name=*/true);
  if (below(50) == 0) {
    return {runners_.front().caller, RecordRead{"n/space", RecordRead::List{{name()}, {}, 0, 0}}};
  }
  Ask ask{.runner = below(runners_.size()), .secret = {random_()}};
  if (below(4) == 0) {
    ask.request = keep_alive(runners_[ask.runner]);
  } else {
    const Operation operation = is_rare          ? rare_operation(ask)
                                : below(20) == 0 ? record_write()
                                                 : usual_operation(ask);
    Runner& runner = runners_[ask.runner];
    ++runner.number;
    const RequestNumber done{lead(runner.number, {1 + below(3) * below(2)})};
    ask.request = Write{runner.id, runner.number, done, operation};
  }
  ask.caller = runners_[ask.runner].caller;
  if (recent_.size() == 8) recent_.erase(recent_.begin());
  return recent_.emplace_back(std::move(ask));
}

MixedFleet::Ask MixedFleet::next_read(bool of_one_name) {
  const Runner& runner = runners_[below(runners_.size())];
  const Stake known = stake(runner);
  const std::uint64_t kind = below(4) + (of_one_name ? 0 : 4);
  if (kind <= 1) return {runner.caller, Get{name()}};
  if (kind == 2) return {runner.caller, Inspect{{name()}}};
  if (kind == 3) return {runner.caller, Validate{known.name, known.handle.token}};
  if (kind == 4) return {runner.caller, ReadGang{known.name}};
  if (kind == 5) return {runners_.front().caller, ListPrincipals{}};
  return {runner.caller, List{"n/", name()}};
}

Terms MixedFleet::terms() {
  constexpr std::uint16_t kLimits[] = {kExclusive, kExclusive, kExclusive, 3, kShared};
  return {kMinTtl + Millis(below(400)), kLimits[below(std::size(kLimits))], Bytes(below(48), 'v')};
}

// Usually a recent one.
MixedFleet::Stake MixedFleet::stake(const Runner& runner) {
  if (runner.stakes.empty()) return {name(), {}};
  Stake drawn = runner.stakes[runner.stakes.size() - 1 - below(1 + below(runner.stakes.size()))];
  if (below(40) == 0) drawn.handle.secret = {};
  return drawn;
}

Operation MixedFleet::usual_operation(Ask& ask) {
  const std::uint64_t kind = below(10);
  if (kind < 5) {
    ask.name = name();
    return Acquire{ask.name, ask.secret, terms(), kind == 0 ? Millis(1 + below(900)) : 0ms};
  }
  const Stake known = stake(runners_[ask.runner]);
  ask.name = known.name;
  ask.secret = known.handle.secret;
  if (kind == 5) return Confirm{known.handle};
  return kind < 8 ? Operation(Renew{known.handle}) : Release{known.handle};
}

Operation MixedFleet::rare_operation(Ask& ask) {
  const Stake known = stake(runners_[below(4) == 0 ? below(runners_.size()) : ask.runner]);
  const Handle handle = known.handle;
  const std::uint64_t kind = below(20);
  if (kind == 0 && below(2) == 0) return Conditional{{known.name, handle.token}, record_write()};
  if (kind == 0) return Conditional{{known.name, handle.token}, Acquire{name(), {}, terms()}};
  if (kind == 1) {
    const IdempotencyKey key{{{below(50)}}, {std::uint64_t{1} << 50}};
    return support::relayed(usual_operation(ask),
                            below(2) == 0 ? std::optional(key) : std::nullopt);
  }
  if (kind <= 4) {
    ask.name = name();
    if (kind == 2) return Preempt{{ask.name, ask.secret, terms(), 500ms}};
    if (below(3) == 0) {
      return AcquireSome{
          {{ask.name, name() + "/too", ask.name + "/or"}}, {ask.secret, {}}, terms()};
    }
    return AcquireAll{{{ask.name, ask.secret}, {name() + "/too", {}}}, terms()};
  }
  ask.name = known.name;
  if (kind == 5) return Transfer{handle, ask.secret};
  if (kind == 6) return Redeem{handle, ask.secret, 300ms};
  if (kind == 7) return HandOff{handle};
  if (kind == 8) return Adopt{handle, ask.secret};
  if (kind == 9) return SetValue{handle, Bytes(below(48), 'w')};
  if (kind == 10) return below(2) == 0 ? Operation(Revoke{name()}) : ClearWaitQueue{name()};
  if (kind == 11) return below(4) == 0 ? Operation(Cordon{name(), "why"}) : Uncordon{name()};
  return gang_step(ask);
}

RecordWrite MixedFleet::record_write() {
  if (below(20) == 0) return {"n/space", RecordWrite::Add{{.bytes = 16 << 10, .rate = 2000}}};
  const AnchorId anchor{below(3)};
  if (below(6) == 0) return {"n/space", RecordWrite::GrantAnchor{anchor, 200ms}};
  if (below(20) == 0) return {"n/space", RecordWrite::RenewAnchors{{anchor}}};
  if (below(20) == 0) return {"n/space", RecordWrite::RevokeAnchor{anchor}};
  const Bytes key = name();
  Commit commit{.changes = {Commit::Put{key, Bytes(below(200), 'r'), anchor}}};
  if (below(3) == 0) commit.changes = {Commit::Delete{{key, key + "5"}}};
  if (below(3) == 0) commit.guards = {{{key}}};
  const Bytes encoded = wire::encode(commit);
  if (below(8) == 0) return {"n/space", RecordWrite::Stage{{}, 0, encoded}};
  if (below(8) == 0) return {"n/space", RecordWrite::Finish{{}, 1, {}}};
  return {"n/space", RecordWrite::Finish{{}, 0, encoded}};
}

// One gang goes through its steps at a time. They are sent with its lease's key.
GangStep MixedFleet::gang_step(Ask& ask) {
  if (steps_.empty()) {
    GangPlan plan;
    std::ignore = plan_gang({name() + "0", name() + "1", name() + "2"}, plan);
    const Handle lease = stake(runners_[gangs_runner_ = ask.runner]).handle;
    steps_ = {{lease, plan.digest, GangStep::Confirm{}},
              {lease, plan.digest, plan.parts.front()},
              {lease, plan.digest, GangStep::Begin{plan.size, Millis(300 * below(2))}}};
  }
  ask.runner = gangs_runner_;
  GangStep step = std::move(steps_.back());
  steps_.pop_back();
  return step;
}

KeepAlive MixedFleet::keep_alive(Runner& runner) {
  KeepAlive request{runner.id, ++runner.beat, {}, static_cast<std::uint32_t>(below(40) / 19)};
  const auto seat = [&] { return static_cast<Seat>(below(8) == 0 ? below(kSeats) : below(6)); };
  for (std::uint64_t left = below(3); left > 0; --left)
    request.joins.push_back({seat(), stake(runner).handle});
  for (std::uint64_t left = below(8); left > 0; --left) add_seat(request.leases, seat());
  for (std::uint64_t left = below(4); left > 0; --left) add_seat(request.waiters, seat());
  return request;
}

void MixedFleet::take(const Ask& ask, const Result& result) {
  const auto keep = [&](Token token) {
    if (ask.name.empty()) return;
    std::vector<Stake>& stakes = runners_[ask.runner].stakes;
    if (stakes.size() == 6) stakes.erase(stakes.begin());
    stakes.push_back({ask.name, {token, ask.secret}});
  };
  const Overloaded cases{
      [&](const Registered& registered) {
        runners_.push_back({ask.caller, registered.client});
      },
      [&](const Principal& team) { team_ = team.credential; },
      [&](const Granted& granted) { keep(granted.token); },
      [&](const GrantedAll& granted) {
        if (granted.tokens.front() != Token{}) keep(granted.tokens.front());
      },
      [&](const Queued& queued) { keep(queued.waiter); },
      [&](const Transferred& transferred) { keep(transferred.ticket); },
      [&](const Adopted& adopted) { keep(adopted.token); },
      [&](const AdoptionPending& pending) { keep(pending.ticket); },
      [](const auto&) {},
  };
  std::visit(cases, result);
}

}  // namespace tidelock::leases
