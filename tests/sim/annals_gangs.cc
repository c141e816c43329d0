// The part of Annals that holds gangs to their order (J2), and to saying `busy` only if somebody is
// in the way (J3, J6). Cluster version 2 breaks both, so it judges only later versions.
#include "base/overloaded.h"
#include "leases/admission/gang_names.h"
#include "sim/annals.h"
#include "sim/violation.h"

namespace tidelock::sim {

using namespace leases;

// It must see each write before the rest of Annals has changed the stakes.
void Annals::judge_offers(const Operation& operation, const Result& result) {
  ++writes_;
  const auto queue = [&](const Acquire& ask, Token waiter) {
    // An offer that begins as the wait ends prolongs the wait.
    lone_waits_[ask.name][waiter] = {writes_, now_ + ask.wait + kSkippedWaiterLasts};
  };
  const auto leave = [&](Token waiter) {
    if (waiters_.contains(waiter)) lone_waits_[waiters_.at(waiter).name].erase(waiter);
  };
  const Overloaded judge{
      [&](const Acquire& ask, const Queued& got) { queue(ask, got.waiter); },
      [&](const Acquire& ask, const Granted&) { require_no_gang_waits(ask.name, writes_, false); },
      [&](const Acquire& ask, const leases::Busy&) {
        if (version_ < nopaxos::kVersion3 || !ask.name.starts_with(kMemberPrefix)) return;
        require(may_be_in_use(ask.name), "a name is busy only if somebody holds or awaits it", ask);
      },
      [&](const Confirm& ask, const Granted&) {
        const Token waiter = ask.waiter.token;
        const Bytes& name = waiters_.at(waiter).name;
        if (!reserved_.contains(waiter))
          require_no_gang_waits(name, lone_waits_[name][waiter].write, false);
        leave(waiter);
      },
      [&](const Release& ask, const Released&) {
        leave(ask.handle.token);
        gangs_.erase(ask.handle.token);
      },
      [&](const HandOff& ask, const HandedOff&) {
        const auto gang = gangs_.find(ask.lease.token);
        if (gang != gangs_.end()) gang->second.surely_waits_until = {};
      },
      [&](const Preempt& ask, const Queued& got) {
        queue(ask.acquire, got.waiter);
        hinder_gangs_at(ask.acquire.name);
      },
      [&](const Cordon& ask, const CordonState&) { hinder_gangs_at(ask.name); },
      [&](const ClearWaitQueue& ask, const WaitQueueCleared&) {
        for (auto& [lease, gang] : gangs_) {
          if (gang.joined.contains(ask.name)) gang.surely_waits_until = {};
        }
      },
      [](const auto&, const auto&) {}};
  if (const auto* step = std::get_if<GangStep>(&operation)) return on_gang_step(*step, result);
  std::visit(judge, operation, result);
}

void Annals::on_gang_step(const GangStep& step, const Result& result) {
  const Token lease = step.lease.token;
  const auto* state = std::get_if<GangState>(&result);
  if (state != nullptr && state->stage == GangStage::kFilling &&
      std::holds_alternative<GangStep::Begin>(step.step)) {
    GangAttempt& gang = gangs_[lease];
    if (gang.may_wait_until <= horizon_ || gang.digest != step.digest) {
      gang = {step.digest, writes_};
      gang.is_judged = version_ >= nopaxos::kVersion3;
    }
    if (gang.surely_waits_until <= now_) gang.sure_from = gang.last_begin = writes_;
  }
  const auto found = gangs_.find(lease);
  if (found == gangs_.end() || found->second.digest != step.digest) return;
  GangAttempt& gang = found->second;
  const auto* begin = std::get_if<GangStep::Begin>(&step.step);
  if (begin != nullptr && state != nullptr && state->stage <= GangStage::kWaiting) {
    gang.caller = writer_;
    gang.asked_to_wait |= begin->wait > 0ms;
  }
  // Another client's Cancel does nothing, and is told that it has no gang.
  if (state != nullptr && state->stage == GangStage::kEnded && gang.is_judged &&
      std::holds_alternative<GangStep::Cancel>(step.step) && writer_ != gang.caller) {
    return;
  }
  if (state != nullptr) return on_gang_state(step, gang, state->stage);
  if (!std::holds_alternative<leases::Busy>(result)) return;
  require(gang.met_somebody || !gang.is_judged, "a gang is busy only if it met somebody", step);
  gang.surely_waits_until = gang.may_wait_until = {};
}

void Annals::on_gang_state(const GangStep& step, GangAttempt& gang, GangStage stage) {
  constexpr Duration kToClearAway = 1s;  // The claims of gangs that have ended.
  const Token lease = step.lease.token;
  const auto* add = std::get_if<GangStep::Add>(&step.step);
  if (add != nullptr && !gang.granted) {
    const std::vector names = unpack_names(add->names).value();
    for (const Bytes& name : names) {
      if (std::uint64_t& write = gang.joined[name]; write < gang.sure_from) write = writes_;
      if (may_be_in_use(name, lease)) gang.met_somebody = true;
      hinder_gangs_at(name, lease);
    }
  }
  const bool waits = stage <= GangStage::kWaiting;
  gang.surely_waits_until = waits ? now_ + kGangSilence : Duration{};
  gang.may_wait_until = waits ? now_ + kGangSilence + kToClearAway : Duration{};
  if (stage == GangStage::kGranting || stage == GangStage::kHeld) {
    if (std::exchange(gang.granted, true)) return;
    for (const auto& [name, write] : gang.joined)
      require_no_gang_waits(name, gang.first_begin, true);
  } else if (stage == GangStage::kWaiting && gang.is_judged &&
             std::holds_alternative<GangStep::Confirm>(step.step)) {
    const auto is_taken = [&](const auto& member) { return may_be_in_use(member.first, lease); };
    const bool is_hindered = std::ranges::any_of(gang.joined, is_taken);
    // Whoever hindered it at its last Confirm may have left only just now.
    if (std::exchange(gang.was_hindered, is_hindered) || is_hindered) gang.last_hindered = now_;
    require(now_ < gang.last_hindered + kToClearAway,
            "a gang waits for no later gang, so none deadlock", step);
  }
}

// For a claim that can take `name` from a gang for which it is only kept.
void Annals::hinder_gangs_at(const Bytes& name, Token gangs_lease) {
  const std::uint64_t rank = gangs_lease == Token{} ? 0 : gangs_.at(gangs_lease).first_begin;
  for (auto& [lease, gang] : gangs_) {
    if (lease == gangs_lease || gang.last_begin < rank || !gang.joined.contains(name)) continue;
    gang.met_somebody = gang.was_hindered = true;
    if (!gang.asked_to_wait) gang.surely_waits_until = {};  // It is refused, though not yet told.
  }
}

// A gang goes before every gang that began later, and every lone claim that came after that name.
void Annals::require_no_gang_waits(const Bytes& name, std::uint64_t arrival, bool is_gang) const {
  for (const auto& [token, gang] : gangs_) {
    if (!gang.is_judged || gang.surely_waits_until <= now_) continue;
    const Stake& lease = stakes_.at(token);
    const auto joined = gang.joined.find(name);
    if (lease.deadline <= now_ || lease.revoked || joined == gang.joined.end()) continue;
    require(
        joined->second < gang.sure_from || (is_gang ? gang.last_begin : joined->second) > arrival,
        "nobody passes a gang that came earlier", name, token);
  }
}

// With `gangs_lease`, it leaves out that gang, and the waiting gangs that began after it.
bool Annals::may_be_in_use(const Bytes& name, Token gangs_lease) const {
  const auto is_live = [&](Token token) { return stakes_.at(token).deadline > horizon_; };
  const auto may_wait = [&](const auto& wait) { return wait.second.may_last_until > horizon_; };
  const auto holders = by_name_.find(name);
  const auto waits = lone_waits_.find(name);
  if (cordons_.contains(name) ||
      (holders != by_name_.end() && std::ranges::any_of(holders->second, is_live)) ||
      (waits != lone_waits_.end() && std::ranges::any_of(waits->second, may_wait))) {
    return true;
  }
  const std::uint64_t rank = gangs_lease == Token{} ? writes_ : gangs_.at(gangs_lease).last_begin;
  return std::ranges::any_of(gangs_, [&](const auto& entry) {
    const auto& [lease, gang] = entry;
    return lease != gangs_lease && is_live(lease) && gang.joined.contains(name) &&
           (gang.granted || (gang.may_wait_until > horizon_ && gang.first_begin < rank));
  });
}

}  // namespace tidelock::sim
