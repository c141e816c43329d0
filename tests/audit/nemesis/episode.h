// A few faults at once, and their cure.
#pragma once

#include <functional>
#include <set>
#include <span>
#include <string_view>

#include "admin/local/local_cluster.h"
#include "audit/recorder/dice.h"

namespace tidelock::audit {

using server::Member;

class Episode {
 public:
  struct Stage {
    server::LocalCluster& cluster;
    std::span<const server::Process> clients;
    const std::optional<server::Process>& load;
    bool may_mount = false;
    // Since the cluster was last seen healthy. The fault model allows two.
    std::set<std::uint8_t> forgetful_disks;
  };
  struct Fault {
    std::string_view name;
    void (Episode::*inflict)();
    bool needs_proxies = false;
  };
  static std::span<const Fault> faults();

  Episode(Stage& stage, std::uint64_t seed) : stage_(stage), cluster_(stage.cluster), dice_(seed) {}

  // Whether the service must work despite these faults, if it was healthy before them.
  [[nodiscard]] bool tolerable() const;
  [[nodiscard]] std::string victims() const;
  void heal();

 private:
  static constexpr std::uint8_t kReplicas = 5;

  // Each chooses one, and counts it as harmed.
  Member a_replica();
  Member a_sequencer();
  Member a_proxy();
  Member a_server() { return dice_.one_in(3) ? a_sequencer() : a_replica(); }
  void harm_a_disk(const std::function<void(std::uint8_t)>& harm);
  void perhaps_restart(Member member);
  void pause(Member member);
  void pause(const server::Process& client);
  void block(Member from, Member to);

  // In faults.cc and proxy_faults.cc.
  void kill_replica();
  void reboot_replica();
  void pause_replica();
  void kill_all();
  void cut_all_power();
  void wipe();
  void wipe_two();
  void roll_back();
  void strand_with_amnesiac();
  void corrupt();
  void fill_disk();
  void slow_disk();
  void isolate();
  void deafen();
  void mute();
  void cut_link();
  void split();
  void storm();
  void kill_sequencer();
  void make_zombie();
  void kill_controllers();
  void pause_controller();
  void kill_proxy();
  void kill_all_proxies();
  void drain_proxy();
  void pause_proxy();
  void cut_proxy_link();
  void pause_client();
  void strike_in_a_lull();

  Stage& stage_;
  server::LocalCluster& cluster_;
  Dice dice_;
  std::set<Member> harmed_;
  bool outage_ = false;
  std::vector<std::function<void()>> cures_;
};

}  // namespace tidelock::audit
