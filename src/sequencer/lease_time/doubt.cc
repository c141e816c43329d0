#include "sequencer/lease_time/doubt.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "protocol/client_messages.h"

namespace tidelock::nopaxos {
namespace {

constexpr Duration kSilence =
    1s;                     // A waiter, or a holder of the shortest safe TTL, calls as often.
constexpr int kCrowd = 10;  // Fewer connections may well have died together.
// Frontends keep their calls through a stall of the log. But if stalls follow each other, the
// clients' links may be blinking too, and a searching client misses most moments of service.
// It has tried again within this time, however short the last stall was.
constexpr Duration kSearchBetweenStalls = kMaxDeferral + 10ms;
// Sooner than it is taken off the list, so that an outage takes only 100 ms from a lease.
constexpr int kMissedHeartbeats = 7;

}  // namespace

void Doubt::record(FrontendId frontend, const FrontendHeartbeat& heartbeat, bool is_standby,
                   Instant now) {
  started_at_ = std::min(started_at_, now);
  const HeartbeatExtension first = extension_of(heartbeat);
  const SecondExtension second = second_extension_of(heartbeat);
  // A frontend that had served for a while shows that only this sequencer was away. One that is no
  // longer young also shows a standby that the stamping sequencer has seen the outage end.
  const bool was_up = now - started_at_ <= settings_.frontend_timeout() &&
                      second.young_for <= SecondExtension::kYouth - kLongestSearch;
  if (heartbeat.in_service && (was_up || (is_standby && second.young_for == 0ns)) &&
      std::exchange(assumes_outage_, false)) {
    search_left_ = std::min(search_left_, settings_.timing().fresh_for);
    crowd_awaited_ = {};
  }
  if (heartbeat.has_clients && heartbeat.in_service && !first.stalled) {
    if (std::exchange(client_at_, now) == Instant::min()) crowd_awaited_ = {};
  }
  if (const std::optional left = heartbeat.awaits_proxies_for; left && !heartbeat.cut_off) {
    unseen_awaited_until_ =
        std::min(unseen_awaited_until_, served_ + std::clamp(*left, 0ns, kAwaitedOnASlowClock));
  }
  Frontend& entry = frontends_[frontend];
  entry = {.heard_at = now,
           .served_at = heartbeat.in_service ? now : entry.served_at,
           .served_by = heartbeat.in_service ? served_ : entry.served_by,
           .in_service = heartbeat.in_service,
           .late = heartbeat.urgent_late,
           .loses_renewals = first.loses_calls,
           .loses_large_calls = second.loses_large_calls,
           .leaving = second.leaving};
  // A process that has restarted may have fewer threads.
  const std::optional beyond = FrontendId::of(frontend.node(), first.threads);
  if (!beyond || first.threads <= frontend.thread()) return;
  for (auto gone = frontends_.lower_bound(*beyond);
       gone != frontends_.end() && gone->first.node() == frontend.node();) {
    gone = frontends_.erase(gone);
  }
}

void Doubt::note_new_cluster() {
  is_new_cluster_ = true;
  assumes_outage_ = false;
  down_at_ = Instant::min();
  search_left_ = backlog_left_ = crowd_awaited_ = {};
}

void Doubt::update(const Signs& signs, Instant now) {
  started_at_ = std::min(started_at_, now);
  const Duration gap = now - std::min(std::exchange(updated_at_, now), now);
  const bool was_paused = gap > settings_.failure_timeout;
  const Duration elapsed = was_paused ? settings_.heartbeat_interval : gap;
  const Roll roll = call_roll(signs.slows_clock, now);
  // A minority that died long ago must not cut short a successor's wait for the others.
  const bool most_are_absent =
      2 * roll.present < std::max<std::size_t>(roll.needed, settings_.proxies);
  awaits_proxies_for_ =
      signs.slows_clock && most_are_absent ? std::optional(roll.awaited_for) : std::nullopt;
  only_large_calls_are_lost_ = roll.any_loses_large_calls && !roll.any_loses_renewals;
  // A frontend that loses calls on its own link says nothing of the others.
  const bool is_down = gap > settings_.timing().outage || signs.log_is_down ||
                       (signs.loses_batches && roll.any_loses_renewals);
  if (!is_down && client_at_ >= now - kSilence) served_ += elapsed;

  const bool proxies_fail = 2 * roll.prompt < roll.needed;
  proxies_fail_since_ = proxies_fail ? std::min(proxies_fail_since_, now) : kNever;
  const bool crowd_is_gone = !is_down && misses_crowd(signs.renewers, elapsed, now);
  is_strained_ = proxies_fail || crowd_is_gone || signs.lacks_frontends;
  is_held_up_ = is_down || (roll.any_late && backlog_left_ > 0ns);

  // Clients stay with a proxy that is only briefly out of touch, as while it finds a detour.
  const bool proxies_are_gone =
      !was_paused && 2 * roll.remembered + (is_new_cluster_ ? roll.unseen : 0) < roll.needed;
  if (crowd_is_gone || proxies_are_gone) {
    note_outage(kLongestSearch);
  } else if (is_down) {
    if (down_at_ < now - gap) {
      search_after_stall_ =
          down_at_ > now - gap - kSilence ? kSearchBetweenStalls : settings_.heartbeat_interval;
    }
    down_at_ = now;
    // Lost batches cut no client off, so they earn only as long a search as they have lasted.
    note_outage(signs.log_is_down ? search_after_stall_
                                  : std::min(search_left_ + elapsed, search_after_stall_));
  } else {
    // A search passes each dead address, and the sequencers', which clients may be unable to reach.
    // It takes one more step to arrive, and its frontend needs another to notice that it is late.
    const std::size_t all = std::max<std::size_t>(roll.needed, settings_.proxies);
    const std::size_t steps = all - std::min(all, roll.present) + (all > 0 ? 4 : 3);
    if (!is_strained_)
      search_left_ = std::clamp<Duration>(search_left_ - elapsed, 0ns, steps * kMaxDeferral);
    // One frontend that stays late must not keep the doubt up for ever.
    backlog_left_ = service() != Service::kNormal ? backlog_left_ - elapsed : 0ns;
    assumes_outage_ &= search_left_ > 0ns;
  }
}

void Doubt::note_outage(Duration search) {
  search_left_ = std::max(search_left_, search);
  backlog_left_ = SecondExtension::kYouth;
}

// It makes no difference whether the clients seem to have moved to other frontends, since no server
// can see a client that cannot reach those.
Doubt::Roll Doubt::call_roll(bool slows_clock, Instant now) {
  const auto is_heard = [&](const Frontend& it) {
    return now - it.heard_at <= kMissedHeartbeats * settings_.heartbeat_interval;
  };
  const auto awaited_for = [&](const Frontend& it) {
    if (!slows_clock) return it.served_by + kAwaited - served_;
    const bool is_unseen = it.served_at == Instant::min();
    return (is_unseen ? unseen_awaited_until_ : it.served_by + kAwaitedOnASlowClock) - served_;
  };
  absl::erase_if(frontends_, [&](auto& it) {
    return !is_heard(it.second) && served_ - it.second.served_by >= kAwaited;
  });
  Roll roll;
  std::size_t seen = 0;
  std::size_t left = 0;
  for (const auto& [frontend, it] : frontends_) {
    const bool serves = is_heard(it) && it.in_service;
    roll.any_late |= serves && it.late;
    roll.any_loses_renewals |= is_heard(it) && it.loses_renewals;
    roll.any_loses_large_calls |= is_heard(it) && it.loses_large_calls;
    if (frontend.node().role != Role::kProxy) continue;
    ++seen;
    if (awaited_for(it) <= 0ns) continue;
    if (!serves) roll.awaited_for = std::max(roll.awaited_for, awaited_for(it));
    ++roll.needed;
    roll.unseen += it.served_at == Instant::min() ? 1 : 0;
    left += it.leaving ? 1 : 0;
    roll.present += serves ? 1 : 0;
    roll.remembered += it.served_at >= now - 2 * settings_.frontend_timeout() ? 1 : 0;
    roll.prompt += serves && !it.late ? 1 : 0;
  }
  // A proxy that stops cleanly is not awaited, as long as its clients have another to go to.
  if (roll.present > 0) roll.needed -= left;
  // After a power cut the proxies may start last, and one by one.
  if (awaited_for({}) <= 0ns || seen >= settings_.proxies) return roll;
  roll.awaited_for = std::max(roll.awaited_for, awaited_for({}));
  roll.needed += settings_.proxies - seen;
  roll.unseen += settings_.proxies - seen;
  return roll;
}

// Only those who call without a break make a crowd. A burst now and then leaves no silence to mind.
bool Doubt::misses_crowd(std::uint64_t renewers, Duration elapsed, Instant now) {
  if (client_at_ < now - kSilence) {
    renewers_ = {};
    counted_at_ = now;
    crowd_awaited_ = std::max(crowd_awaited_ - elapsed, 0ns);
    return crowd_awaited_ > 0ns;
  }
  renewers_.front() |= renewers;
  if (client_at_ > counted_at_ + kSilence) {
    crowd_awaited_ = std::popcount(renewers_[0] | renewers_[1]) >= kCrowd ? kAwaited : 0s;
    renewers_ = {0, renewers_.front()};
    counted_at_ = now;
  }
  return false;
}

// If most proxies fail and no client calls any frontend, no rival is kept waiting by a clock that
// stands, for however long. But a link that only blinks has rivals behind it, so the clock runs on.
Service Doubt::service() const {
  if (proxies_fail_since_ != kNever &&
      client_at_ < std::max(proxies_fail_since_, updated_at_ - 2 * kSilence)) {
    return updated_at_ - proxies_fail_since_ < kSilence ? Service::kRecovering : Service::kDown;
  }
  if (is_held_up_) return Service::kRecovering;
  if (is_strained_) return Service::kStrained;
  return search_left_ > 0ns ? Service::kRecovering : Service::kNormal;
}

}  // namespace tidelock::nopaxos
