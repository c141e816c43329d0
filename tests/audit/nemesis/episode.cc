#include "audit/nemesis/episode.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <ranges>

#include "audit/nemesis/disks.h"

namespace tidelock::audit {
namespace {

using server::controller_member;
using server::replica_member;
using server::sequencer_member;

constexpr std::uint8_t kReplicas = 5;
constexpr std::size_t kTolerated = 2;

}  // namespace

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
      {"pause-client", &Episode::pause_client},
  });
  return kAll;
}

bool Episode::tolerable() const {
  const std::size_t replicas = std::ranges::count(harmed_, Member::Role::kReplica, &Member::role);
  return !outage_ && replicas <= kTolerated && harmed_.size() - replicas <= 1;
}

std::string Episode::victims() const {
  std::string text;
  for (const Member member : harmed_) text += (text.empty() ? "" : ", ") + member.name();
  return text;
}

void Episode::heal() {
  for (const auto& cure : cures_ | std::views::reverse) {
    cure();
    dice_.sleep_up_to(20ms);
  }
  std::vector<Member> members = server::members_of(cluster_.config());
  std::ranges::rotate(members, members.begin() + std::ssize(members) * dice_.below(10) / 10);
  for (const Member member : members) {
    // One that has exited by itself stays down, and so fails the audit.
    if (!outage_ && !harmed_.contains(member) && member.role == Member::Role::kReplica) continue;
    cluster_.start(member);
    dice_.sleep_up_to(20ms);
  }
}

Member Episode::a_replica() {
  std::uint8_t index = dice_.below(kReplicas);
  if (dice_.one_in(2)) index = cluster_.status(30ms).leader().value_or(index);
  for (int tries = 0; tries < kReplicas && harmed_.contains(replica_member(index)); ++tries) {
    index = (index + 1) % kReplicas;
  }
  return *harmed_.insert(replica_member(index)).first;
}

Member Episode::a_sequencer() {
  std::uint8_t index = dice_.below(cluster_.config().sequencers.size());
  if (!dice_.one_in(5)) index = cluster_.status(30ms).active_sequencer().value_or(index);
  return *harmed_.insert(sequencer_member(index)).first;
}

// So that it also recovers in the midst of the other faults.
void Episode::perhaps_restart(Member member) {
  if (dice_.one_in(2)) cluster_.start(member);
}

void Episode::harm_a_disk(const std::function<void(std::uint8_t)>& harm) {
  const Member victim = a_replica();
  const bool lose_marker = dice_.one_in(2);
  if (stage_.forgetful_disks.size() < kTolerated || stage_.forgetful_disks.contains(victim.index)) {
    stage_.forgetful_disks.insert(victim.index);
    harm(victim.index);
  }
  lose_marker ? cluster_.reboot(victim.index) : cluster_.kill(victim);
  perhaps_restart(victim);
}

void Episode::pause(Member member) {
  cluster_.pause(member);
  cures_.emplace_back([=, this] { cluster_.resume(member); });
}

void Episode::block(Member from, Member to) {
  cluster_.block(from, to);
  cures_.emplace_back([=, this] { cluster_.block(from, to, false); });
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
  const std::vector<nopaxos::Node> nodes = server::nodes_of(cluster_.config());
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

void Episode::pause_client() {
  const server::Process& client = stage_.clients[dice_.below(stage_.clients.size())];
  client.signal(SIGSTOP);
  cures_.emplace_back([&client] { client.signal(SIGCONT); });
}

}  // namespace tidelock::audit
