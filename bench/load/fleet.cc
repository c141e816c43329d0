#include "bench/load/fleet.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <csignal>
#include <fstream>

#include "base/error.h"
#include "bench/load/worker.h"
#include "config/endpoints.h"
#include "net/clock.h"
#include "net/cores.h"
#include "seal/key_file.h"

namespace tidelock::bench {
namespace {

// Leaves a worker room for retries; see journal/load-generator.md.
constexpr double kRatePerWorker = 25'000;
constexpr double kSocketsPerWorker = 4000;  // For a quick setup. It can hold more.
constexpr double kShareOfCores = 0.5;       // The servers need the rest.
constexpr std::size_t kBaseHeap = 24 << 20;
constexpr std::size_t kHeapPerClient = 6 << 10;
constexpr double kHeapPerWaitingOperation = 1000;
constexpr double kMaxHeapForBacklog = 256 << 20;
constexpr Duration kArchiveInterval = 10ms;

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

std::uint32_t count_workers(const Plan& plan, Share machine) {
  const Workload& workload = plan.workload;
  double sockets = 0;
  for (const Population& each : workload.populations) sockets += machine.of(each.sockets());
  const double wanted =
      std::max(workload.peak_rate() / machine.among / kRatePerWorker, sockets / kSocketsPerWorker);
  const double affordable = std::floor(static_cast<double>(net::usable_cores()) * kShareOfCores);
  const double chosen = plan.workers ? *plan.workers : std::min(wanted, affordable);
  const double needed = std::max(sockets / most_sockets_per_worker(), 1.0);
  return static_cast<std::uint32_t>(std::ceil(std::max(std::min(chosen, sockets), needed)));
}

std::vector<nopaxos::Endpoint> resolve(const std::vector<config::Sequencer>& servers) {
  std::vector<nopaxos::Endpoint> all;
  for (const config::Sequencer& server : servers) {
    for (const net::Address& address : server.client_address.try_resolve_all()) {
      all.push_back(config::endpoint_of(address));
    }
  }
  return all;
}

client::KnownFrontends resolve_frontends(const config::Config& config) {
  client::KnownFrontends known{resolve(config.proxies), resolve(config.sequencers)};
  // If none resolves, this says why.
  if (known.sequencers.empty()) {
    known.sequencers = {config::endpoint_of(config.sequencers.front().client_address.resolve())};
  }
  return known;
}

// A second of the load may have to wait inside the clients, and all that a burst adds.
std::size_t expected_heap(const Workload& workload, Share share) {
  std::size_t heap = kBaseHeap;
  double backlog = workload.peak_rate() / share.among;
  for (const Population& each : workload.populations) {
    heap += each.count * kHeapPerClient / share.among;
    for (const Burst& burst : each.bursts) {
      const double extra_rate = each.ops_per_second * std::max(burst.factor - 1, 0.0);
      backlog += extra_rate * in_seconds(burst.length) / share.among;
    }
  }
  return heap +
         static_cast<std::size_t>(std::min(backlog * kHeapPerWaitingOperation, kMaxHeapForBacklog));
}

void work(Surroundings& around, std::span<const Draws> draws, Share share, Instant latest_start) {
  const Workload& workload = around.plan.workload;
  around.ledger.operations.prepare();
  around.ledger.offers.prepare();
  warm_heap(expected_heap(workload, share));

  // It is never destroyed: exiting is a quicker way to close its sockets.
  Worker& worker = *new Worker(around, draws, share);
  worker.set_up(latest_start - net::now() + workload.length + 2min);
  worker.run();
}

[[noreturn]] void become_worker(const std::function<void()>& work, Ledger::Header& header) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::setsid();  // The kernel may share the cores out by session, and each server has its own.
  ::prctl(PR_SET_NAME, "tidelock-load");
  try {
    work();
  } catch (const std::exception& error) {
    std::string_view(error.what()).copy(header.failure.data(), header.failure.size() - 1);
  }
  ::_exit(0);
}

}  // namespace

