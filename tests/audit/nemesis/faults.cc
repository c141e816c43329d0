// Each kind of fault that an episode can inflict.
#include <fmt/core.h>

#include <array>

#include "audit/nemesis/disks.h"
#include "audit/nemesis/episode.h"

namespace tidelock::audit {

using server::controller_member;
using server::replica_member;

std::span<const Episode::Fault> Episode::faults() {
  static constexpr auto kAll = std::to_array<Fault>({
      {"kill", &Episode::kill_replica},
      {"reboot", &Episode::reboot_replica},
      {"pause", &Episode::pause_replica},
      {"kill-all", &Episode::kill_all},
      {"power-cut", &Episode::cut_all_power},
      {"wipe", &Episode::wipe},
      {"wipe-two", &Episode::wipe_two},
      {"roll-back", &Episode::roll_back},
      {"amnesiac", &Episode::strand_with_amnesiac},
      {"corrupt", &Episode::corrupt},
      {"full-disk", &Episode::fill_disk},
      {"slow-disk", &Episode::slow_disk},
      {"isolate", &Episode::isolate},
      {"deafen", &Episode::deafen},
      {"mute", &Episode::mute},
      {"cut-link", &Episode::cut_link},
      {"split", &Episode::split},
      {"storm", &Episode::storm},
      {"kill-sequencer", &Episode::kill_sequencer},
      {"zombie", &Episode::make_zombie},
      {"no-controller", &Episode::kill_controllers},
      {"pause-controller", &Episode::pause_controller},
      {"kill-proxy", &Episode::kill_proxy, true},
      {"kill-all-proxies", &Episode::kill_all_proxies, true},
      {"drain-proxy", &Episode::drain_proxy, true},
      {"pause-proxy", &Episode::pause_proxy, true},
      {"cut-proxy-link", &Episode::cut_proxy_link, true},
      {"pause-client", &Episode::pause_client},
      {"lull", &Episode::strike_in_a_lull},
  });
  return kAll;
}

void Episode::kill_replica() {
  const Member victim = a_replica();
  cluster_.kill(victim);
  perhaps_restart(victim);
}

void Episode::reboot_replica() {
  const Member victim = a_replica();
  cluster_.reboot(victim.index);
  perhaps_restart(victim);
}

void Episode::pause_replica() { pause(a_replica()); }

// The disks are slowed first. Otherwise nearly all that was received would have been synced, and a
// vote that came before its sync would do no harm.
void Episode::kill_all() {
  outage_ = true;
  for (std::uint8_t i = 0; i < kReplicas; ++i) cluster_.delay_syncs(i, 60ms);
  std::this_thread::sleep_for(dice_.between(100ms, 200ms));
  for (std::uint8_t i = 0; i < kReplicas; ++i) cluster_.pause(replica_member(i));  // All at once.
  for (std::uint8_t i = 0; i < kReplicas; ++i) cluster_.kill(replica_member(i));
  for (std::uint8_t i = 0; i < kReplicas; ++i) cluster_.delay_syncs(i, {});
}

void Episode::cut_all_power() {
  kill_all();
  kill_controllers();
  for (const Member member : server::members_of(cluster_.config())) {
    member.role == Member::Role::kReplica ? cluster_.reboot(member.index) : cluster_.kill(member);
  }
}

void Episode::wipe() {
  harm_a_disk([&](std::uint8_t replica) { cluster_.wipe(replica); });
}

void Episode::wipe_two() {
  wipe();
  wipe();
}

void Episode::roll_back() {
  const auto forgotten = dice_.between(20ms, 600ms);
  harm_a_disk([&](std::uint8_t replica) {
    create_directories(cluster_.config().replicas[replica].data);
    cluster_.back_up(replica);
    std::this_thread::sleep_for(forgotten);
    cluster_.roll_back(replica);
  });
}

// Three replicas save writes. One forgets them, and is left with the two that never had them.
void Episode::strand_with_amnesiac() {
  outage_ = true;
  const std::set<Member> absent{a_replica(), a_replica()};
  const bool to_nothing = dice_.one_in(2);
  harm_a_disk([&](std::uint8_t amnesiac) {
    create_directories(cluster_.config().replicas[amnesiac].data);
    cluster_.back_up(amnesiac);
    for (const Member member : absent) cluster_.isolate(member);
    std::this_thread::sleep_for(400ms);
    for (std::uint8_t i = 0; i < kReplicas; ++i) {
      if (i != amnesiac && !absent.contains(replica_member(i))) pause(replica_member(i));
    }
    to_nothing ? cluster_.wipe(amnesiac) : cluster_.roll_back(amnesiac);
    cluster_.kill(a_sequencer());  // It could send the lost stamps again.
    for (const Member member : absent) cluster_.isolate(member, false);
  });
  for (const Member member : harmed_) cluster_.start(member);
  std::this_thread::sleep_for(400ms);
}

void Episode::corrupt() {
  Dice own(dice_.roll());
  harm_a_disk([&](std::uint8_t replica) {
    cluster_.kill(replica_member(replica));
    damage_files(cluster_.config().replicas[replica].data, own);
  });
}

void Episode::fill_disk() {
  const Member victim = a_replica();
  cluster_.kill(victim);
  if (!stage_.may_mount) return;
  const FullDisk disk(cluster_.config().replicas[victim.index].data);
  cluster_.start(victim);
  // It reuses its files, so it runs on until one must grow.
  for (int wait = 0; wait < 100 && cluster_.pid(victim) != 0; ++wait) {
    std::this_thread::sleep_for(20ms);
  }
  if (cluster_.pid(victim) == 0) fmt::print("     {}\n", cluster_.last_words(victim));
  cluster_.kill(victim);
}

void Episode::slow_disk() {
  const Member victim = a_replica();
  cluster_.delay_syncs(victim.index, dice_.between(20ms, 500ms));
  cures_.emplace_back([=, this] { cluster_.delay_syncs(victim.index, {}); });
}

void Episode::isolate() {
  const Member victim = a_server();
  cluster_.isolate(victim);
  cures_.emplace_back([=, this] { cluster_.isolate(victim, false); });
}

void Episode::deafen() {
  const Member victim = a_server();
  cluster_.deafen(victim);
  cures_.emplace_back([=, this] { cluster_.deafen(victim, false); });
}

void Episode::mute() {
  const Member victim = a_server();
  for (const Member other : server::members_of(cluster_.config())) block(victim, other);
}

// Between a replica and another server, in one direction or both.
void Episode::cut_link() {
  const Member one = a_replica();
  std::vector<nopaxos::Node> nodes = server::nodes_of(cluster_.config());
  std::erase_if(nodes, [](nopaxos::Node node) { return node.role == nopaxos::Role::kProxy; });
  const Member other = server::member_at(nodes[dice_.below(nodes.size())]);
  const auto directions = dice_.below(3);
  if (directions != 0) block(one, other);
  if (directions != 1) block(other, one);
}

// Each side has a sequencer, and the clients reach both.
void Episode::split() {
  const std::set<Member> minority{a_replica(), a_replica(), a_sequencer()};
  for (const Member outsider : server::members_of(cluster_.config())) {
    if (minority.contains(outsider)) continue;
    for (const Member insider : minority) {
      block(insider, outsider);
      block(outsider, insider);
    }
  }
}

// It lasts until the next episode sets the weather.
void Episode::storm() {
  cluster_.set_weather({.loss_percent = 15,
                        .loss_run = 3,
                        .duplicate_percent = 10,
                        .reorder_percent = 10,
                        .seed = dice_.roll()});
}

void Episode::kill_sequencer() { cluster_.kill(a_sequencer()); }

// With no controller to kill it, it wakes up believing that it still has its session.
void Episode::make_zombie() {
  kill_controllers();
  pause(a_sequencer());
}

void Episode::kill_controllers() {
  for (std::size_t i = 0; i < cluster_.config().controllers.size(); ++i) {
    cluster_.kill(controller_member(i));
  }
}

void Episode::pause_controller() {
  pause(controller_member(dice_.below(cluster_.config().controllers.size())));
}

void Episode::pause_client() { pause(stage_.clients[dice_.below(stage_.clients.size())]); }

// A fault must also be noticed while no client sends anything.
void Episode::strike_in_a_lull() {
  for (const server::Process& client : stage_.clients) pause(client);
  if (stage_.load) stage_.load->kill();  // A pause would not reach its workers.
  std::this_thread::sleep_for(400ms);
  static constexpr std::array kBlows{&Episode::kill_replica, &Episode::pause_replica,
                                     &Episode::isolate, &Episode::kill_sequencer,
                                     &Episode::make_zombie};
  (this->*kBlows[dice_.below(kBlows.size())])();
}

}  // namespace tidelock::audit
