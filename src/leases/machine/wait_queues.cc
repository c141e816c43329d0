#include "leases/machine/wait_queues.h"

#include <algorithm>
#include <utility>

namespace tidelock::leases {
namespace {

constexpr Duration kFirstReminder = 5ms;
constexpr unsigned kMostDoublings = 5;
constexpr Duration kReservedOffersReminder = 100ms;
constexpr std::size_t kStepsPerPromptOne = 8;  // Of the sweep. The others may put claims off.

// The start of a long offer is not kept, so its alarm is a nanosecond early for each notice so far.
LeaseTime alarm_after(unsigned sent, LeaseTime now) {
  const unsigned counted = std::min(sent, kMostDoublings + 1);
  return std::chrono::ceil<std::chrono::microseconds>(now + kFirstReminder * (1 << (counted - 1))) -
         Duration(counted);
}
unsigned notices_before(LeaseTime alarm) {
  return (std::chrono::ceil<std::chrono::microseconds>(alarm) - alarm).count();
}

}  // namespace

WaitQueues::Obstacle WaitQueues::obstacle(ByteView name, ClientId client, std::uint16_t limit) {
  Name* found = claims_.names().find(name);
  if (found == nullptr) return {};
  const Claim* waiter = found->wait_queue ? claims_.find_waiter(*found, client) : nullptr;
  if (waiter != nullptr && waiter->expired(now_)) claims_.remove(*std::exchange(waiter, nullptr));
  const auto is_rival = [&] { return now_.in_doubt() && !found->admits(limit); };
  if (is_rival()) hear_rival(*found);
  advance(*found);
  while (is_rival() && found->first_waiter(now_) == nullptr && end_overdue(*found)) continue;
  const bool holds = found->is_held_by(client);
  const bool awaits = waiter != nullptr && waiter->active_until > now_;
  if (holds || awaits || found->first_waiter(now_) != nullptr || !found->admits(limit)) {
    return {found, holds || waiter != nullptr};
  }
  // A skipped waiter may belong to another thread, so it stays while there is anything to wait for.
  // But a client that never learned of its place must not be kept from a free name by it.
  claims_.forget_if_unused(*found);
  return {.skipped = waiter != nullptr};
}

Name& WaitQueues::enter(ByteView name, ClientId client) {
  Name& entered = claims_.names().find_or_add(name);
  const Claim* waiter = entered.wait_queue ? claims_.find_waiter(entered, client) : nullptr;
  if (waiter != nullptr) claims_.remove(*waiter);
  return entered;
}

void WaitQueues::hear_from(const Claim& waiter, LeaseTime active_until) {
  const bool has_offer = waiter.stage == Stage::kCalled && waiter.active_until > now_;
  if (has_offer && !waiter.name->wait_queue->overrules(waiter, now_)) return;
  claims_.move_in_queue(waiter, Stage::kWaiting, active_until);
  advance(*waiter.name);
}

// An offer yields only to a rival that confirms first. So a late Confirm takes the name back from
// whoever has been called since. If keep-alives did, waiters that never confirm could starve them.
void WaitQueues::claim_offer(const Claim& waiter) {
  challenge_for(waiter);
  if (const Claim* member = member_that_passed(waiter)) take_back(*member);
  while (const Claim* later = waiter_that_passed(waiter)) {
    if (!take_step(*waiter.name)) break;
    claims_.move_in_queue(*later, Stage::kWaiting, WaitQueue::active_until(*later, now_));
  }
  hear_from(waiter, WaitQueue::active_until(waiter, now_));
}

// A waiter that was active already is left to the alarms. But an alarm for its silence must move,
// or those of many wait queues would ring at each whole second.
bool WaitQueues::keep(const Claim& waiter, Millis pause) {
  challenge_for(waiter);
  const bool is_slow = version_ >= nopaxos::kVersion4 &&
                       pause > std::max(confirm_within_ / 2, kShortestWaitersPause);
  const LeaseTime usual = WaitQueue::active_until(waiter, now_);
  const LeaseTime active_until = is_slow ? WaitQueue::mark_slow(usual) : usual;
  const bool is_active = waiter.stage == Stage::kWaiting && waiter.active_until > now_;
  if (!is_active || waiter.alarm == waiter.active_until || now_.in_doubt()) {
    hear_from(waiter, active_until);
  } else {
    claims_.move_in_queue(waiter, Stage::kWaiting, active_until);
  }
  return waiter.stage == Stage::kCalled || member_that_passed(waiter) != nullptr ||
         waiter_that_passed(waiter) != nullptr;
}

const Claim* WaitQueues::waiter_that_passed(const Claim& waiter) const {
  const Name& name = *waiter.name;
  const Claim* later = name.wait_queue->last_called();
  if (later == nullptr || version_ < nopaxos::kVersion4 || later->in_gang() ||
      !WaitQueue::precedes(waiter, *later)) {
    return nullptr;
  }
  const Claim* first = name.first_waiter(now_);
  const bool has_offer = waiter.stage == Stage::kCalled && waiter.active_until > now_;
  const bool is_next = !has_offer && (first == nullptr || !WaitQueue::precedes(*first, waiter));
  return is_next && name.holders.leave_room(waiter.limit) && is_blocked(waiter) ? later : nullptr;
}

void WaitQueues::revoke(const Claim& holder) {
  claims_.revoke(holder);
  prompt(holder);
  // Earlier versions leave most changes of a name with many holders to the sweep.
  if (version_ < nopaxos::kVersion3 && !take_step(*holder.name))
    return claims_.set_unrecorded(holder, true);
  history_.record(Change::Kind::kRevoked, holder);
  GangTable& gangs = claims_.gangs();
  const Gang* gang = holder.provenance.has_gang() ? gangs.of_lease(holder.token) : nullptr;
  if (gang == nullptr || version_ < nopaxos::kVersion3) return;
  gang->is_granted() ? gangs.add_cause(*gang, GangCause::Kind::kRevoked)
                     : gangs.end(*gang, GangEnding::kLapsed);
}

void WaitQueues::prompt(const Claim& holder) {
  if (version_ == nopaxos::kVersion1 || !holder.held()) return;
  wakeups_.push_back({holder.connection, RenewNow{holder.token}});
}

// Live waiters join again at once. The oldest waiters go first, so a caller that has removed as
// many as the wait queue had has removed all of those. Earlier versions begin with the longest
// silent.
std::size_t WaitQueues::clear(Name& name) {
  std::vector<const Claim*> oldest;
  if (name.wait_queue && version_ >= nopaxos::kVersion3)
    oldest = name.wait_queue->oldest_after({}, kStepsAtOnce, now_.horizon);
  std::size_t removed = 0;
  for (; name.wait_queue && name.wait_queue->size() > 0 && take_step(name); ++removed) {
    claims_.remove(removed < oldest.size() ? *oldest[removed] : *name.wait_queue->longest_silent());
  }
  return removed;
}

void WaitQueues::settle(Name& name) {
  if (name.wait_queue) advance(name);
  claims_.forget_if_unused(name);
}

void WaitQueues::refresh(Name& name) {
  advance(name);
  claims_.forget_if_unused(name);
}

bool WaitQueues::answer_alarms(std::size_t steps) {
  for (std::size_t taken = 0, answered = 0; taken < steps; taken += steps_taken(), ++answered) {
    const Claim* waiter = claims_.ringing();
    if (waiter == nullptr) return true;
    if (answered % ClaimTable::kAlarmsPrefetched == 0) claims_.prefetch_ringing();
    begin_request();
    if (waiter->stage == Stage::kCalled && waiter->active_until > now_) {
      const unsigned sent = notices_before(waiter->alarm);
      waiter->in_gang() ? remind_gang(*waiter, sent) : remind(*waiter, sent);
    } else {
      claims_.set_alarm(*waiter, kNoAlarm);
      settle(*waiter->name);
    }
  }
  return false;
}

// From version 2 on, when very many claims are due it first marks them, which is quick, and clears
// them away afterwards. So a claim that expires meanwhile does not wait behind them.
void WaitQueues::sweep(std::size_t steps, std::size_t misses, std::size_t claims) {
  std::size_t taken = 0;
  std::size_t swept = 0;
  const auto sweep_all = [&](std::size_t most_steps, auto next) {
    for (; taken < most_steps || swept < claims; taken += steps_taken(), ++swept) {
      const Claim* claim = next();
      if (claim == nullptr) return true;
      sweep_one(*claim);
    }
    return false;
  };
  const auto next_due = [&] { return claims_.first_to_sweep(now_.horizon, misses); };
  if (version_ == nopaxos::kVersion1) {
    sweep_all(steps, next_due);
    return;
  }
  if (!sweep_all((steps + kStepsPerPromptOne - 1) / kStepsPerPromptOne, next_due)) {
    taken += claims_.put_off(now_.horizon, misses, steps - std::min(steps, taken));
  }
  sweep_all(steps, [&] { return claims_.first_unrecorded(); });
}

void WaitQueues::sweep_one(const Claim& claim) {
  begin_request();
  Name& name = *claim.name;
  take_step(name);
  if (claim.expired(now_)) {
    expire(claim);
    settle(name);
  } else {
    history_.record(Change::Kind::kRevoked, claim);
    claims_.set_unrecorded(claim, false);
  }
}

bool WaitQueues::take_step(const Name& name) {
  if (steps_left_ == 0) return false;
  steps_left_ -= std::min(steps_left_, 1 + name.holders.size() / 128 + name.text.size() / 96);
  return true;
}

std::size_t WaitQueues::steps_taken() const {
  return std::max<std::size_t>(kStepsAtOnce - steps_left_, 1);
}

void WaitQueues::expire(const Claim& claim) {
  history_.record(Change::Kind::kExpired, claim);
  claims_.remove(claim);
}

// Takes out the holders that have expired, and the called waiters whose offer has ended. Such a
// waiter goes back to its place, but is not active until it is heard from.
void WaitQueues::make_room(Name& name) {
  while (const Claim* holder = name.first_to_expire()) {
    if (!holder->expired(now_) || !take_step(name)) break;
    expire(*holder);
  }
  if (claims_.gangs().size() > 0) make_room_of_gangs(name);
  while (const Claim* late = name.wait_queue ? name.wait_queue->missed_offer(now_) : nullptr) {
    if (!take_step(name)) return claims_.set_alarm(*late, now_);
    claims_.set_alarm(*late, kNoAlarm);
    claims_.move_in_queue(*late, Stage::kWaiting, late->active_until);
  }
}

// Calls as many waiters as there is room for, and sets the alarm of the next one.
void WaitQueues::advance(Name& name) {
  make_room(name);
  while (const Claim* first = name.first_waiter(now_)) {
    const bool expired = first->expired(now_) || is_left_over(*first);
    if (!expired && is_blocked(*first)) {
      if (end_overdue(name)) continue;
      return claims_.set_alarm(*first, alarm_for(*first));
    }
    if (!take_step(name)) return claims_.set_alarm(*first, now_);
    expired ? claims_.remove(*first) : call(*first);
  }
}

LeaseTime WaitQueues::alarm_for(const Claim& first) const {
  const Name& name = *first.name;
  const LeaseTime vacancy = next_vacancy(name, first);
  if (now_.horizon < vacancy && vacancy <= now_ && steps_left_ > 0) return vacancy + kByHorizon;
  // When this waiter gives up or falls silent, there may be room for the one behind it. But not if
  // the name has room for nobody.
  const bool minds_silence = version_ == nopaxos::kVersion1 || name.admits(kShared);
  return std::max<LeaseTime>(
      now_, std::min({first.deadline, minds_silence ? first.active_until : kNoAlarm, vacancy}));
}

void WaitQueues::call(const Claim& waiter) {
  if (waiter.in_gang()) return call_member(waiter);
  // No notice reaches a waiter whose frontend has died, so an offer allows for its next keep-alive.
  const LeaseTime told_by =
      WaitQueue::is_slow(waiter)
          ? std::min<LeaseTime>(now_ + kLongestWaitersPause - kShortestWaitersPause,
                                waiter.active_until)
          : now_;
  // The trouble that causes doubt delays a Confirm too. So the offer is longer by as much, but it
  // does not outlast the silence after which the wait queue would have skipped the waiter anyway.
  const LeaseTime usual_end = told_by + confirm_within_;
  const LeaseTime longest = waiter.reserved() ? kNoAlarm : usual_end + (now_ - now_.horizon);
  const LeaseTime offer_ends = std::max(usual_end, std::min(waiter.active_until, longest));
  claims_.extend(waiter, offer_ends);  // Even if its wait runs out meanwhile.
  claims_.move_in_queue(waiter, Stage::kCalled, offer_ends);
  remind(waiter, 0);
}

// A lost notice would leave the name idle until the waiter polls, so repeat it at doubling gaps.
void WaitQueues::remind(const Claim& called, unsigned sent) {
  wakeups_.push_back({called.connection, Offer{called.token}});
  const Duration since_call = confirm_within_ - (called.active_until - now_);
  if (since_call < 0ns && version_ >= nopaxos::kVersion4) return remind_again(called, sent + 1);
  const Duration gap =
      called.reserved() ? kReservedOffersReminder : std::max(since_call, kFirstReminder);
  claims_.set_alarm(called, std::min(called.active_until, now_ + gap));
}

void WaitQueues::remind_again(const Claim& called, unsigned sent) {
  claims_.set_alarm(called, std::min(called.active_until, alarm_after(sent, now_)));
}

}  // namespace tidelock::leases