Fleet::Fleet(const Plan& plan, const config::Config& config, Share machine, Instant latest_start)
    : plan_(plan),
      archivist_(plan.workload.expected_arrivals() + plan.workload.preload, machine.among) {
  const seal::PrincipalKey key = seal::read_principal_key(config.client_key);
  const client::KnownFrontends frontends = resolve_frontends(config);
  std::vector<Draws> draws;
  draws.reserve(plan.workload.populations.size());
  for (const Population& each : plan.workload.populations) draws.emplace_back(each, plan.names);

  const std::uint32_t workers = count_workers(plan, machine);
  for (std::uint32_t index = 0; index < workers; ++index) {
    Process& process = workers_.emplace_back();
    const pid_t pid = ::fork();
    net::require(pid, "start a worker");
    process.pid = pid;
    if (pid > 0) continue;

    const Share share = machine.split({index, workers});
    const auto as_worker = [&] {
      Surroundings around{.plan = plan,
                          .config = config,
                          .frontends = frontends,
                          .key = key,
                          .ledger = process.ledger,
                          .share = share,
                          .choices = random_for(plan.recipe.seed, {0, share.index}),
                          .entropy = random_for(plan.recipe.seed, {1, share.index})};
      work(around, draws, share, latest_start);
    };
    become_worker(as_worker, *process.ledger.header);
  }
  archiving_ = std::async(std::launch::async, &Fleet::archive_records, this);
}

// This has a thread of its own, so that neither the workers nor the faults wait for the file.
void Fleet::archive_records() {
  for (bool last = false; !last; std::this_thread::sleep_for(kArchiveInterval)) {
    last = disbanded_;
    sample_cpu_ticks();
    for (Process& worker : workers_) {
      Ledger& ledger = worker.ledger;
      ledger.operations.drain([&](const Operation& each) { archivist_.add(each); });
      ledger.offers.drain([&](const Offer& each) { archivist_.add(each, ledger.header->start); });
    }
  }
}

void Fleet::sample_cpu_ticks() {
  const Instant start = workers_.front().ledger.header->start;
  if (start == kNever) return;
  const std::array edges{start, start + plan_.workload.length};
  while (cpu_ticks_.size() < edges.size() && net::now() >= edges[cpu_ticks_.size()]) {
    cpu_ticks_.push_back(read_cpu_ticks(std::ifstream("/proc/stat")));
  }
}

Fleet::Process::~Process() {
  if (pid <= 0) return;
  ::kill(pid, SIGKILL);
  ::waitpid(pid, nullptr, 0);
}

void Fleet::start_at(Instant start) {
  for (const Process& worker : workers_) worker.ledger.header->start = start;
}

bool Fleet::all_reached(Ledger::Stage stage) {
  if (archiving_.wait_for(0s) == std::future_status::ready) archiving_.get();  // It has failed.
  bool all = true;
  for (Process& worker : workers_) {
    int status = 0;
    if (worker.pid > 0 && ::waitpid(worker.pid, &status, WNOHANG) == worker.pid) worker.pid = 0;
    const Ledger::Header& header = *worker.ledger.header;
    if (worker.pid == 0 && header.stage != Ledger::Stage::kFinished) {
      if (header.failure.front() != '\0') throw Error("{}", header.failure.data());
      throw Error("a worker of the load generator died, with wait status {}", status);
    }
    all &= header.stage >= stage;
  }
  return all;
}

Recording Fleet::recording() {
  disbanded_ = true;
  archiving_.get();
  Recording recording;
  recording.archive.add(archivist_.finish());
  const std::size_t windows = (plan_.workload.length - 1ns) / kWindowLength + 1;
  for (const Process& worker : workers_) {
    const Ledger::Header& header = *worker.ledger.header;
    recording.facts.start = header.start;
    recording.facts.ended = std::max(recording.facts.ended, header.ended);
    const auto by_window = std::span(header.datagrams_by_window).first(windows);
    recording.facts.counts += {.datagrams = header.datagrams,
                               .datagrams_by_window = {by_window.begin(), by_window.end()},
                               .server_datagrams = header.server_datagrams,
                               .beliefs = header.beliefs,
                               .names_unread = header.names_unread,
                               .preloads_seen_held = header.preloads.held,
                               .preloads_missing = header.preloads.missing};
    recording.facts.worker_cpu.push_back(header.cpu);
  }
  recording.facts.counts.steal_percent = steal_percent(cpu_ticks_.at(0), cpu_ticks_.at(1));
  return recording;
}

}  // namespace tidelock::bench
