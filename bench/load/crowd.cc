#include "bench/load/crowd.h"

#include <algorithm>
#include <thread>

#include "bench/load/sizing.h"
#include "bench/turns/admission.h"
#include "net/clock.h"

namespace tidelock::bench {
namespace {

constexpr std::size_t kExpectedAlarms = 200'000;
constexpr Duration kFarthestAlarm = 500ms;  // Bounds how long a stale one takes up room.
constexpr Duration kFreshFor = 100us;
constexpr Duration kLongestWait = 5ms;
constexpr std::size_t kBuriedInATurn = 4;

}  // namespace

Household::Household(const Script& script, std::uint32_t index, std::uint32_t members,
                     RowStore& store)
    : index(index),
      script(script),
      endpoint(script.around, script.population),
      actors(members - count_rows(script.around.plan.workload, script.population, members)) {
  if (const std::size_t rows = members - actors.size(); rows > 0) {
    roster = std::make_unique<Roster>(endpoint, this->script, store, index, rows);
    this->script.carrier = Carrier::kWitness;
    endpoint.recorder().stop_looking_ahead();
  }
  populate();
}

void Household::populate() {
  for (std::optional<Actor>& actor : actors) actor.emplace(endpoint, script);
  if (roster) roster->join_connection();
  if (is_lone()) return;
  endpoint.connection().share_by(std::make_unique<Admission>());
  endpoint.socket().enlarge_buffers();
  endpoint.socket().accept_gro_batches();
}

Crowd::Crowd() : store_(net::now()), alarms_(net::now(), kExpectedAlarms) {}

Household& Crowd::add(const Script& script, std::uint32_t members) {
  Household& household = households_.emplace_back(script, households_.size(), members, store_);
  poller_.watch(household.endpoint.socket().fd(), household.index);
  return household;
}

void Crowd::revive(Household& household) {
  if (household.killed) {
    bury(household, household.actors.size());
    household.killed = false;
    household.buried = 0;
    household.endpoint.open();
    household.populate();
  }
  if (!std::exchange(household.watched, true)) {
    poller_.watch(household.endpoint.socket().fd(), household.index);
  }
}

void Crowd::bury(Household& household, std::size_t actors) {
  for (; actors > 0 && household.buried < household.actors.size(); --actors) {
    std::optional<Actor>& actor = household.actors[household.buried];
    actor->file_leases();
    actor.reset();
    ++household.buried;
    if (household.roster) household.roster->bury(household.buried, household.actors.size());
    if (household.buried < household.actors.size()) continue;
    household.watched = false;
    household.endpoint.close();
  }
}

// Members that share a socket send together, at the end of this turn.
void Crowd::attend(Household& household) {
  if (household.is_lone()) return advance(household);
  if (!std::exchange(household.stirred, true)) stirred_.push_back(&household);
}

void Crowd::advance(Household& household) {
  if (household.silent() || household.killed) return;
  const Instant now = net::now();
  household.next_work = household.endpoint.advance(now);
  set_alarm(household, now);
}

void Crowd::set_alarm(Household& household, Instant now) {
  if (household.next_work >= household.alarm) return;
  const Instant time = std::min(household.next_work, now + kFarthestAlarm);
  if (time < household.alarm) alarms_.set(household.alarm = time, {household.index, time});
}

void Crowd::silence(Household& household, bool kill, Instant now) {
  ++household.silences;
  if (kill && !std::exchange(household.killed, true)) dying_.push_back(&household);
  household.endpoint.recorder().interrupt();
  if (household.roster) household.roster->interrupt(kill, now);
  Lapses& lapses = household.endpoint.recorder().lapses();
  kill ? lapses.unwatch_all(now) : lapses.pause(now);
}

void Crowd::wake(Household& household, Instant when) {
  if (--household.silences > 0) return;
  household.script.awake_since = when;
  household.endpoint.recorder().lapses().resume(when);
  if (household.killed) return;
  if (household.roster) household.roster->resume(when);
  household.next_work = when;
  household.alarm = kNever;
  set_alarm(household, when);
}

void Crowd::on_alarm(const Alarm& alarm, Instant now) {
  Household& household = households_[alarm.household];
  if (alarm.time != household.alarm) return;
  household.alarm = kNever;
  if (household.silent() || household.killed) return;
  if (household.next_work > now) return set_alarm(household, now);
  prefetch_object(household);
  revive(household);
  // A late worker must not retry what has been answered meanwhile, and so make itself later still.
  if (net::now() > all_read_at_ + kFreshFor) household.endpoint.receive(inbox_);
  attend(household);
}

void Crowd::on_readable(Household& household) {
  if (household.silent() || household.killed) {
    household.watched = false;
    return poller_.forget(household.endpoint.socket().fd());
  }
  revive(household);
  // The poller will report a socket again if more is waiting.
  household.endpoint.receive(household.is_lone() ? inbox_of_one_ : inbox_);
  attend(household);
}

// A few at a time, in passes: each fetches what the pass before has given the address of.
void Crowd::ring_rows() {
  constexpr std::size_t kAtATime = 12;
  for (std::span rest(ringing_rows_); !rest.empty();) {
    const std::span some = rest.first(std::min(rest.size(), kAtATime));
    rest = rest.subspan(some.size());
    for (const auto& [when, sleeper] : some) Sleeper::prefetch(sleeper);
    for (const auto& [when, sleeper] : some) sleeper->prefetch_kin();
    const Instant now = net::now();
    for (const auto& [when, sleeper] : some) {
      if (!sleeper->wake_up(when)) continue;
      Roster& roster = *sleeper->client->roster;
      Household& household = households_[roster.household()];
      if (household.killed) continue;
      if (household.silent()) {
        roster.oversleep(*sleeper);
      } else {
        roster.on_alarm(*sleeper, now);
        attend(household);
      }
    }
  }
  ringing_rows_.clear();
}

void Crowd::advance_stirred() {
  for (Household* household : stirred_) {
    household->stirred = false;
    advance(*household);
  }
  stirred_.clear();
}

std::span<const net::Ready> Crowd::wait(Instant now, Instant until) {
  if (until <= horizon(now)) return poller_.wait_for(0ns);
  if (beat_ == 0ns) {
    const std::span<const net::Ready> ready = poller_.wait_for(until - now);
    waited_ += net::now() - now;
    return ready;
  }
  std::this_thread::sleep_for(woke_at_ + beat_ - now);
  woke_at_ = net::now();
  waited_ += woke_at_ - now;
  return poller_.wait_for(0ns);
}

void Crowd::turn(Instant limit) {
  advance_stirred();
  if (!dying_.empty()) {
    Household& household = *dying_.back();
    if (household.killed) bury(household, kBuriedInATurn);
    if (!household.killed || household.buried == household.actors.size()) dying_.pop_back();
  }
  const Instant began = net::now();
  limit = std::min(limit, dying_.empty() ? began + kLongestWait : began);
  const Instant until = std::min(store_.calendar.quiet_until(limit), alarms_.quiet_until(limit));
  const std::span<const net::Ready> ready = wait(began, until);
  const Instant polled = net::now();
  if (ready.size() < net::Poller::kMaxReady) all_read_at_ = polled;
  alarms_.fire(polled, [&](const Alarm& alarm) {
    prefetch_line(&households_[alarm.household]);
    ringing_.push_back(alarm);
  });
  if (!ready.empty()) prefetch_object(households_[ready.front().token]);
  for (std::size_t i = 0; i < ready.size(); ++i) {
    if (i + 1 < ready.size()) prefetch_object(households_[ready[i + 1].token]);
    on_readable(households_[ready[i].token]);
  }
  for (const Alarm& alarm : ringing_) on_alarm(alarm, polled);
  ringing_.clear();
  store_.calendar.take_due(polled, ringing_rows_);
  ring_rows();
}

}  // namespace tidelock::bench
