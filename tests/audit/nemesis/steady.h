// One fault at a time, beside holders that must keep their leases (P7), and with a dead holder in
// each (P8).
#pragma once

#include <functional>
#include <list>

#include "admin/local/local_cluster.h"
#include "audit/nemesis/cpu_waits.h"
#include "audit/nemesis/hostile_runner.h"
#include "audit/nemesis/nemesis.h"
#include "audit/nemesis/sync_waits.h"
#include "audit/recorder/dice.h"
#include "bench/run/flood.h"

namespace tidelock::audit {

class Steady {
 public:
  explicit Steady(const Ordeal& ordeal);

  void round();
  void finish();

 private:
  using Member = server::Member;
  using Members = std::vector<Member>;
  using Harm = void (Steady::*)(const Members&, Duration);

  static constexpr Duration kSyncTime = 4ms;

  enum class Kind : std::uint8_t {
    kFailure,  // No local validity may lapse.
    kAttack,   // The same, and it tries to delay the handover.
    kFlood,    // An attack, and the frontends must be unable to serve it all.
    kOutage,   // Local validities may lapse, but no lease may expire.
  };
  struct Fault {
    std::string name;
    Kind kind = Kind::kFailure;
    std::function<void()> inflict;
    bool promised = true;  // If not, it runs only when it is asked for by name.
  };

  void start_holders();
  void play(const Fault& fault);
  frontend::Stats await_calm();
  server::ClusterStatus await_health();
  server::Process spawn(const server::Launch& launch);

  // In steady_faults.cc.
  std::vector<Fault> failures();
  std::vector<Fault> floods();
  std::vector<Fault> outages();
  Members frontends() const;
  Members all(Member::Role role) const;
  Members machine_of_one(Member::Role role);
  HostileRunner::Plan urgent_flood(std::string_view source) const;
  void flood(const bench::FloodPlan& plan);
  void attack(const HostileRunner::Plan& plan, std::size_t threads = 1);
  void kill_a_crowded_proxy();
  void make_a_proxy_lossy();
  void starve_the_standby();
  void kill(const Members& victims, Duration length);
  void drain(const Members& proxies, Duration length);
  void pause(const Members& victims, Duration length);
  void starve(const Members& victims, Duration length);
  void slow_disks(const Members& replicas, Duration length);
  void slow_network(const Members& victims, Duration length);
  void isolate(const Members& victims, Duration length);
  void flap(const Members& victims, Duration length);
  void cut_off_clients(const Members& victims, Duration length);
  void deafen_to_sequencers(const Members& proxies, Duration length);
  void block_from_sequencers(const Members& proxies, bool on);
  void restart_sequencers_first(const Members& proxies, Duration length);
  void restart_sequencers_unheard(const Members& proxies, Duration length);
  void with_no_way_round(Harm harm);

  const Ordeal& ordeal_;
  const std::filesystem::path file_ = ordeal_.folder / "tidelock.toml";
  const std::filesystem::path program_ =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("tidelock");
  Dice dice_;
  const net::Weather weather_{.loss_percent = 1, .seed = dice_.roll()};
  server::LocalCluster cluster_;
  History history_{ordeal_.folder / "history", "nemesis"};
  CpuWaits cpu_waits_{history_};
  std::jthread sync_waits_ = record_slow_syncs(ordeal_.folder / "sync-probe", history_);
  std::list<server::Tether> tethers_;
  std::vector<server::Process> holders_;
  std::optional<server::Process> load_;
  std::size_t played_ = ordeal_.seed / 2;
};

}  // namespace tidelock::audit
