#include "sequencer/lease_time/pace.h"

#include <algorithm>
#include <functional>
#include <set>
#include <utility>
#include <vector>

#include "sequencer/lease_time/service_clock.h"

namespace tidelock::nopaxos {
namespace {

// The clients of a proxy that has been out of service for this long are taken to have left.
constexpr Duration kLongestOutage = 30s;
// A client that waits for a lease calls more often than this.
constexpr Duration kClientSilence = 2s;

}  // namespace

// For all that we know, every proxy was in service until we started.
void Pace::start(Instant now) {
  if (started_at_ != kNever) return;
  started_at_ = now;
  awaited_until_ = now + kLongestOutage;
}

void Pace::record(FrontendId frontend, const FrontendHeartbeat& heartbeat, Instant now) {
  start(now);
  if (const std::optional left = heartbeat.awaits_proxies_for) {
    end_wait_by(now + std::clamp(*left, 0ns, kLongestOutage), !heartbeat.cut_off);
  }
  const HeartbeatExtension extension = extension_of(heartbeat);
  if (heartbeat.has_clients && heartbeat.in_service && hears_majority_ && !extension.stalled) {
    client_at_ = now;
  }
  if (heartbeat.has_clients) flapping_.note_client_since(now - settings_.failure_timeout);
  const bool may_have_holders = !is_new_cluster_ || remembers(frontend);
  Frontend& entry = frontends_[frontend];
  const SecondExtension second = second_extension_of(heartbeat);
  using enum LostCalls::Report;
  const auto loses = extension.loses_calls      ? kRenewals
                     : second.loses_large_calls ? kLargeCalls
                                                : kNothing;
  if (std::exchange(entry.loses, loses) != loses) sum_up_lost_calls();
  if (entry.silent) {
    // One that is there when we start may have run for days.
    const bool was_there = now - started_at_ <= settings_.frontend_timeout();
    const Duration unspent = std::max(entry.needed_until, now) - now;
    entry.heard_since = now - (was_there ? kLongestOutage : unspent);
    if (may_have_holders && (was_there || most_proxies_are_silent_)) {
      note_return(heartbeat.in_service || (was_there && !second.is_new), now);
    }
  }
  // A proxy that keeps crashing counts for no longer than it ran. Its clients came from elsewhere.
  if (heartbeat.in_service) {
    const Duration ran = std::max(now - entry.heard_since, settings_.frontend_timeout());
    entry.needed_until = std::max(entry.needed_until, now + std::min(ran, kLongestOutage));
  }
  entry.heard_at = now;
  entry.silent = false;
  entry.serves = heartbeat.in_service && !heartbeat.urgent_late;
  entry.late = heartbeat.in_service && heartbeat.urgent_late;
  entry.leaving = second.leaving;
  entry.served_for =
      SecondExtension::kYouth - std::clamp(second.young_for, 0ns, SecondExtension::kYouth);
}

// While the frontends were gone, nothing kept the holders' calls, so those have yet to come. But a
// frontend that returns in service, or is older than we are, shows that only this sequencer was
// away.
void Pace::note_return(bool was_up, Instant now) {
  frontends_may_be_new_ = true;
  if (was_up) {
    note_heard_elsewhere(now);
    recovery_.end();
  } else if (heard_elsewhere_at_ < now - settings_.frontend_timeout()) {
    recovery_.begin(Recovery::kLongestLap);
  }
}

void Pace::note_new_cluster() {
  is_new_cluster_ = true;
  frontends_may_be_new_ = false;
  recovery_.end();
}

void Pace::observe_replicas(bool linked, Instant now) {
  flapping_.observe(linked, now);
  if (linked && std::exchange(linked_at_, now) < now - settings_.timing().outage) {
    recovery_.begin(/*search=*/0ns);
  }
}

// The stamping sequencer's wait goes on while ours stands still, as when we are paused.
void Pace::end_wait_by(Instant end, bool is_fresh) {
  awaited_until_ = std::min(awaited_until_, end);
  if (!is_fresh) return;
  for (auto& [frontend, entry] : frontends_) {
    if (entry.silent && frontend.node().role == Role::kProxy) {
      entry.needed_until = std::min(entry.needed_until, end);
    }
  }
}

void Pace::sum_up_lost_calls() {
  lost_calls_ = LostCalls::Report::kNothing;
  for (const auto& [frontend, entry] : frontends_) lost_calls_ = std::max(lost_calls_, entry.loses);
}

void Pace::forget(FrontendId frontend) {
  frontends_.erase(frontend);
  sum_up_lost_calls();
}

void Pace::update(bool sequencers_frontends_fail, Instant now) {
  bool any_serves = false;
  bool any_late = false;
  for (auto& [frontend, entry] : frontends_) {
    entry.silent = now - entry.heard_at > settings_.frontend_timeout();
    if (entry.silent) entry.loses = LostCalls::Report::kNothing;
    any_serves |= !entry.silent && entry.serves;
    any_late |= !entry.silent && entry.late;
  }
  sum_up_lost_calls();
  start(now);
  // A pause of this process serves nobody.
  const Duration elapsed = std::min(now - std::min(updated_at_, now), settings_.failure_timeout);
  judge_goodbyes();
  judge_proxies(now);
  absl::erase_if(frontends_, [&](const auto& each) {
    return each.second.silent && now >= std::max(each.second.needed_until, awaited_until_);
  });
  renewals_unserved_ = failing_since_ != kNever || sequencers_frontends_fail;
  if (frontends_may_be_new_) recover_with_new_frontends();
  if (recovery_.goes_on() && hears_majority_ && (any_serves || any_late)) {
    if (!renewals_unserved_) recovery_.search_for(elapsed, dead_addresses());
    recovery_.serve_for(elapsed, any_late);
  }
}

// A frontend that is in service may have started only just before this sequencer first heard it. So
// the frontends themselves say for how long the holders have been able to find half of them.
void Pace::recover_with_new_frontends() {
  std::vector<Duration> served;
  for (const auto& [frontend, entry] : frontends_) {
    const bool counts = needed_proxies_ == 0 || frontend.node().role == Role::kProxy;
    if (counts && entry.in_service()) served.push_back(entry.served_for);
  }
  const std::size_t half = std::max<std::size_t>((needed_proxies_ + 1) / 2, 1);
  if (served.size() < half) return;
  std::ranges::sort(served, std::greater{});
  recovery_.resume(served[half - 1], dead_addresses());
  frontends_may_be_new_ = false;
}

// Where there are proxies, clients need not be able to reach the sequencers.
std::size_t Pace::dead_addresses() const {
  std::set<Node> live;
  for (const auto& [frontend, entry] : frontends_) {
    const bool counts = settings_.proxies == 0 || frontend.node().role == Role::kProxy;
    if (counts && entry.in_service()) live.insert(frontend.node());
  }
  const std::size_t all =
      settings_.proxies + std::ranges::count(settings_.listed_sequencers(), true);
  return all - std::min(all, live.size());
}

// A proxy that stops cleanly is not awaited, as long as its clients have another to go to.
void Pace::judge_goodbyes() {
  const bool one_stays = std::ranges::any_of(frontends_, [](const auto& each) {
    const auto& [frontend, entry] = each;
    return frontend.node().role == Role::kProxy && entry.in_service();
  });
  for (auto& [frontend, entry] : frontends_) {
    entry.left = one_stays && (entry.silent ? entry.left : entry.leaving);
  }
}

std::uint32_t Pace::slowdown(Instant now) const {
  if (deserted() || recovery_.goes_on()) return ServiceClock::kStopped;
  return is_slow(now) ? settings_.flow.lease_time_slowdown : 1;
}

bool Pace::deserted() const {
  return failing_since_ != kNever &&
         client_at_ < std::max(failing_since_, updated_at_ - kClientSilence);
}

// It makes no difference whether the clients seem to have moved to other frontends. No server can
// see a client that cannot reach those, or whose datagrams wait in the network. But one proxy of
// several cannot slow lease time, and nor can a runner that floods it.
void Pace::judge_proxies(Instant now) {
  // The half minute is for clients to move. It does not run while none has anywhere to move to,
  // nor in a pause of this process, which cannot tell whether they had.
  const Instant last = std::exchange(updated_at_, now);
  const bool stood_still = deserted() || last < now - settings_.frontend_timeout();
  const auto prolong = [&](Instant& until) {
    // A heartbeat since the last update may have renewed the wait already.
    if (stood_still && until > last) until = std::min(until + (now - last), now + kLongestOutage);
  };
  prolong(awaited_until_);
  std::size_t heard = 0;
  std::size_t needed = 0;
  std::size_t failing = 0;
  std::size_t silent = 0;
  Instant latest = now;
  const auto count = [&](bool is_silent, bool fails, Instant until) {
    silent += now < until && is_silent ? 1 : 0;
    needed += now < until ? 1 : 0;
    failing += now < until && fails ? 1 : 0;
    if (fails) latest = std::max(latest, until);
  };
  for (auto& [frontend, entry] : frontends_) {
    if (frontend.node().role != Role::kProxy) continue;
    ++heard;
    prolong(entry.needed_until);
    if (entry.left) {  // Its half minute goes on, in case the others fail.
      latest = std::max(latest, entry.needed_until);
      continue;
    }
    // Sooner than it is taken off the list, so that an outage takes only 100 ms from a lease.
    const bool overdue = now - entry.heard_at > 7 * settings_.heartbeat_interval;
    count(entry.silent, entry.silent || !entry.serves || overdue,
          std::max(entry.needed_until, awaited_until_));
  }
  // After a power cut the proxies may start last, and one by one.
  for (std::size_t unheard = heard; unheard < settings_.proxies; ++unheard) {
    count(true, true, awaited_until_);
  }
  failing_since_ = 2 * failing > needed ? std::min(failing_since_, now) : kNever;
  needed_proxies_ = needed;
  most_proxies_are_silent_ = 2 * silent > needed;
  awaits_proxies_for_.reset();
  // A minority that died long ago must not cut short a successor's wait for the others.
  if (2 * (needed - failing) < std::max<std::size_t>(needed, settings_.proxies)) {
    awaits_proxies_for_ = latest - now;
  } else if (heard == 0) {  // A successor's file may list proxies that ours lacks.
    awaits_proxies_for_ = std::max(awaited_until_, now) - now;
  }
}

}  // namespace tidelock::nopaxos
