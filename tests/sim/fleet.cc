#include "sim/fleet.h"

#include <algorithm>

namespace tidelock::sim {
namespace {

constexpr Duration kSampleInterval = 10ms;

bool is_done(const Call& call) {
  return call.ended() && call.reply->outcome == client::Outcome::kDone;
}

}  // namespace

Fleet::Fleet(Cluster& cluster, const FleetPlan& plan)
    : world_(cluster.world()), plan_(plan), first_sample_at_(world_.now()) {
  while (runners_.size() < plan.runners)
    runners_.push_back({&cluster.add_client({.retry_for = 1h})});
  offer_next();
  take_sample();
}

// Jobs begin at different times, as real ones do. Otherwise their renewals would make a burst in
// every second for ever.
void Fleet::start(Duration spread) {
  for (Runner& runner : runners_) {
    const Duration delay = world_.random.between(0s, spread);
    world_.timeline.after(delay, [this, &runner] {
      runner.host->restart();
      runner.job = nullptr;
      runner.spare = runner.host->acquire(new_name(), {.ttl = 1h});
    });
    world_.timeline.after(
        std::max(delay, world_.random.between(0s, plan_.ttl / 3)), [this, &runner] {
          runner.job = runner.host->acquire(new_name(), {.ttl = plan_.ttl, .auto_renew = true});
        });
  }
}

// Each runner's calls are close to a Poisson process, since they are a small random part of these.
void Fleet::offer_next() {
  if (load_ == 0) return;
  if (Runner& runner = world_.random.pick(runners_); runner.spare) {
    offers_.push_back({world_.now(), runner.host->clock().read(world_.now()), any_call(runner)});
  }
  const auto mean = std::chrono::ceil<Duration>(1s / (load_ * plan_.calls_per_second()));
  world_.timeline.after(world_.random.between(0s, 2 * mean), [this] { offer_next(); });
}

CallPtr Fleet::any_call(Runner& runner) {
  const std::uint64_t roll = world_.random.below(10);
  if (roll < 7 && runner.spare->granted()) return runner.host->renew(runner.spare->holding());
  if (roll < 9) return runner.host->read(leases::Get{"job/1"});
  return runner.host->write(leases::Acquire{new_name(), {}, {.ttl = 100ms}});
}

Bytes Fleet::new_name() { return fmt::format("job/{}", ++names_); }

void Fleet::take_sample() {
  Traffic& total = samples_.emplace_back();
  for (const Runner& runner : runners_) {
    total.calls += runner.host->calls_begun();
    total.datagrams += runner.host->datagrams_sent();
  }
  world_.timeline.after(kSampleInterval, [this] { take_sample(); });
}

bool Fleet::all_hold_leases() const {
  return std::ranges::all_of(runners_, [](const Runner& runner) {
    return runner.job && runner.host->believes(*runner.job);
  });
}

client::Standing Fleet::worst_standing() const {
  client::Standing worst = client::Standing::kHeld;
  for (const Runner& runner : runners_) worst = std::max(worst, runner.job->worst_standing);
  return worst;
}

bool Fleet::all_calls_ended() const {
  return std::ranges::all_of(runners_,
                             [](const Runner& runner) { return runner.host->open_calls() == 0; });
}

std::size_t Fleet::failed_calls() const {
  return std::ranges::count_if(
      offers_, [](const Offer& offer) { return offer.call->ended() && !is_done(*offer.call); });
}

Duration Fleet::latency(double share, TrueTime from, TrueTime to) const {
  std::vector<Duration> latencies;
  for (auto offer = std::ranges::lower_bound(offers_, from, {}, &Offer::at);
       offer != offers_.end() && offer->at < to; ++offer) {
    latencies.push_back(is_done(*offer->call) ? offer->call->reply->ended - offer->began : 1h);
  }
  check(!latencies.empty(), "the fleet made calls in that span");
  const auto wanted = latencies.begin() + static_cast<int>(share * (latencies.size() - 1));
  std::ranges::nth_element(latencies, wanted);
  return *wanted;
}

Fleet::Traffic Fleet::traffic(TrueTime from, TrueTime to) const {
  const auto total_at = [&](TrueTime time) {
    return samples_[std::min<std::size_t>((time - first_sample_at_) / kSampleInterval,
                                          samples_.size() - 1)];
  };
  return {total_at(to).calls - total_at(from).calls,
          total_at(to).datagrams - total_at(from).datagrams};
}

}  // namespace tidelock::sim
