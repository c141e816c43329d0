#include "bench/load/sizing.h"

#include <sys/resource.h>

#include <algorithm>
#include <cmath>

#include "base/cores.h"
#include "net/poller.h"

namespace tidelock::bench {
namespace {

// What one worker takes on, each by itself. These leave it room for retries.
constexpr double kDatagramsPerWorker = 30'000;
constexpr double kOperationsPerWorker = 120'000;      // One takes it 2 us, but 8 in a backlog.
constexpr double kDatagramsOfRowsPerWorker = 50'000;  // Their sockets stay in the cache.
constexpr double kOperationsOfRowsPerWorker = 220'000;
constexpr double kRenewalsPerWorker = 400'000;  // Those of the library, which come in bunches.
constexpr double kSocketsPerWorker = 12'000;    // For a quick setup. It can hold more.
constexpr double kShareOfCores = 0.5;           // The servers need the rest.
constexpr double kShareForSpinning = 0.375;     // Workers that spin take all of theirs.
constexpr double kCallsGatherFor = 0.001;       // In seconds: those of a socket share a datagram.

// Rows are for many quiet clients. The library has rules of its own for a busy one (streams), and
// for one with many leases (several groups), and in those cases it costs little for each operation.
constexpr std::uint32_t kMembersPerWitness = 10;
constexpr double kMostRateOfARow = 100;
constexpr double kMostLeasesOfARow = 8;
constexpr double kMostLeftToWitnesses = 0.2;  // Of the calls. More would make them too busy.

constexpr Duration kBeat = 250us;  // It adds about this much to each latency.
constexpr double kLeastArrivalsInABeat = 5;

constexpr double kBaseHeap = 32 << 20;
constexpr double kHeapPerSocket = 3000;
constexpr double kHeapPerClient = 1000;
constexpr double kHeapPerLease = 1100;
constexpr double kHeapOfARow = 0.5;  // Of either of those two.
constexpr double kHeapPerWaitingOperation = 1000;
constexpr double kMaxHeapForBacklog = 256 << 20;

// Bounded by the descriptors of a process, and by the ports of an address.
double most_sockets_per_worker() {
  constexpr rlim_t kPorts = 25'000;
  constexpr double kSpare = 64;
  rlimit limit{};
  net::require(::getrlimit(RLIMIT_NOFILE, &limit), "read the limit on descriptors");
  limit.rlim_cur = limit.rlim_max;
  net::require(::setrlimit(RLIMIT_NOFILE, &limit), "raise the limit on descriptors");
  return std::max(static_cast<double>(std::min(limit.rlim_cur, kPorts)) - kSpare, kSpare);
}

double share_left_to_library(const Population& population) {
  return population.share_of(Verb::kAcquireWait) + population.share_of(Verb::kAcquireAll);
}

// Of a population's members, or of its operations that rows can carry.
double share_of_rows(const Workload& workload, const Population& population) {
  const std::uint32_t members = std::min(population.clients_per_socket, population.count);
  return static_cast<double>(count_rows(workload, population, members)) / members;
}

// An arrival is more than one request. A lease that is held for a set time has its release, and a
// wait may take a poll and a Confirm.
double requests_per_arrival(const Population& population) {
  const double waits = population.share_of(Verb::kAcquireWait);
  const double gang = (population.gang.least + population.gang.most) / 2.0;
  const double grants =
      population.share_of(Verb::kAcquire) + waits + population.share_of(Verb::kAcquireAll) * gang;
  return 1 + 2 * waits + (population.hold ? grants : 0);
}

// A socket is not divided, so some numbers of workers leave the busiest as busy as fewer would.
double without_idle_workers(const Workload& workload, Share machine, double workers) {
  const auto weight = [&](const Population& each) { return workers_for(workload, each); };
  const double sockets =
      machine.of(std::ranges::max_element(workload.populations, {}, weight)->sockets());
  return sockets < workers ? workers : std::ceil(sockets / std::ceil(sockets / workers));
}

}  // namespace

std::uint32_t count_rows(const Workload& workload, const Population& population,
                         std::uint32_t members) {
  if (members < kMembersPerWitness || share_left_to_library(population) > kMostLeftToWitnesses ||
      population.ops_per_second > kMostRateOfARow * population.count ||
      workload.expected_leases(population) > kMostLeasesOfARow * population.count) {
    return 0;
  }
  return members - (members + kMembersPerWitness - 1) / kMembersPerWitness;
}

double workers_for(const Workload& workload, const Population& population) {
  const double rate = workload.peak_rate(population) * requests_per_arrival(population);
  const double datagrams = std::min(rate, population.sockets() / kCallsGatherFor);
  const double by_rows =
      share_of_rows(workload, population) * (1 - share_left_to_library(population));
  return datagrams / (by_rows > 0 ? kDatagramsOfRowsPerWorker : kDatagramsPerWorker) +
         rate * (by_rows / kOperationsOfRowsPerWorker + (1 - by_rows) / kOperationsPerWorker) +
         workload.automatic_renewal_rate(population) / kRenewalsPerWorker;
}

std::uint32_t count_workers(const Plan& plan, Share machine) {
  const Workload& workload = plan.workload;
  double sockets = 0;
  double wanted = 0;
  for (const Population& each : workload.populations) {
    sockets += machine.of(each.sockets());
    wanted += workers_for(workload, each) / machine.among;
  }
  wanted = std::ceil(std::max(wanted, sockets / kSocketsPerWorker));
  const bool spins = beat_for(workload, machine) == 0ns;
  const double affordable =
      std::floor(static_cast<double>(usable_cores()) *
                 (spins && net::has_cores_to_spin() ? kShareForSpinning : kShareOfCores));
  const double chosen =
      plan.workers
          ? *plan.workers
          : without_idle_workers(workload, machine, std::max(std::min(wanted, affordable), 1.0));
  const double needed = std::max(sockets / most_sockets_per_worker(), 1.0);
  return static_cast<std::uint32_t>(std::ceil(std::max(std::min(chosen, sockets), needed)));
}

std::uint32_t count_own_cores(const Plan& plan) {
  if (!net::has_cores_to_spin() || beat_for(plan.workload, {}) == 0ns) return 0;
  const auto cores = static_cast<double>(usable_cores());
  double wanted = 0;
  for (const Population& each : plan.workload.populations) {
    wanted += workers_for(plan.workload, each);
  }
  if (wanted > cores * kShareOfCores) return 0;
  const double most = std::floor(cores * kShareForSpinning);
  double workers = count_workers(plan, {});
  if (!plan.workers) workers = without_idle_workers(plan.workload, {}, std::min(workers, most));
  return workers >= cores / 8 && workers <= most ? static_cast<std::uint32_t>(workers) : 0;
}

// Between such frequent arrivals a worker would spin, and so take a whole core from the servers.
// Calls on a shared socket wait for their datagram anyway, where a lone client's would not.
Duration beat_for(const Workload& workload, Share worker) {
  double shared = 0;
  double lone = 0;
  for (const Population& each : workload.populations) {
    (each.clients_per_socket > 1 ? shared : lone) +=
        each.ops_per_second + workload.automatic_renewal_rate(each);
  }
  return shared > lone && shared / worker.among * in_seconds(kBeat) > kLeastArrivalsInABeat ? kBeat
                                                                                            : 0ns;
}

// A second of the load may have to wait inside the clients, and all that a burst adds.
std::size_t expected_heap(const Workload& workload, Share worker) {
  double heap = kBaseHeap;
  double backlog = workload.peak_rate() / worker.among;
  for (const Population& each : workload.populations) {
    const double share = static_cast<double>(worker.of(each.sockets())) / each.sockets();
    const double size = 1 - share_of_rows(workload, each) * (1 - kHeapOfARow);
    heap += share *
            (each.sockets() * kHeapPerSocket +
             size * (each.count * kHeapPerClient + workload.expected_leases(each) * kHeapPerLease));
    worker = worker.after(each.sockets());
    for (const Burst& burst : each.bursts) {
      const double extra_rate = each.ops_per_second * std::max(burst.factor - 1, 0.0);
      backlog += extra_rate * in_seconds(burst.length) * share;
    }
  }
  return static_cast<std::size_t>(heap +
                                  std::min(backlog * kHeapPerWaitingOperation, kMaxHeapForBacklog));
}

}  // namespace tidelock::bench
