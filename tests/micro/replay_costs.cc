// Times execution alone, on a log that a real cluster wrote. It restores a stopped replica's
// snapshot, and runs its WAL as the leader would. See journal/cheaper-requests.md.
//
//   tidelock bench WORKLOAD --folder FOLDER
//   replay_costs FOLDER/tidelock.toml [SECONDS [THREADS]]
//
// It times the last seconds of the log, by default 5, with so many threads for the side lanes.
#include <fmt/core.h>

#include <chrono>
#include <map>
#include <thread>

#include "base/error.h"
#include "leases/machine/lease_machine.h"
#include "net/clock.h"
#include "net/entropy.h"
#include "nopaxos/execution_stage.h"
#include "protocol/parsed_batch.h"
#include "server/disk_options.h"
#include "server/replica/lane_threads.h"
#include "storage/checksum.h"
#include "storage/storage.h"

namespace tidelock {
namespace {

using nopaxos::Entry;
using nopaxos::Job;

constexpr std::size_t kSlotsPerTurn = nopaxos::ExecutionStage::kUsualDepth;

std::vector<Entry> entries_after(nopaxos::Slot snapshot, storage::Storage& storage) {
  nopaxos::Recovered recovered = storage.take_recovered();
  std::vector<Entry> entries;
  if (!recovered.archived.empty())
    storage.archive().retain(snapshot, recovered.archived.back().mark.slot);
  for (const nopaxos::ArchivedEntry& archived : recovered.archived) {
    while (archived.mark.slot > snapshot) {
      storage.poll();
      const auto [logged, damaged] = storage.archive().find(archived.mark.slot);
      if (damaged) throw Error("slot {} is damaged", archived.mark.slot.value);
      if (logged == nullptr) continue;
      entries.push_back(logged->entry);
      break;
    }
  }
  for (nopaxos::LoggedEntry& logged : recovered.entries) {
    if (logged.prefix.mark.slot > snapshot) entries.push_back(std::move(logged.entry));
  }
  return entries;
}

void restore(nopaxos::Snapshot& snapshot, leases::LeaseMachine& machine) {
  constexpr std::size_t kPiece = 1 << 20;
  for (std::uint64_t offset = 0; offset < snapshot.size(); offset += kPiece) {
    if (!machine.restore(snapshot.read(offset, kPiece).value())) throw Error("a bad snapshot");
  }
  if (!machine.finish_restore()) throw Error("a bad snapshot");
}

// What some entries hold.
struct Contents {
  std::size_t requests = 0;
  std::map<std::string, std::size_t> kinds;
  nopaxos::WallTime last_busy;  // The date of the last batch that was at least half full.

  void add(const Entry& entry) {
    const auto* stamped = std::get_if<nopaxos::Stamped>(&entry);
    if (stamped == nullptr) return;
    const nopaxos::ParsedBatch batch(stamped->batch);
    for (const nopaxos::Request& request : batch.requests()) {
      const leases::Request decoded = wire::decode<leases::Request>(request.body).value();
      const auto* write = std::get_if<leases::Write>(&decoded);
      ++requests;
      ++kinds[write != nullptr ? fmt::format("operation {}", write->operation.index())
                               : fmt::format("request {}", decoded.index())];
    }
    if (batch.plain_bytes() > nopaxos::kMaxBatch / 2) last_busy = batch.date().value();
  }
};

nopaxos::WallTime date_of(const Entry& entry) {
  const auto* stamped = std::get_if<nopaxos::Stamped>(&entry);
  if (stamped == nullptr) return {};
  return nopaxos::ParsedBatch(stamped->batch).date().value();
}

// A profiler can select this function's calls.
[[gnu::noinline]] Duration timed_work(nopaxos::ExecutionStage& stage) {
  const Duration began = net::read_clock(CLOCK_MONOTONIC);
  while (stage.has_work()) stage.work();
  return net::read_clock(CLOCK_MONOTONIC) - began;
}

// Two builds that give the same hash gave the same results and fingerprints.
struct Replay {
  nopaxos::ExecutionStage stage;
  std::uint64_t hash = 0;

  Duration run(std::span<const Entry> entries, bool is_timed) {
    Duration took{};
    for (std::size_t next = 0; next < entries.size();) {
      for (std::size_t i = 0; i < kSlotsPerTurn && next < entries.size(); ++i) {
        stage.jobs().submit([&](Job& job) {
          job.entry = entries[next++];
          job.awaited = is_timed;
        });
      }
      if (is_timed) took += timed_work(stage);
      while (stage.has_work()) stage.work();
      stage.report();
      stage.jobs().collect([&](const Job& job) {
        hash += job.fingerprint.value_or(0);
        for (std::size_t part = 0; part < job.outputs.parts(); ++part)
          hash = storage::checksum(job.outputs.part(part), hash);
      });
    }
    return took;
  }
};

void measure(const config::Config& config, Duration timed, std::size_t threads) {
  storage::PosixDisk disk(server::disk_options(config, 0));
  storage::Storage storage(disk, server::disk_options(config, 0).owner, net::system_entropy);
  const server::CrashReporter reporter("replay");
  server::LaneThreads lanes(threads, reporter);
  leases::LeaseMachine machine(config.limits, {.crew = lanes.crew()});
  const std::shared_ptr snapshot = storage.snapshots().latest();
  if (snapshot) restore(*snapshot, machine);
  const std::vector entries =
      entries_after(snapshot ? snapshot->prefix().mark.slot : nopaxos::Slot{}, storage);

  Contents all;
  for (const Entry& entry : entries) all.add(entry);
  const auto first_after = [&](auto date) {
    return std::ranges::find_if(entries, [&](const Entry& each) { return date_of(each) > date; });
  };
  const nopaxos::WallTime end = all.last_busy - 2s;  // The load ebbs in its last second.
  const std::span window(first_after(end - timed), first_after(end));
  Contents contents;
  for (const Entry& entry : window) contents.add(entry);
  if (contents.requests == 0) throw Error("the log has too little after its snapshot");

  Replay replay{nopaxos::ExecutionStage(machine)};
  replay.run(std::span(entries).first(window.data() - entries.data()), /*is_timed=*/false);
  const Duration cpu_before = net::read_clock(CLOCK_PROCESS_CPUTIME_ID);
  const Duration took = replay.run(window, /*is_timed=*/true);
  const Duration cpu = net::read_clock(CLOCK_PROCESS_CPUTIME_ID) - cpu_before;
  for (const auto& [kind, count] : contents.kinds)
    fmt::print("{:14}{:5.1f}%\n", kind, 100.0 * count / contents.requests);
  fmt::print("{} requests in {} slots, {} leases, hash {:016x}\n{} ns a request, {} of CPU\n",
             contents.requests, window.size(), machine.census().leases, replay.hash,
             took.count() / contents.requests, cpu.count() / contents.requests);
  std::fflush(stdout);
  std::_Exit(0);  // Freeing the tables would only blur a profile.
}

}  // namespace
}  // namespace tidelock

int main(int count, char** words) {
  if (count < 2)
    return std::fputs("usage: replay_costs CONFIGURATION [SECONDS [THREADS]]\n", stderr), 2;
  const std::chrono::seconds timed(count > 2 ? std::atoi(words[2]) : 5);
  tidelock::measure(tidelock::config::load(words[1]), timed, count > 3 ? std::atoi(words[3]) : 0);
}
