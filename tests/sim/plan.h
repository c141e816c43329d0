// The world that a seed describes. The defaults are a calm one, in which stories make their own
// trouble.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <set>
#include <string>

#include "leases/machine/lease_machine.h"
#include "nopaxos/execution_stage.h"
#include "nopaxos/settings.h"
#include "protocol/cluster_config.h"
#include "storage/layout.h"

namespace tidelock::sim {

struct Weather {
  Duration delay = 100us;
  Duration jitter = 0s;
  Duration between_sites = 0s;  // On top of the delay.
  // The odds for each packet.
  double loss = 0;
  double duplication = 0;
  double reordering = 0;
  double replay = 0;  // A copy arrives up to seconds later.
};

// The CPU time that work takes. By default it takes none.
struct Costs {
  Duration execute{};               // For a replica to execute one request.
  Duration receive{};               // For a frontend to read one datagram from a client,
  Duration send{};                  // and to send one to a client.
  unsigned beside_a_sequencer = 1;  // A sequencer's frontend takes this many times as long.
};

// How a replica's execution stage is scheduled. By default the loop runs it straight after each
// turn.
struct ExecutionPlan {
  std::size_t depth = nopaxos::ExecutionStage::kUsualDepth;
  double thread_share = 0;  // The odds that the loop leaves the waiting jobs to the thread,
  Duration thread_delay{};  // which then takes up to this long over every few jobs.
  std::size_t spread_from = leases::LaneSettings().spread_from;
};

struct Scenario;

struct FleetPlan {
  static constexpr std::size_t kRealRunners = 28'000;
  static constexpr std::size_t kRealLeasesPerKeeper = 1000;
  static constexpr double kRealCallsPerRunner = 7;

  const Scenario* scenario = nullptr;
  std::size_t runners = 200;
  double calls_per_runner = kRealCallsPerRunner;  // A second, besides the automatic renewal.
  std::size_t leases_per_keeper = kRealLeasesPerKeeper;
  bool hosts_to_scale = false;  // A host's shares of the windows shrink too, and so do keepers.
  leases::Millis retry_for = 5s;
  // Of the machines' budgets of datagrams, once one frontend is lost.
  double frontend_utilization = 0.3;
  double server_utilization = 0.7;
  // If it is set, the sequencers together can pass only this share of the clients' datagrams.
  std::optional<double> room_at_sequencers;

  // The machines' speed, as a share of the real ones'. They can always take 3.3 times the load.
  [[nodiscard]] double scale() const {
    return std::max(calls_per_runner / kRealCallsPerRunner, 1.0) * runners / kRealRunners;
  }
  [[nodiscard]] std::size_t scaled(std::size_t real) const {
    return std::max<std::size_t>(real * runners / kRealRunners, 1);
  }
};

struct Plan {
  static constexpr std::uint64_t kFleetSeeds = 32;  // The multiples of this draw a fleet.

  std::uint64_t seed = 0;
  bool trace = false;
  std::string trial;  // If it is set, the seed runs this trial in place of the one that it draws.
  std::set<std::size_t> faults_left_out;  // See matrix/run.h.
  bool clean_stops = false;               // The nemesis also parks disks.
  bool moves = false;                     // It also starts disks at other addresses.

  nopaxos::Settings settings;
  storage::Layout layout{.segment_bytes = 64 << 10,
                         .spare_segments = 1,
                         .usual_segments = 0,
                         .max_segments = 1 << 20,
                         .piece_bytes = 8 << 10};
  leases::Limits limits{.max_ttl = 24h};
  std::uint8_t sequencers = 2;
  std::uint8_t proxies = 0;
  std::uint8_t controllers = 0;

  Costs costs;
  Weather weather;
  Weather storm;               // While faults are being injected.
  Duration sync_time = 300us;  // At most, on a healthy disk.
  Duration wake_time = 10us;   // At most, from a packet's arrival to its process's turn.
  double drift = 0;            // The most that a clock's rate differs from true time's.
  double icmp = 0;             // The odds that a packet to a dead process is reported.

  std::size_t clients = 0;  // Those that make calls at random,
  std::size_t names = 1;    // on this many names,
  Duration think_time{};    // at most this far apart.
  std::size_t ballast = 0;  // Leases that only sit there, so that a snapshot has many pieces.

  // Below the oldest served version, the cluster does not start by itself. See old_cluster.h.
  nopaxos::ClusterVersion disks_version = nopaxos::kLatestVersion;

  ExecutionPlan execution{};

  std::optional<FleetPlan> fleet;  // In place of those clients and the nemesis. See fleet/run.h.

  // Each seed turns on its own few troubles, so that one does not always drown out another.
  [[nodiscard]] static Plan draw(std::uint64_t seed);
};

// For a story in which reads stand for any logged request.
inline Plan logging_reads(Plan plan = {}) {
  plan.settings.logs_reads = true;
  return plan;
}

// Followers relay its stamps never, always, or whenever its clients are busy.
[[nodiscard]] Plan with_drawn_relays(Plan plan);

}  // namespace tidelock::sim
