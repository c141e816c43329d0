// Records histories for the checker. See README.md.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "audit/nemesis/hostile_runner.h"
#include "audit/nemesis/nemesis.h"
#include "audit/recorder/forks.h"
#include "audit/recorder/holders.h"
#include "audit/recorder/readers.h"
#include "audit/recorder/recorder.h"
#include "audit/recorder/streamer.h"
#include "base/error.h"
#include "net/faults.h"

namespace tidelock::audit {
namespace {

int run(int argc, char** argv) {
  CLI::App app("Records what clients see while a cluster suffers faults");
  app.require_subcommand(1);

  Ordeal ordeal;
  CLI::App& local = *app.add_subcommand("local", "Run cluster, clients and faults on this machine");
  local.add_option("folder", ordeal.folder, "For the data, the logs and the history")->required();
  local.add_option("--seed", ordeal.seed, "Chooses the faults");
  local.add_option("--rounds", ordeal.rounds, "How often to inflict each kind of fault");
  local.add_option("--load", ordeal.load, "A workload to run meanwhile")->check(CLI::ExistingFile);
  bool steady = false;
  // Judges whether leases last and pass on in time. Off, since that needs a quiet machine; use it
  // on one. There is no gain to measure. See journal/audit.md.
  local.add_flag("--steady", steady, "Record for P7 and P8 instead");
  local.add_option("--holder", ordeal.holders, "A language, and its holder for --steady");
  local.add_option("--only", ordeal.only, "The faults for --steady, by name");
  local.callback([&] { steady ? inflict_one_at_a_time(ordeal) : inflict(ordeal); });

  std::filesystem::path config_file;
  std::filesystem::path folder;
  std::string author;
  const auto add_client = [&](const char* name, const char* purpose, auto act) {
    CLI::App* command = app.add_subcommand(name, purpose);
    command->add_option("config", config_file, "Describes a running cluster")->required();
    command->add_option("history", folder, "The history's folder")->required();
    command->add_option("author", author, "A name that no other part of it has")->required();
    return command->callback([&, act] {
      History history(folder, author);
      act(history);
    });
  };
  std::uint64_t seed = 0;
  bool with_keeper = false;
  bool with_successors = false;
  bool with_records = false;
  CLI::App* fight = add_client("record", "Fight over leases until SIGTERM", [&](History& history) {
    record(config_file, history, seed, with_keeper, with_successors, with_records);
  });
  fight->add_option("--seed", seed, "Chooses the calls");
  fight->add_flag("--keeper", with_keeper, "Also leave hundreds of leases to keep-alives");
  fight->add_flag("--successors", with_successors, "Also adopt, preempt and cordon");
  fight->add_flag(
      "--records", with_records,
      "Also use cluster version 4: swap records, in a space named audit, and take some names");
  Holding holding;
  CLI::App* hold = add_client("hold", "Keep leases until SIGTERM", [&](History& history) {
    holding.author = author;
    hold_leases(config_file, holding, history);
  });
  hold->add_option("--clients", holding.clients, "How many clients");
  hold->add_option("--leases", holding.leases_each, "How many leases each client holds");
  add_client("probe", "Make large calls until SIGTERM",
             [&](History& history) { probe(config_file, history); });
  add_client("relay", "Keep transferring one lease until SIGTERM",
             [&](History& history) { relay(config_file, history); });
  add_client("read", "Read, and never write, until SIGTERM",
             [&](History& history) { read_only(config_file, history); });
  add_client("stream", "Send a stream of writes for each line of input",
             [&](History& history) { stream(config_file, history); });
  add_client("fork", "Fork jobs that ask for one lease, until SIGTERM",
             [&](History& history) { fork_jobs(config_file, folder, history); });
  add_client("demand", "Record that the cluster ought to serve now", [&](History& history) {
    Witness witness({config_file}, history);
    if (!demand_progress(witness)) throw Error("the cluster grants nothing");
  });
  add_client("census", "Finish a history, after its other clients", [&](History& history) {
    Witness witness({config_file}, history);
    take_census(witness);
  });

  int hosts = 1;
  bool urgent = false;
  CLI::App& flood = *app.add_subcommand("flood", "Flood a cluster on this machine with reads");
  flood.add_option("config", config_file, "Describes that cluster")->required();
  flood.add_option("hosts", hosts, "From how many addresses")->required();
  flood.add_option("urgent", urgent, "Whether they are marked as urgent")->required();
  flood.callback([&] { flood_with_reads(config::load(config_file), hosts, urgent); });

  std::string board;
  unsigned replica = 0;
  unsigned delay = 0;
  CLI::App& slow = *app.add_subcommand("slow-disk", "Delay the syncs of a replica");
  slow.add_option("board", board, "The replica's --faults; made if it is missing")->required();
  slow.add_option("replica", replica, "Its number")->required();
  slow.add_option("milliseconds", delay, "For each sync")->required();
  slow.callback([&] {
    if (!std::filesystem::exists(board)) std::filesystem::copy(net::FaultBoard().path(), board);
    net::FaultBoard(board).delay_syncs(static_cast<net::Station>(replica), Millis(delay));
  });

  CLI11_PARSE(app, argc, argv);
  return 0;
}

}  // namespace
}  // namespace tidelock::audit

int main(int argc, char** argv) try {
  return tidelock::audit::run(argc, argv);
} catch (const std::exception& error) {
  fmt::print(stderr, "tidelock-audit: {}\n", error.what());
  return 1;
}
