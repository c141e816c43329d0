#include "bench/run/run.h"

#include <algorithm>
#include <csignal>
#include <thread>

#include "bench/load/core_split.h"
#include "bench/load/fleet.h"
#include "bench/load/sizing.h"
#include "bench/run/audience.h"
#include "bench/run/flood.h"
#include "bench/run/junk.h"
#include "bench/run/meter.h"
#include "bench/run/quota.h"
#include "bench/run/saboteur.h"
#include "bench/run/snapshot_orders.h"
#include "net/clock.h"

namespace tidelock::bench {
namespace {

constexpr Duration kLongestSetup = 5min;  // It adds to the TTL of the preloaded leases.
constexpr Duration kNotice = 20ms;        // For the workers to learn of the start.
constexpr Duration kStatusTimeout = 20ms;
constexpr Duration kStatusInterval = 50ms;
constexpr Duration kReturnInterval = 10ms;  // While a replica's return is being timed.
constexpr Duration kDiskInterval = 250ms;
constexpr Duration kLastReturnTimeout = 30s;

volatile std::sig_atomic_t interrupted = 0;

// While it lives, Ctrl-C becomes an Error, so that processes and files are cleared away.
class Sleeper {
 public:
  Sleeper() {
    for (const int signal : kSignals) std::signal(signal, [](int) { interrupted = 1; });
  }
  Sleeper(const Sleeper&) = delete;
  ~Sleeper() {
    for (const int signal : kSignals) std::signal(signal, SIG_DFL);
  }

  void until(Instant time) const {
    std::this_thread::sleep_for(time - net::now());
    if (interrupted) throw Error("interrupted");
  }
  void until(std::predicate auto done) const {
    while (!done()) until(net::now() + kReturnInterval);
  }

 private:
  static constexpr std::array kSignals{SIGINT, SIGTERM};
};

void divide_into_zones(server::LocalCluster& cluster, std::span<const Zone> zones) {
  for (net::Zone number = 1; const Zone& zone : zones) {
    for (const server::Member member : zone.servers) cluster.place(member, number);
    for (net::Zone earlier = 1; earlier < number; ++earlier) {
      cluster.delay_between(number, earlier, zone.delays[earlier]);
    }
    ++number;
  }
}

// Watches the cluster and strikes its faults until the fleet has finished, and every replica that
// has been let back votes again.
Run supervise(server::LocalCluster& cluster, Fleet& fleet, const Workload& workload, Instant start,
              const Sleeper& sleeper) {
  Meter meter(cluster);
  Saboteur saboteur(cluster, workload, start);
  SnapshotOrders snapshots(cluster.config(), meter);
  const Instant end = start + workload.length;
  Instant last_read;
  Instant weigh_at;
  while (!fleet.finished() || (!saboteur.finished() && net::now() < end + kLastReturnTimeout)) {
    // Asking may take all its timeout, which must not make the next step late.
    const Instant now = net::now();
    const Instant edge = now < start ? start : now < end ? end : kNever;
    const Instant step = std::min(saboteur.next_step(), edge);
    const bool hurried = step > now && step < now + kStatusTimeout;
    const server::ClusterStatus status = cluster.status(hurried ? step - now : kStatusTimeout);
    saboteur.observe(status);
    meter.read(status, last_read >= start - kStatusTimeout && last_read < end - kStatusTimeout);
    last_read = now;
    if (hurried) sleeper.until(step);
    saboteur.act();

    if (now >= start + workload.length / 3 && now < end && !hurried) snapshots.press(status);
    if (now >= weigh_at && !hurried) {
      meter.weigh_replicas(in_seconds(now - start) / in_seconds(workload.length));
      weigh_at = now + kDiskInterval;
    }
    const Instant next = now + (saboteur.awaits_return() ? kReturnInterval : kStatusInterval);
    const Instant just_before_step = std::min(saboteur.next_step(), edge) - 2ms;
    sleeper.until(std::clamp(just_before_step, now + 1ms, next));
  }
  ServerFigures servers = meter.figures();
  servers.strikes = saboteur.strikes(net::now());
  return {.recording = fleet.recording(), .servers = servers};
}

}  // namespace

Run run_on_own_cluster(const Plan& plan, const std::filesystem::path& folder,
                       const std::filesystem::path& program) {
  if (std::filesystem::exists(folder) && !std::filesystem::is_empty(folder)) {
    throw Error("{} is not empty; the bench needs a fresh folder for its cluster", folder.string());
  }
  std::filesystem::create_directories(folder);
  const Instant began = net::now();
  const Sleeper sleeper;
  const CoreSplit cores(count_own_cores(plan));
  server::LocalCluster cluster(folder / "tidelock.toml",
                               server::LocalCluster::scratch_config(folder, plan.workload.proxies),
                               {.program = program, .with_faults = true});
  for (const Zone& zone : plan.workload.zones) {
    for (const server::Member member : zone.servers) require_member(member, cluster.config());
  }
  cluster.await(&server::ClusterStatus::healthy);
  if (!fits_usual_quota(plan.workload)) lift_quota(cluster.config());
  Fleet fleet(plan, cluster.config(), {}, net::now() + kLongestSetup + plan.workload.warmup,
              cores.for_workers());
  sleeper.until([&] { return fleet.ready(); });
  Audience audience(plan, cluster.config());
  sleeper.until([&] { return audience.ready(); });
  cluster.await(&server::ClusterStatus::healthy);

  net::Weather weather = plan.workload.network;
  weather.seed = plan.recipe.seed;
  cluster.set_weather(weather);
  divide_into_zones(cluster, plan.workload.zones);
  const Instant ready = net::now();
  const Instant start = ready + kNotice + plan.workload.warmup;
  fleet.start_at(start);
  const Junk junk(cluster.config(), plan.workload.junk_per_second, plan.recipe.seed);
  const Flood flood(cluster.config(), plan.workload.flood, plan.recipe.seed);
  Run run = supervise(cluster, fleet, plan.workload, start, sleeper);
  run.servers->flood_per_second =
      static_cast<double>(flood.datagrams_sent()) / in_seconds(net::now() - ready);
  run.recording.hearings = audience.finish();
  run.setup = ready - began;
  return run;
}

Run run_on_existing_cluster(const Plan& plan, const config::Config& config,
                            std::optional<Instant> start) {
  const Instant began = net::now();
  const Duration warmup = kNotice + plan.workload.warmup;
  const Instant latest = start.value_or(began + kLongestSetup + warmup);
  const Sleeper sleeper;
  const auto require_time = [&] {
    if (net::now() + warmup < latest) return;
    throw Error("there is no time to set up and warm up before the start; choose a later one");
  };
  require_time();
  Fleet fleet(plan, config, {}, latest);
  sleeper.until([&] { return require_time(), fleet.ready(); });
  const Instant ready = net::now();
  fleet.start_at(start ? latest : ready + warmup);
  sleeper.until([&] { return fleet.finished(); });
  return {.recording = fleet.recording(), .setup = ready - began};
}

}  // namespace tidelock::bench
