#include "audit/nemesis/nemesis.h"

#include <fmt/core.h>

#include <csignal>

#include "admin/recovery/trust_order.h"
#include "audit/nemesis/disks.h"
#include "audit/nemesis/episode.h"
#include "audit/recorder/recorder.h"
#include "audit/recorder/swapper.h"
#include "base/error.h"
#include "support/admin_right.h"

namespace tidelock::audit {
namespace {

namespace fs = std::filesystem;

constexpr int kRecorders = 3;
constexpr std::size_t kProxies = 3;
constexpr std::size_t kMostFaultsAtOnce = 3;
constexpr Duration kTimeToRecover = 60s;

// How often the frontends took their rarer paths, at least. It is for the reader, and not judged.
class Paths {
 public:
  void note(const server::ClusterStatus& status) {
    const auto note_one = [&](const auto& report) {
      if (report) by_process_[report->process.pid] = report->frontend.stats;
    };
    std::ranges::for_each(status.sequencers, note_one);
    std::ranges::for_each(status.proxies, note_one);
  }

  void print() const {
    frontend::Stats all;
    for (const auto& [pid, stats] : by_process_) all += stats;
    fmt::print("calls deferred: {}\ncalls forwarded again: {}\n", all.deferrals, all.resent);
  }

 private:
  std::map<std::uint32_t, frontend::Stats> by_process_;
};

class Nemesis {
 public:
  Nemesis(const Ordeal& ordeal, bool may_mount)
      : ordeal_(ordeal),
        dice_(ordeal.seed),
        cluster_(file_, config_for(ordeal), {program_, true}),
        stage_{.cluster = cluster_, .load = load_, .may_mount = may_mount} {
    await_health();
    support::give_admin_right(cluster_.config());
    // It is small, so that its floor keeps rising.
    api::Administrator(cluster_.config(), seal::read_keyring(cluster_.config().cluster_key), 60s)
        .change_space({kAuditsSpace, leases::RecordWrite::Add{{.bytes = 1 << 20}}})
        .wait()
        .value();
    for (int i = 0; i < kRecorders; ++i) {
      recorders_.push_back(
          spawn({.arguments = {"record", file_, ordeal.folder / "history",
                               fmt::format("client-{}", i), "--keeper", "--successors", "--records",
                               "--seed", std::to_string(dice_.roll())}}));
    }
    stage_.clients = recorders_;
  }

  void round() {
    std::vector deck(Episode::faults().begin(), Episode::faults().end());
    if (cluster_.config().proxies.empty())
      std::erase_if(deck, std::mem_fn(&Episode::Fault::needs_proxies));
    for (std::size_t i = 1; i < deck.size(); ++i) std::swap(deck[i], deck[dice_.below(i + 1)]);
    for (std::span rest(deck); !rest.empty();) {
      const std::size_t count = std::min(rest.size(), 1 + dice_.below(kMostFaultsAtOnce));
      keep_load_running();
      play(rest.first(count));
      rest = rest.subspan(count);
    }
    await_health();
    time_an_outage(
        witness_, [&] { each_replica(&server::LocalCluster::pause); },
        [&] { each_replica(&server::LocalCluster::resume); });
  }

  void finish() {
    cluster_.set_weather({});
    await_health();
    if (load_) load_->kill();
    for (const server::Process& recorder : recorders_) recorder.signal(SIGTERM);
    for (const server::Process& recorder : recorders_) {
      while (recorder.running()) std::this_thread::sleep_for(10ms);
    }
    take_census(witness_);
    paths_.print();
  }

