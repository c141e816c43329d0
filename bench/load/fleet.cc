#include "bench/load/fleet.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <thread>

#include "base/error.h"
#include "bench/load/core_split.h"
#include "bench/load/sizing.h"
#include "bench/load/small_blocks.h"
#include "bench/load/worker.h"
#include "config/endpoints.h"
#include "net/clock.h"
#include "seal/key_file.h"

namespace tidelock::bench {
namespace {

constexpr Duration kArchiveInterval = 2ms;  // Short, so that this thread never has a core for long.

std::vector<nopaxos::Endpoint> resolve(const std::vector<config::Sequencer>& servers) {
  std::vector<nopaxos::Endpoint> all;
  for (const config::Sequencer& server : servers) {
    for (const net::Address& address : server.client_address.try_resolve_all()) {
      all.push_back(config::endpoint_of(address));
    }
  }
  return all;
}

void work(Surroundings& around, std::span<const Draws> draws, Share share, Instant latest_start) {
  const Workload& workload = around.plan.workload;
  around.ledger.chunks.prepare();
  warm_heap(expected_heap(workload, share));
  keep_small_blocks();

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

client::KnownFrontends resolve_frontends(const config::Config& config) {
  client::KnownFrontends known{resolve(config.proxies), resolve(config.sequencers)};
  // If none resolves, this says why.
  if (known.sequencers.empty()) {
    known.sequencers = {config::endpoint_of(config.sequencers.front().client_address.resolve())};
  }
  return known;
}

Fleet::Fleet(const Plan& plan, const config::Config& config, Share machine, Instant latest_start,
             std::span<const int> own_cores)
    : plan_(plan),
      shelves_(std::make_shared<Shelves>(nameless_file(
          plan.workload.expected_operations() * Archivist::kBytesPerOperation / machine.among))) {
  const seal::PrincipalKey key = seal::read_principal_key(config.client_key);
  const client::KnownFrontends frontends = resolve_frontends(config);
  std::vector<Draws> draws;
  draws.reserve(plan.workload.populations.size());
  for (const Population& each : plan.workload.populations) draws.emplace_back(each, plan.names);

  const std::uint32_t workers = own_cores.empty() ? count_workers(plan, machine) : own_cores.size();
  for (std::uint32_t index = 0; index < workers; ++index) {
    Process& process = workers_.emplace_back();
    const pid_t pid = ::fork();
    net::require(pid, "start a worker");
    process.pid = pid;
    if (pid > 0) continue;

    const Share share = machine.split({index, workers});
    const auto as_worker = [&] {
      if (!own_cores.empty()) run_on(own_cores.subspan(index, 1));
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
  Bytes chunks;
  for (bool last = false; !last; std::this_thread::sleep_for(kArchiveInterval)) {
    last = disbanded_;
    sample_cpu_ticks();
    for (Process& worker : workers_) {
      chunks.clear();
      worker.ledger.chunks.drain_onto(chunks);
      shelves_->append(chunks);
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
  recording.archive.add(shelves_);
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
                               .preloads_missing = header.preloads.missing,
                               .busy = header.busy,
                               .busiest = header.busy,
                               .keep_alives = header.keep_alives};
    recording.facts.worker_cpu.push_back(header.cpu);
  }
  recording.facts.counts.steal_percent = steal_percent(cpu_ticks_.at(0), cpu_ticks_.at(1));
  return recording;
}

}  // namespace tidelock::bench
