// The faults that no running holder may feel (P7), one at a time, and a dead holder in each (P8).
#include <fmt/core.h>

#include <csignal>

#include "audit/nemesis/nemesis.h"
#include "audit/nemesis/succession.h"
#include "audit/recorder/dice.h"
#include "audit/recorder/holders.h"
#include "base/error.h"
#include "bench/run/flood.h"
#include "server/admin/local_cluster.h"
#include "tidelock/client.h"

namespace tidelock::audit {
namespace {

namespace fs = std::filesystem;
using server::Member;

// The cluster has a twentieth of the usual window, and the round trip of separate machines, so
// that a small machine can overload it.
constexpr std::uint32_t kWindow = 200;
constexpr Duration kSyncTime = 4ms;
constexpr bench::FloodPlan kFlood{
    .datagrams_per_second = 5'000, .calls_per_datagram = 20, .connections = 20};
constexpr Duration kFaultLasts = 3500ms;  // Longer than a TTL, so that its end saves no lease.
constexpr std::array kDeadWaiters{0U, 0U, 1U, 12U};

class Steady {
 public:
  explicit Steady(const Ordeal& ordeal)
      : ordeal_(ordeal), dice_(ordeal.seed), cluster_(file_, scaled_config(), {program_, true}) {
    await_health();
    holders_ = spawn({.arguments = {"hold", file_, ordeal.folder / "history", "holders"}});
    Client client({.config_file = file_, .retry_for = 60s});
    while (std::ssize(client.list(kHeld).wait().value().names) < kHolders) {
      if (!holders_->running()) throw Error("the holders got no leases");
      std::this_thread::sleep_for(100ms);
    }
    for (std::size_t i = 0; i < cluster_.config().replicas.size(); ++i) {
      cluster_.delay_syncs(i, kSyncTime);
    }
    cluster_.set_weather({.loss_percent = 1, .seed = dice_.roll()});
  }

  void round() {
    for (const Member::Role role :
         {Member::Role::kReplica, Member::Role::kSequencer, Member::Role::kProxy}) {
      if (role == Member::Role::kProxy && cluster_.config().proxies.empty()) continue;
      strike("kill", role, &Steady::kill);
      strike("pause", role, &Steady::pause);
      strike("isolate", role, &Steady::isolate);
      if (role == Member::Role::kReplica) continue;
      strike("cut the clients off from", role, &Steady::cut_off_clients);
    }
    await_health();
    play("flood", [&] { flood(kFlood); });
    await_health();
    bench::FloodPlan beside_holders = kFlood;
    beside_holders.source = "127.0.0.1:0";
    play("flood from the holders' address", [&] { flood(beside_holders); });
  }

  void finish() {
    holders_->signal(SIGTERM);
    while (holders_->running()) std::this_thread::sleep_for(10ms);
  }

 private:
  config::Config scaled_config() const {
    config::Config config = config_for(ordeal_);
    config.protocol.flow.window.ordinary = kWindow;
    return config;
  }

  // Its victim is the leader, the sequencer that stamps, or any proxy.
  void strike(std::string_view name, Member::Role role, void (Steady::*harm)(Member, bool)) {
    const server::ClusterStatus status = await_health();
    Member victim{role, status.leader().value_or(0)};
    if (role == Member::Role::kSequencer) victim.index = status.active_sequencer().value_or(0);
    if (role == Member::Role::kProxy) victim.index = dice_.below(cluster_.config().proxies.size());
    play(fmt::format("{} {}", name, victim.name()), [&] {
      (this->*harm)(victim, true);
      std::this_thread::sleep_for(kFaultLasts);
      (this->*harm)(victim, false);
    });
  }

  void play(const std::string& name, const std::function<void()>& fault) {
    if (!ordeal_.load.empty() && !(load_ && load_->running())) {
      load_ = spawn(
          {program_, {"bench", ordeal_.load, "--config", file_}, ordeal_.folder / "load.log"});
    }
    const auto meanwhile = [&] {
      dice_.sleep_up_to(3s);
      Record record{{"op", "fault"}, {"name", name}, {"sent", now()}};
      fault();
      record["ended"] = now();
      history_.add(record);
    };
    const unsigned dead_waiters = kDeadWaiters.at(played_++ % kDeadWaiters.size());
    time_a_succession({program_, file_, dead_waiters, meanwhile}, history_);
  }

  // With its machine, a sequencer loses the controller that would restart or kill it.
  std::vector<Member> machine_of(Member member) const {
    if (member.role != Member::Role::kSequencer) return {member};
    const std::size_t controller = member.index % cluster_.config().controllers.size();
    return {server::controller_member(controller), member};
  }

  void kill(Member victim, bool on) {
    for (const Member member : machine_of(victim)) {
      on ? cluster_.kill(member) : cluster_.start(member);
    }
  }
  void pause(Member victim, bool on) {
    for (const Member member : machine_of(victim)) {
      on ? cluster_.pause(member) : cluster_.resume(member);
    }
  }
  void isolate(Member victim, bool on) {
    for (const Member member : machine_of(victim)) cluster_.isolate(member, on);
  }
  void cut_off_clients(Member victim, bool on) { cluster_.cut_off_clients(victim, on); }

  void flood(const bench::FloodPlan& plan) {
    const std::int64_t before = refusals();
    const bench::Flood flooder(cluster_.config(), plan, dice_.roll());
    std::this_thread::sleep_for(kFaultLasts);
    fmt::print("calls refused in the flood: {}\n", refusals() - before);
  }

  // It shows the reader that the flood was more than the cluster could serve.
  std::int64_t refusals() {
    const server::ClusterStatus status = await_health();
    frontend::Stats all;
    const auto add = [&](const auto& report) {
      if (report) all += report->frontend.stats;
    };
    std::ranges::for_each(status.sequencers, add);
    std::ranges::for_each(status.proxies, add);
    return static_cast<std::int64_t>(all.refused_overloaded);
  }

  server::ClusterStatus await_health() {
    return cluster_.await(&server::ClusterStatus::healthy, 60s);
  }

  server::Process spawn(const server::Launch& launch) {
    return server::Process::spawn(launch, tethers_.emplace_back());
  }

  const Ordeal& ordeal_;
  const fs::path file_ = ordeal_.folder / "tidelock.toml";
  const fs::path program_ = fs::read_symlink("/proc/self/exe").replace_filename("tidelock");
  Dice dice_;
  server::LocalCluster cluster_;
  History history_{ordeal_.folder / "history", "nemesis"};
  std::list<server::Tether> tethers_;
  std::optional<server::Process> holders_;
  std::optional<server::Process> load_;
  std::size_t played_ = ordeal_.seed / 2;
};

}  // namespace

void inflict_one_at_a_time(const Ordeal& ordeal) {
  Steady steady(ordeal);
  for (unsigned round = 0; round < ordeal.rounds; ++round) steady.round();
  steady.finish();
}

}  // namespace tidelock::audit
