// The numbers of a run, as bench/workloads/README.md defines them.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "bench/history/recording.h"

namespace tidelock::bench {

// By nearest rank. All zero if there is no sample.
struct Quantiles {
  std::uint64_t count = 0;
  Duration p50{}, p99{}, p999{}, max{};
};
[[nodiscard]] Quantiles quantiles_of(std::vector<Duration> samples);

// A tenth of a second of the measured time.
struct Window {
  static constexpr Duration kLength = kWindowLength;

  Quantiles latency;                  // Of the operations that were due in it.
  std::uint64_t completions = 0;      // That happened in it.
  std::uint64_t slow_operations = 0;  // Those that were due in it, and took 20 ms or more.
  Duration late_p99{};                // How late the generator began those that were due in it.
};

// A fault as it really happened. Times count from the start of the measured time.
struct Strike {
  std::string label;
  std::string victims;
  Duration at{};
  std::optional<Duration> undone;
  std::optional<Duration> catch_up;  // For replicas that returned.
  bool caught_up = true;             // If not, `catch_up` runs until the run ended.
};

// The most bytes that one replica took up in each tenth of the measured time.
using Tenths = std::array<std::uint64_t, 10>;
// How far the peak of the last three tenths is above that of the three before them.
// The first four are left for leases, logs and snapshots to build up.
[[nodiscard]] std::int64_t growth_of(const Tenths& tenths);

// What only the owner of the cluster can see, over the measured time.
struct ServerFigures {
  std::vector<Strike> strikes;
  std::uint64_t gaps = 0;
  std::uint64_t noops = 0;
  std::uint64_t views = 0;
  std::vector<std::string> view_reasons;  // One for each of those views.
  std::uint64_t dropped = 0;              // Datagrams that were forged, malformed or replayed.
  double flood_per_second = 0;  // Datagrams that the flooding runner sent, over the whole run.
  Duration cpu{};               // Of the sequencers and replicas.
  Duration spun{};              // The part of that in which they waited awake.
  Duration controller_cpu{};
  std::uint64_t snapshots = 0;     // The fewest that a replica finished, of those that still run.
  std::uint64_t disk_written = 0;  // In bytes, by the replica that wrote most.
  std::uint64_t peak_rss = 0;      // These two are in bytes, and of the whole run.
  std::uint64_t peak_disk = 0;
  std::vector<Tenths> rss;  // For each replica.
  std::vector<Tenths> disk;
};

// Of the operations that one kind of Carrier was offered.
struct CarrierFigures {
  Quantiles latency;
  std::uint64_t completed = 0;
};

struct LoadFigures {
  std::uint64_t completed = 0;
  std::array<std::uint64_t, kEndingNames.size()> endings{};
  std::uint64_t requests_executed = 0;
  Quantiles latency;  // Of all offered operations.
  Quantiles lateness;
  CarrierFigures rows;
  CarrierFigures witnesses;
  Duration longest_stall{};
  std::vector<Window> timeline;
  std::map<Duration, std::uint64_t>
      in_flight;  // Begun and not yet completed, as each fault struck.
};
[[nodiscard]] LoadFigures measure_load(const Recording& recording, Duration length,
                                       std::span<const Strike> strikes = {});

// In the worst window: the datagrams that clients sent, over the operations that fell due.
[[nodiscard]] double worst_datagrams_per_op(std::span<const Window> timeline,
                                            std::span<const std::uint64_t> datagrams);

// Windows in a row, each with a p99 over kSlow. Times count from the start of the measured time.
struct SlowInterval {
  static constexpr Duration kSlow = 50ms;

  Duration from{};
  Duration to{};
  Duration worst_p99{};
};
[[nodiscard]] std::vector<SlowInterval> slow_intervals(std::span<const Window> timeline);

// The length of all the windows with a p99 of 20 ms or more, which recovery_from() calls slow.
[[nodiscard]] Duration slow_time(std::span<const Window> timeline);

// From `end` until a whole second begins whose p99 is under 20 ms, or else the timeline ends.
[[nodiscard]] Duration drained_after(Duration end, std::span<const Window> timeline);

// Until the end of the last slow window that follows `strike`, and comes before the next one.
[[nodiscard]] Duration recovery_from(const Strike& strike, std::span<const Strike> all,
                                     std::span<const Window> timeline);

}  // namespace tidelock::bench