 private:
  void play(std::span<const Episode::Fault> faults) {
    cluster_.set_weather({.loss_percent = dice_.one_in(3) ? 0.0 : 1.0, .seed = dice_.roll()});
    Episode episode(stage_, dice_.roll());
    std::string names;
    for (const Episode::Fault& fault : faults) {
      dice_.sleep_up_to(200ms);
      (episode.*fault.inflict)();
      history_.add({{"op", "fault"}, {"name", fault.name}, {"sent", now()}, {"ended", now()}});
      names += fmt::format(" {}", fault.name);
    }
    fmt::print("{:.3f}{}: {}\n", static_cast<double>(now()) / 1e9, names, episode.victims());
    std::fflush(stdout);

    if (healthy_ && episode.tolerable()) require_progress();
    dice_.sleep_up_to(1s);
    paths_.note(cluster_.status(30ms));
    episode.heal();
    healthy_ = false;
    if (dice_.one_in(3)) return;  // The next faults strike during the recovery.
    await_health();
    require_progress();
  }

  void each_replica(void (server::LocalCluster::*act)(Member)) {
    for (std::size_t i = 0; i < cluster_.config().replicas.size(); ++i) {
      (cluster_.*act)(server::replica_member(i));
    }
  }

  void await_health() {
    // At most two disks forget, so when two are lost the operator may trust the others.
    const auto is_healthy = [&](const server::ClusterStatus& status) {
      if (status.awaits_trust()) {
        fmt::print("     the operator trusts the disks\n");
        server::Operator admin(cluster_.config());
        order_trust(admin, status, 1s);
      }
      return status.healthy();
    };
    paths_.note(cluster_.await(is_healthy, kTimeToRecover));
    healthy_ = true;
    stage_.forgetful_disks.clear();
  }

  void require_progress() {
    if (demand_progress(witness_)) return;
    cluster_.await(&server::ClusterStatus::healthy, 1s);  // This says what is wrong.
    throw Error("the cluster looks healthy, but grants nothing");
  }

  void keep_load_running() {
    if (ordeal_.load.empty() || (load_ && load_->running())) return;
    load_ =
        spawn({program_, {"bench", ordeal_.load, "--config", file_}, ordeal_.folder / "load.log"});
  }

  server::Process spawn(const server::Launch& launch) {
    return server::Process::spawn(launch, tethers_.emplace_back());
  }

  const Ordeal& ordeal_;
  const fs::path file_ = ordeal_.folder / "tidelock.toml";
  const fs::path program_ = fs::read_symlink("/proc/self/exe").replace_filename("tidelock");
  Dice dice_;
  server::LocalCluster cluster_;
  std::optional<server::Process> load_;
  Episode::Stage stage_;
  History history_{ordeal_.folder / "history", "nemesis"};
  Witness witness_{{.config_file = file_}, history_};
  std::list<server::Tether> tethers_;
  std::vector<server::Process> recorders_;
  Paths paths_;
  bool healthy_ = false;
};

}  // namespace

config::Config config_for(const Ordeal& ordeal) {
  config::Config config =
      server::LocalCluster::scratch_config(ordeal.folder, ordeal.seed % 2 == 0 ? kProxies : 0);
  if (ordeal.seed % 2 == 1) {
    const net::HostPort first = config.controllers[0].address;
    config.controllers = {{first, {0}}, {first.with_port(first.port() + 1), {1}}};
    // As on separate machines, so that the standby serves a share of the clients.
    net::HostPort& address = config.sequencers[1].client_address;
    address = net::Address::resolve("127.0" + address.text().substr(address.text().find('.', 4)));
  }
  // Small, so that snapshots, trimming and catch-up happen every few seconds.
  const std::size_t scale = ordeal.load.empty() ? 1 : 16;
  config.layout.segment_bytes = scale * (256 << 10);
  config.layout.usual_segments = 0;
  config.protocol.snapshot_after_bytes = scale * (256 << 10);
  config.protocol.log_tail_bytes = scale * (32 << 10);
  config.frontend_threads = 2;
  return config;
}

void inflict(const Ordeal& ordeal) {
  const bool may_mount = make_mounts_private();
  if (!may_mount) fmt::print("Mounting is not permitted here, so a full disk is only a kill.\n");
  Nemesis nemesis(ordeal, may_mount);
  for (unsigned round = 0; round < ordeal.rounds; ++round) nemesis.round();
  nemesis.finish();
}

}  // namespace tidelock::audit
