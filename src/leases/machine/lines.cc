#include "leases/machine/lines.h"

#include <algorithm>
#include <utility>

namespace tidelock::leases {
namespace {

constexpr Duration kFirstReminder = 5ms;
constexpr int kMaxStepsAlongLine = 32;          // In one go. An alarm brings the rest.
constexpr std::size_t kOccupantsPerAlarm = 32;  // Reading this many costs about one alarm.

}  // namespace

// What a name's live occupants add up to.
struct Lines::Occupancy {
  std::uint16_t count = 0;
  std::uint16_t lowest_limit = kShared;
  LeaseTime first_deadline = LeaseTime::max();

  void include(const Claim& occupant) {
    ++count;
    lowest_limit = std::min(lowest_limit, occupant.limit);
    first_deadline = std::min(first_deadline, occupant.deadline);
  }
  [[nodiscard]] bool admits(std::uint16_t limit) const {
    return count < std::min(limit, lowest_limit);
  }
};

Lines::Obstacle Lines::obstacle(ByteView name, ClientId client, std::uint16_t limit) {
  Name* found = claims_.names().find(name);
  if (found == nullptr) return {};
  const auto own_place = [&] {
    return found->line ? claims_.find_waiter(*found, client) : nullptr;
  };
  if (const Claim* place = own_place(); place && place->expired(now_)) claims_.remove(*place);
  const Occupancy occupancy = advance(*found);
  const bool own =
      own_place() != nullptr || std::ranges::count(found->occupants, client, &Claim::client) > 0;
  if (own || found->line || !occupancy.admits(limit)) return {found, own};
  claims_.forget_if_unused(*found);
  return {};
}

void Lines::settle(Name& name) {
  if (name.line) advance(name);
  claims_.forget_if_unused(name);
}

void Lines::answer_alarms(std::size_t budget) {
  for (work_ = 0; work_ < budget; ++work_) {
    const Claim* place = claims_.ringing(now_);
    if (place == nullptr) return;
    Name& name = *place->name;
    if (place->expired(now_)) {
      claims_.remove(*place);
      settle(name);
    } else if (place->stage == Stage::kCalled) {
      remind(*place);
    } else {
      settle(name);  // It is first in line, so this calls it or sets its alarm anew.
    }
  }
}

void Lines::sweep(std::size_t budget) {
  for (; budget > 0; --budget) {
    const Claim* claim = claims_.first_expired(now_);
    if (claim == nullptr) return;
    Name& name = *claim->name;
    expire(*claim);
    settle(name);
  }
}

void Lines::expire(const Claim& claim) {
  history_.record(Change::Kind::kExpired, claim);
  claims_.remove(claim);
}

Lines::Occupancy Lines::drop_expired_occupants(Name& name) {
  Occupancy occupancy;
  work_ += name.occupants.size() / kOccupantsPerAlarm;
  for (std::size_t i = name.occupants.size(); i-- > 0;) {
    const Claim& occupant = *name.occupants[i];
    if (occupant.expired(now_)) {
      expire(occupant);
    } else {
      occupancy.include(occupant);
    }
  }
  return occupancy;
}

// Calls as many waiters as there is room for, and leaves the next one watching.
Lines::Occupancy Lines::advance(Name& name) {
  Occupancy occupancy = drop_expired_occupants(name);
  for (int steps = 0; const Claim* first = name.first_waiter(); ++steps) {
    if (steps > 0) ++work_;
    if (steps == kMaxStepsAlongLine) {
      claims_.set_alarm(*first, std::min(first->deadline, now_));
      break;
    }
    if (first->expired(now_)) {
      claims_.remove(*first);
    } else if (occupancy.admits(first->limit)) {
      occupancy.include(call(*first));
    } else {
      claims_.set_alarm(*first, std::min(first->deadline, occupancy.first_deadline));
      break;
    }
  }
  return occupancy;
}

const Claim& Lines::call(const Claim& waiter) {
  Name& name = *waiter.name;
  ClaimState called = waiter;
  called.stage = Stage::kCalled;
  called.deadline = now_ + confirm_within_;
  called.alarm = std::min(called.deadline, now_ + kFirstReminder);
  wakeups_.push_back({called.caller.connection, called.token});
  claims_.remove(waiter);
  return claims_.add(name, std::move(called));
}

// A lost notice would leave the name idle until the waiter polls, so repeat it at doubling gaps.
void Lines::remind(const Claim& called) {
  wakeups_.push_back({called.caller.connection, called.token});
  const Duration since_call = confirm_within_ - (called.deadline - now_);
  claims_.set_alarm(called, std::min(called.deadline, now_ + std::max(since_call, kFirstReminder)));
}

}  // namespace tidelock::leases
