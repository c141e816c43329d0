#include "sim/matrix/run.h"

#include "sim/describe.h"
#include "sim/matrix/faults.h"
#include "sim/workload.h"

namespace tidelock::sim {
namespace {

// How long a call is awaited, to tell a standstill from slow service.
constexpr Duration kForEver = 40s;

// Small writes, large writes and large reads in turn.
CallPtr probe(ClientHost& prober, int step) {
  if (step % 3 == 2) return prober.read(leases::List{"probe/"});
  if (step % 3 == 0)
    return prober.write(leases::Acquire{fmt::format("p{}", step), {}, {.ttl = 100ms}});
  return prober.write(leases::Acquire{fmt::format("{:x<200}{}", "probe/", step),
                                      {},
                                      {.ttl = 1s, .value = Bytes(leases::kMaxValue, 'v')}});
}

struct Finding {
  std::string_view failure;  // Empty if all went well.
  std::string details;
  std::size_t faults = 0;  // That were drawn.
};

void keep_calling(Cluster& cluster, ClientHost& prober, Duration length, Finding& finding) {
  const World& world = cluster.world();
  const TrueTime end = world.now() + length;
  for (int step = 0; world.now() < end; ++step) {
    const CallPtr call = probe(prober, step);
    const TrueTime began = world.now();
    while (!call->ended() && world.now() - began < kForEver) cluster.run_for(10ms);
    if (world.now() - began > kProgressBound) {
      finding.failure = call->ended() ? "a call was slow" : "a standstill";
      finding.details += fmt::format("\n  from {} to {}", describe(began), describe(world.now()));
      return;
    }
    cluster.run_for(40ms);
  }
}

Finding endure(Cluster& cluster) {
  World& world = cluster.world();
  const Plan& plan = world.plan;
  const Workload workload(cluster);
  ClientHost& prober = cluster.add_client({.retry_for = 1h});
  ClientHost& holder = cluster.add_client();
  std::vector<CallPtr> kept(40);
  for (std::size_t i = 0; i < kept.size(); ++i) {
    kept[i] = holder.acquire(fmt::format("kept/{}", i), {.ttl = 3s, .auto_renew = true});
  }
  cluster.run_for(500ms);
  cluster.settle();

  // Not the world's, so that a seed keeps its faults when the system changes.
  Random random(plan.seed * 7919);
  const FaultMix mix{random.chance(0.4), random.chance(0.5), random.chance(0.15),
                     random.chance(0.1)};
  const std::vector<TimedFault> faults = draw_faults(cluster, random, mix);
  Finding finding{.faults = faults.size()};
  finding.details = fmt::format(
      "{} replicas under {}, {} sequencers on {} hosts under {}, {} proxies, {} controllers",
      plan.settings.group.replicas, describe(cluster.leader().address()), plan.sequencers,
      plan.settings.sequencer_hosts, describe(cluster.sequencer().address()), plan.proxies,
      plan.controllers);
  for (std::size_t i = 0; i < faults.size(); ++i) {
    if (plan.faults_left_out.contains(i)) continue;
    finding.details +=
        fmt::format("\n  at {}: {}", describe(world.now() + faults[i].at), faults[i].name);
    world.timeline.after(faults[i].at, [&world, fault = faults[i]] {
      world.trace("fault: " + fault.name);
      fault.inject();
    });
  }
  keep_calling(cluster, prober, mix.long_run ? 30s : 6s, finding);
  if (!finding.failure.empty()) return finding;

  const auto some_are = [&](client::Standing standing) {
    return std::ranges::any_of(
        kept, [&](const CallPtr& call) { return call->worst_standing == standing; });
  };
  // A holder may learn that its lease has expired only once the faults are over.
  if (some_are(client::Standing::kLapsed)) {
    cluster.run_for(3s);
    cluster.heal();
    cluster.run_for(2s);
  }
  if (some_are(client::Standing::kLost)) finding.failure = "a running holder's lease expired";
  return finding;
}

}  // namespace

Plan draw_matrix_plan(std::uint64_t seed) {
  Random random(~seed);
  Plan plan{.seed = seed, .trial = std::string(kMatrixTrial)};
  plan.settings.group = {random.one_of<std::uint8_t>({5, 5, 5, 5, 3})};
  plan.sequencers = random.one_of<std::uint8_t>({2, 2, 2, 3});
  plan.settings.sequencer_hosts = random.one_of<std::uint8_t>({1, plan.sequencers});
  plan.proxies = random.one_of<std::uint8_t>({0, 0, 2, 3});
  plan.controllers = random.one_of<std::uint8_t>({0, 1, 2});
  plan.weather = {.delay = random.spread(20us, 1ms),
                  .jitter = random.spread(1us, 300us),
                  .loss = random.one_of({0.0, 0.0, 0.01})};
  plan.sync_time = random.spread(100us, 4ms);
  plan.icmp = random.one_of({0.0, 1.0});
  plan.clients = 2;
  plan.names = 3;
  plan.think_time = random.one_of<Duration>({10ms, 150ms});
  if (random.chance(0.25)) {
    plan.settings.snapshot_after_bytes = random.one_of<std::size_t>({4 << 10, 16 << 10});
    plan.settings.log_tail_bytes = random.one_of<std::size_t>({512, 4 << 10});
    plan.layout.segment_bytes = 16 << 10;
    plan.layout.max_segments = random.one_of<std::size_t>({8, 1 << 20});
    plan.ballast = random.one_of({0U, 80U});
  }
  return with_drawn_relays(plan);
}

void live_with_lasting_faults(Cluster& cluster) {
  const Finding finding = endure(cluster);
  if (!finding.failure.empty()) violated(fmt::format("{}: {}", finding.failure, finding.details));
}

Plan shrink(Plan plan) {
  const auto try_out = [&]() -> Finding {
    try {
      Cluster cluster(plan);
      return endure(cluster);
    } catch (const std::exception&) {
      return {};  // A broken invariant is reported with all of its faults.
    }
  };
  const Finding whole = try_out();
  for (bool smaller = !whole.failure.empty(); std::exchange(smaller, false);) {
    for (std::size_t i = 0; i < whole.faults; ++i) {
      if (!plan.faults_left_out.insert(i).second) continue;
      if (try_out().failure == whole.failure) {
        smaller = true;
      } else {
        plan.faults_left_out.erase(i);
      }
    }
  }
  return plan;
}

}  // namespace tidelock::sim
