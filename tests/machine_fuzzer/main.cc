// Runs random logs on the lease machine. See README.md.
#include <CLI/CLI.hpp>
#include <cstdio>
#include <fstream>

#include "beliefs.h"
#include "invariants.h"
#include "leases/logged_limits.h"
#include "leases/streams/streams.h"
#include "leases/tails/tail.h"
#include "twin.h"

namespace tidelock::leases::fuzzer {
namespace {

struct Options {
  std::size_t slots = 2500;
  unsigned version = 0;  // At which the log stays. With zero, some logs begin at an old one.
  std::string log_file;
};

// The records that a loss must keep.
Bytes permanent_records(const LeaseMachine& machine) {
  Bytes all = wire::encode(machine.records().as_commits());
  const Result described = machine.records().read({"", RecordRead::Describe{}});
  for (const SpaceInfo& space : std::get<Spaces>(described).spaces)
    all += space.name + wire::encode(space.quota);
  return all;
}

// One seed's log, which is made as a machine runs it.
class Run {
 public:
  Run(std::uint64_t seed, const Options& options)
      : options_(options), dice_(seed), twin_(seed, mix_, log_) {}

  void run() {
    if (dice_.one_in(4) && mix_.spread_from > 1000) machine_.close_short_path();
    if (dice_.one_in(5)) config_.version = nopaxos::ClusterVersion(2 + dice_.below(3));
    if (options_.version > 0) config_.version = nopaxos::ClusterVersion(options_.version);
    began_at_version_2_ = config_.version == nopaxos::kVersion2;
    // replay.cc finds the lanes' setting here.
    add({.kind = Slot::Kind::kConfig, .floor = mix_.spread_from, .payload = wire::encode(config_)});
    begin_history(1'000'000'000'000'000);
    for (std::size_t left = options_.slots; left > 0; --left) {
      if (fleet_.is_ready()) change_the_cluster();
      if (fleet_.is_ready() && dice_.one_in(6)) read_beside_the_log();
      run_batch();
      if (dice_.one_in(4)) invariants_->check();
      if (dice_.one_in(60) || left == 1) twin_.catch_up(machine_.fingerprint());
    }
    if (options_.log_file.empty()) return;
    std::ofstream(options_.log_file) << wire::encode(std::vector(log_.begin(), log_.end()));
  }
  [[nodiscard]] std::size_t slot() const { return log_.size(); }

 private:
  struct Loss {  // It is accepted a few slots after the last that it keeps.
    std::uint64_t kept = 0;
    std::uint64_t due = 0;
    Bytes records;
  };

  [[nodiscard]] State& state() { return machine_.state_for_tests(); }

  const Slot& add(Slot next) {
    next.number = log_.size() + 1;
    const std::uint64_t lag = dice_.below(2 * mix_.uncommitted_slots + 1);
    if (!loss_) committed_ = std::max(committed_, log_.size() - std::min(log_.size(), lag));
    next.committed = committed_;
    Slot& slot = log_.emplace_back(std::move(next));
    Sink sink;
    slot.scrubbed = run_slot(machine_, slot, sink);
    slot.answers = std::move(sink.answers);
    if (!options_.log_file.empty() && slot.number % 8 == 0)
      slot.whole_state = machine_.fingerprint();
    return slot;
  }

  void begin_history(std::uint64_t floor) {
    add({.kind = Slot::Kind::kSession, .floor = floor});
    invariants_.emplace(state(), began_at_version_2_);
  }

  void change_the_cluster() {
    if (dice_.one_in(700)) {
      add({.kind = Slot::Kind::kSession,
           .floor = state().registrar.revision().value + dice_.below(1000)});
    }
    if (dice_.one_in(mix_.has_odd_limits ? 200 : 900)) {
      config_.limits = first_config(mix_.changed_limits(dice_)).limits;
      ++config_.number;
      add({.kind = Slot::Kind::kConfig, .payload = wire::encode(config_)});
    }
    if (options_.version == 0 && config_.version < nopaxos::kLatestVersion && dice_.one_in(500)) {
      config_ = upgraded_config(config_, mix_.limits);
      add({.kind = Slot::Kind::kConfig, .payload = wire::encode(config_)});
    }
    if (config_.version >= nopaxos::kVersion4 && mix_.slots_in_doubt > 0 &&
        dice_.one_in(in_doubt_ ? mix_.slots_in_doubt : mix_.slots_of_calm)) {
      in_doubt_ = !in_doubt_;
    }
    if (!loss_ && mix_.slots_between_losses > 0 && dice_.one_in(mix_.slots_between_losses)) {
      loss_ = {log_.size(), log_.size() + dice_.below(mix_.uncommitted_slots + 1),
               permanent_records(machine_)};
    }
    if (loss_ && log_.size() >= loss_->due) accept_loss();
  }

  void accept_loss() {
    Limits limits = mix_.limits;
    // A real one is the date, which is ahead of the clients' ids too.
    limits.counts_from =
        std::max(state().registrar.revision().value, state().clients.last_id().value) + 1 +
        dice_.below(1000);
    limits.grants_from = dice_.one_in(3) ? 0ms : dice_.millis(300);
    Holds holds{.serial = fresh_serial(log_.size(), 1), .config = config_};
    for (std::size_t left = dice_.below(4); left > 0; --left)
      holds.cordons.push_back({fleet_.name(), Bytes(dice_.below(kMaxReason), 'r')});
    if (dice_.one_in(4)) holds.principals.push_back(fleet_.principal());
    add({.kind = Slot::Kind::kRestore,
         .payload = machine_.successor_snapshot(limits, LeaseMachine::Keys::kInForce, {}, config_,
                                                &holds, loss_->kept)});
    require(permanent_records(machine_) == loss_->records,
            "a loss keeps the records of the slot that it names");
    loss_.reset();
    committed_ = log_.size();
    fleet_.end_all();
    beliefs_.end_all();
    begin_history(limits.counts_from);
  }

  void read_beside_the_log() {
    Slot reads{.kind = Slot::Kind::kReads};
    for (std::size_t left = dice_.below(8); left > 0; --left)
      reads.calls.push_back(fleet_.next_read());
    add(std::move(reads));
    const Request read = wire::decode<Request>(fleet_.next_read().body).value();
    if (const auto* range = std::get_if<ReadRange>(&read)) {
      const Bytes query = wire::encode(Query(*range));
      std::vector<Bytes> pieces;
      machine_.fetch({{{1}, kOperator}, {.pieces = dice_.small(20), .query = query}}, pieces);
    }
  }

  void run_batch() {
    clock_ += Duration(dice_.below(mix_.step.count()));
    if (dice_.one_in(400)) clock_ += dice_.millis(600);
    Slot batch{.clock = clock_,
               .withheld = dice_.one_in(100) ? dice_.millis(2000) : 0ms,
               .in_doubt = in_doubt_};
    const std::vector asks = fleet_.next_batch();
    for (const Ask& ask : asks) batch.calls.push_back(fleet_.call_of(ask));
    for (const auto& [call, body] : add(std::move(batch)).answers) {
      require(body.size() <= nopaxos::kMaxOutputBody, "every output fits a datagram");
      if (call == 0) continue;
      const Result result = wire::decode<Result>(body).value();
      if (fleet_.take(asks[call - 1], result))
        beliefs_.take(asks[call - 1], result, state().clock.now);
    }
  }

  const Options& options_;
  Dice dice_;
  const Mix mix_{dice_};
  std::deque<Slot> log_;
  LeaseMachine machine_{mix_.limits, {mix_.spread_from}};
  Twin twin_;
  Fleet fleet_{dice_, mix_, machine_};
  Beliefs beliefs_{fleet_};
  std::optional<Invariants> invariants_;
  nopaxos::ClusterConfig config_ = first_config(mix_.limits);
  bool began_at_version_2_ = false;
  Duration clock_ = 1s;
  bool in_doubt_ = false;
  std::uint64_t committed_ = 0;
  std::optional<Loss> loss_;
};

}  // namespace
}  // namespace tidelock::leases::fuzzer

int main(int count, char** words) {
  using namespace tidelock::leases::fuzzer;
  std::uint64_t first = 0;
  std::uint64_t seeds = 1;
  Options options;
  CLI::App app("Runs random logs on the lease machine");
  app.add_option("first", first, "The first seed")->required();
  app.add_option("seeds", seeds, "How many");
  app.add_option("--slots", options.slots, "The batches in each log");
  app.add_option("--version", options.version, "The cluster version at which every log stays");
  app.add_option("--log", options.log_file, "Write the last log here, for `compare`");
  CLI11_PARSE(app, count, words);

  bool has_failed = false;
  for (std::uint64_t seed = first; seed < first + seeds; ++seed) {
    fmt::print("seed {}\n", seed);
    std::fflush(stdout);  // So a crash follows its seed.
    Run run(seed, options);
    try {
      run.run();
    } catch (const Violation& violation) {
      fmt::print("seed {} breaks a rule by slot {}: {}\n", seed, run.slot(), violation.what());
      has_failed = true;
    }
  }
  return has_failed ? 1 : 0;
}
