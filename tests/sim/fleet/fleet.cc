#include "sim/fleet/fleet.h"

#include <algorithm>

namespace tidelock::sim {
namespace {

using client::Standing;

constexpr std::size_t kLeasesOfARunner = 3;  // That it renews by hand.

bool is_done(const Call& call) { return call.reply->outcome == client::Outcome::kDone; }

// Only the leases that a runner renews by hand have a longer TTL.
bool is_renewed_by_hand(const std::shared_ptr<client::Holding>& holding) {
  return holding->ttl() > Fleet::kTtl;
}

}  // namespace

Fleet::Fleet(Cluster& cluster, const FleetPlan& plan)
    : world_(cluster.world()),
      retry_for_(plan.retry_for),
      tally_(world_.timeline),
      keepers_tally_(world_.timeline),
      runners_{&Fleet::act_as_runner, plan.calls_per_runner, 1},
      schedulers_{&Fleet::act_as_scheduler, 40},
      jobs_{&Fleet::act_as_job, 0.25},
      keepers_{&Fleet::act_as_scheduler, 40, plan.leases_per_keeper} {
  populate(cluster, runners_, plan.runners);
  populate(cluster, schedulers_, plan.scaled(400));
  populate(cluster, jobs_, plan.scaled(2000));
  populate(cluster, keepers_, plan.scaled(8));
}

void Fleet::populate(Cluster& cluster, Group& group, std::size_t count) {
  while (group.hosts.size() < count) {
    group.hosts.push_back(&cluster.add_client({.retry_for = retry_for_}));
    if (&group == &keepers_) group.hosts.back()->renew_by_hand();  // For their load.
    if (&group != &keepers_) group.hosts.back()->count_in(tally_.traffic());
  }
  offer_next(group);
}

void Fleet::start(Duration spread) {
  for (Group* group : {&runners_, &schedulers_, &jobs_, &keepers_}) {
    for (ClientHost* host : group->hosts) {
      world_.timeline.after(world_.random.between(0s, spread),
                            [this, group, host] { restart(*group, *host); });
    }
  }
}

void Fleet::wake_jobs(Duration spread) {
  for (ClientHost* host : jobs_.hosts) {
    world_.timeline.after(world_.random.between(0s, spread), [this, host] { act_as_job(*host); });
  }
}

// Leases begin at different times, as real jobs do. Otherwise their renewals would make a burst in
// every second for ever.
void Fleet::restart(const Group& group, ClientHost& host) {
  host.restart();
  for (std::size_t i = 0; i < group.kept_leases; ++i) {
    world_.timeline.after(world_.random.between(0s, kTtl / 3), [this, &host] { keep(host); });
  }
}

// Each client's calls are close to a Poisson process, since they are a small random part of these.
void Fleet::offer_next(Group& group) {
  const double rate = group.load * group.calls_per_second * group.hosts.size();
  const auto mean = std::chrono::ceil<Duration>(1s / rate);
  world_.timeline.after(world_.random.between(0s, 2 * mean), [this, &group] {
    if (stopped_) return;
    (this->*group.act)(*world_.random.pick(group.hosts));
    offer_next(group);
  });
}

void Fleet::act_as_runner(ClientHost& host) {
  Random& random = world_.random;
  const std::uint64_t roll = random.below(100);
  if (roll < 5) return offer(host, host.read(leases::Get{"machine/1"}));

  ClientHost::Holdings held;
  std::ranges::copy_if(host.holdings(), std::back_inserter(held), is_renewed_by_hand);
  if (roll >= 16 && !held.empty()) return offer(host, host.renew(*random.pick(held)));
  if (held.size() > kLeasesOfARunner) return release_after(0s, host, held.front());
  const auto ttl = std::chrono::floor<leases::Millis>(random.between(10s, 30s));
  offer(host,
        host.acquire(new_name("machine"), {.ttl = ttl, .value = Bytes(random.below(65), 'v')}));
}

void Fleet::act_as_scheduler(ClientHost& host) {
  if (world_.random.chance(0.5)) return offer(host, host.read(leases::Get{"lock/1"}));
  offer(host, host.acquire(new_name("lock"), {.ttl = kTtl}), [this, &host](const Call& call) {
    if (call.granted()) release_after(world_.random.between(1ms, 10ms), host, call.holdings[0]);
  });
}

void Fleet::act_as_job(ClientHost& host) {
  offer(host, keep(host), [this, &host](const Call& call) {
    if (call.granted())
      release_after(world_.random.between(6s, 12s), host, call.holdings[0], /*renewing=*/true);
  });
}

void Fleet::offer(const ClientHost& host, const CallPtr& call,
                  std::function<void(const Call&)> then) {
  const bool is_keeper = std::ranges::find(keepers_.hosts, &host) != keepers_.hosts.end();
  Tally& tally = is_keeper ? keepers_tally_ : tally_;
  tally.on_offer();
  call->on_end = [this, &tally, &host, frontend = host.frontend(), offered_at = world_.now(),
                  then = std::move(then)](const Call& ended) {
    const bool moved = host.frontend() != frontend && world_.now() - offered_at > kWaitBeforeMoving;
    tally.on_end(offered_at, is_done(ended), moved ? kWaitBeforeMoving : 0s);
    if (then) then(ended);
  };
}

CallPtr Fleet::keep(ClientHost& host) {
  kept_.push_back({&host, host.acquire(new_name("job"), {.ttl = kTtl, .auto_renew = true})});
  return kept_.back().call;
}

// A lease that is `renewing` and has lapsed is not released, so that an expiry is found out.
void Fleet::release_after(Duration time, ClientHost& host, std::weak_ptr<client::Holding> holding,
                          bool renewing) {
  world_.timeline.after(time, [this, &host, renewing, weak = std::move(holding)] {
    const std::shared_ptr held = weak.lock();
    if (!held || stopped_) return;
    if (renewing && !held->is_valid(host.clock().read(world_.now()))) {
      return release_after(1s, host, weak, renewing);
    }
    offer(host, host.release(*held));
    std::erase(host.holdings(), held);
  });
}

Bytes Fleet::new_name(std::string_view prefix) { return fmt::format("{}/{}", prefix, ++names_); }

Fleet::Validities Fleet::validities() const {
  Validities all;
  for (const auto& [host, call] : kept_) {
    all.watched += call->granted();
    all.lapsed += call->worst_standing >= Standing::kLapsed;
    all.expired += call->worst_standing == Standing::kLost;
    all.least_margin = std::min(all.least_margin, call->least_margin);
  }
  return all;
}

bool Fleet::no_lease_is_in_doubt() const {
  return std::ranges::all_of(kept_, [](const Kept& kept) {
    const Call& call = *kept.call;
    return !call.granted() || call.holdings[0].expired() || kept.host->is_valid(call) ||
           call.worst_standing == Standing::kLost;
  });
}

std::size_t Fleet::open_calls() const {
  std::size_t open = 0;
  for (const Group* group : {&runners_, &schedulers_, &jobs_, &keepers_}) {
    for (const ClientHost* host : group->hosts) open += host->open_calls();
  }
  return open;
}

}  // namespace tidelock::sim
