#include "sim/plan.h"

#include <boost/pfr/core.hpp>

#include "sim/fleet/scenario.h"
#include "sim/random.h"

namespace tidelock::sim {
namespace {

// No rule may depend on the exact ratio of two durations, so each is moved by up to a fifth.
nopaxos::Timing draw_timing(Random& random, Duration heartbeat, Duration timeout) {
  nopaxos::Timing timing{heartbeat, timeout};
  boost::pfr::for_each_field(timing, [&](Duration& duration) {
    if (&duration == &timing.heartbeat || &duration == &timing.timeout) return;
    duration = random.between(duration * 4 / 5, duration * 6 / 5);
  });
  return timing;
}

// Windows, logs and snapshots are mostly tiny, so that the paths beyond their limits are common.
nopaxos::FlowSettings draw_flow_settings(Random& random) {
  const nopaxos::FlowSettings drawn{
      .window = {random.one_of({8U, 4096U}), random.one_of({16U, 4096U})},
      .max_backlog = random.one_of({256U, 1U << 18}),
      .backlog_shares = random.one_of({1U, 8U}),
      .urgent_shares = random.one_of({2U, 16U}),
      .ordinary_shares = random.one_of({2U, 64U}),
      .turn = random.one_of({1U, 8U, 64U}),
      .slow_turn = random.one_of<Duration>({50ms, 150ms}),
      .max_flows = random.one_of<std::size_t>({8, 1 << 19}),
      .advice_samples = random.one_of({8U, 128U}),
      .shortest_advice = random.one_of<Duration>({50us, 200us, 2ms}),
      .deferral_factor = random.one_of({1U, 4U, 16U}),
      .least_deferred = random.one_of<Duration>({0ms, 10ms}),
      .longest_crossing = random.one_of<Duration>({0ms, 20ms}),
      .remembered_answers = random.one_of<std::size_t>({4, 1 << 13}),
      .route_length = random.one_of<std::size_t>({1, 3}),
      .abandon_after = random.one_of<Duration>({500ms, 800ms, 2s}),
      .list_interval = random.one_of<Duration>({100ms, 250ms, 1s}),
      .list_interval_per_page = random.one_of<Duration>({0ms, 20ms}),
      .demand_period = random.one_of<Duration>({20ms, 100ms}),
      .rate_burst = random.one_of<Duration>({100ms, 1s}),
      .strangers_rate = random.one_of({100U, 1000U}),
      .ordinary_first_every = random.one_of({2U, 8U})};
  random.bits();  // For a setting that is gone. Stories name seeds, whose other draws must stay.
  return drawn;
}

nopaxos::Settings draw_settings(Random& random, std::uint8_t sequencers) {
  const Duration heartbeat = random.one_of<Duration>({10ms, 20ms, 30ms});
  const Duration timeout = heartbeat * random.one_of({5, 6, 8});
  const auto unanswered = random.one_of<std::size_t>({2, 8, 64, 4096});
  nopaxos::Settings settings{
      .group = {random.one_of<std::uint8_t>({3, 3, 3, 3, 5, 5, 5, 5, 7})},
      .sequencer_hosts = random.one_of<std::uint8_t>({1, sequencers}),
      .heartbeat_interval = heartbeat,
      .failure_timeout = timeout,
      .min_retry = random.one_of<Duration>({300us, 1ms, 3ms}),
      .asks_before_noop = random.one_of({1U, 1U, 2U, 3U, 6U}),
      .tick_interval = random.one_of<Duration>({20ms, 40ms, 80ms}),
      .linger = random.one_of<Duration>({10us, 80us, 1ms}),
      .min_unanswered_slots = unanswered,
      .repair_window_slots = unanswered * random.one_of({1, 2, 8}),
      .flow = draw_flow_settings(random),
      .fetch_window = random.one_of<std::size_t>({2, 8, 256}),
      .max_buffered_bytes = random.one_of<std::size_t>({8 << 10, 64 << 10, 160 << 20}),
      .snapshot_after_bytes = random.one_of<std::size_t>({1 << 10, 4 << 10, 16 << 10, 256 << 20}),
      .log_tail_bytes = random.one_of<std::size_t>({0, 512, 4 << 10}),
      .catch_up_bytes_per_second = random.one_of<std::uint64_t>({200 << 10, 80 << 20}),
      .clock_check_interval = random.one_of<Duration>({2s, 4s}),
      .varied_timing = draw_timing(random, heartbeat, timeout),
  };
  settings.max_unanswered_slots = settings.repair_window_slots;
  if (settings.log_tail_bytes > 0) settings.least_backlog_bytes = 4 * settings.log_tail_bytes;
  return settings;
}

storage::Layout draw_layout(Random& random) {
  return {.segment_bytes = random.one_of<std::size_t>({4 << 10, 16 << 10, 64 << 10}),
          .spare_segments = random.one_of<std::size_t>({1, 2}),
          .usual_segments = Plan().layout.usual_segments,
          .max_segments = random.one_of<std::size_t>({4, 8, Plan().layout.max_segments}),
          .piece_bytes = random.one_of<std::size_t>({4 << 10, 8 << 10}),
          .max_queued_pieces = random.one_of<std::size_t>({1, 8}),
          .usual_snapshot_bytes = random.one_of<std::uint64_t>({256, 128 << 20, 128 << 20}),
          .resident_log_bytes = random.one_of<std::uint64_t>({0, 1 << 10, 384 << 20})};
}

leases::Limits draw_limits(Random& random) {
  return {.max_ttl = 24h,
          .confirm_within = random.one_of<leases::Millis>({100ms, 500ms}),
          .client_idle = random.one_of<leases::Millis>({300ms, 5min, 5min}),
          .max_results = random.one_of({4U, 1'000'000U, 1'000'000U}),
          .result_reserve_bytes = 16,
          .max_changes = random.one_of({8U, 300U})};
}

nopaxos::ClusterVersion draw_disks_version(Random& random) {
  const nopaxos::ClusterVersion drawn = nopaxos::kVersion1 + random.below(8);
  return std::min(drawn, nopaxos::kLatestVersion);
}

Weather draw_storm(Random& random, Weather weather) {
  weather.loss = random.one_of({0.0, 0.01, 0.05, 0.15, 0.3});
  weather.duplication = random.one_of({0.0, 0.0, 0.02, 0.2});
  weather.reordering = random.one_of({0.0, 0.0, 0.02, 0.3});
  weather.replay = random.one_of({0.0, 0.01, 0.1});
  return weather;
}

}  // namespace

// Stories name seeds whose runs must stay as they are, and none of those has one of these lots.
Plan with_drawn_relays(Plan plan) {
  std::uint64_t& above = plan.settings.relay_above_bytes_per_second;
  const std::uint64_t lot = plan.seed % 11;
  if (lot >= 8) above = 0;
  if (lot == 2 || lot == 4) above = lot * (4 << 10);
  return plan;
}

Plan Plan::draw(std::uint64_t seed) {
  Random random(~seed);
  if (seed % kFleetSeeds == 0) return draw_fleet_plan(seed);
  const Weather weather{.delay = random.spread(20us, 1ms), .jitter = random.spread(1us, 300us)};
  const auto sequencers = random.one_of<std::uint8_t>({2, 2, 3});
  return with_drawn_relays({
      .seed = seed,
      .settings = draw_settings(random, sequencers),
      .layout = draw_layout(random),
      .limits = draw_limits(random),
      .sequencers = sequencers,
      .proxies = random.one_of<std::uint8_t>({0, 0, 1, 3}),
      .controllers = random.one_of<std::uint8_t>({0, 1, 2}),
      .weather = weather,
      .storm = draw_storm(random, weather),
      .sync_time = random.spread(50us, 4ms),
      .wake_time = random.spread(1us, 200us),
      .drift = random.one_of({0.0, 0.0001, 0.001}),
      .icmp = random.one_of({0.0, 0.3, 1.0}),
      .clients = 2 + random.below(4),
      .names = 1 + random.below(4),
      .think_time = random.one_of<Duration>({10ms, 40ms, 150ms}),
      .ballast = random.chance(0.1) ? 80U : 0U,
      .disks_version = draw_disks_version(random),
      .execution = {.depth = random.one_of<std::size_t>({2, 16, ExecutionPlan().depth}),
                    .thread_share = random.one_of({0.0, 0.3, 1.0}),
                    .thread_delay = random.spread(10us, 3ms),
                    .spread_from = random.one_of<std::size_t>({0, 2, ExecutionPlan().spread_from})},
  });
}

}  // namespace tidelock::sim
