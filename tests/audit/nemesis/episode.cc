#include "audit/nemesis/episode.h"

#include <algorithm>
#include <csignal>
#include <ranges>

namespace tidelock::audit {
namespace {

using server::replica_member;
using server::sequencer_member;

constexpr std::size_t kTolerated = 2;

}  // namespace

bool Episode::tolerable() const {
  const std::size_t replicas = std::ranges::count(harmed_, Member::Role::kReplica, &Member::role);
  // Any number of proxies may fail, since clients fall back on the sequencers.
  return !outage_ && replicas <= kTolerated &&
         std::ranges::count(harmed_, Member::Role::kSequencer, &Member::role) <= 1;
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
    const bool watched =
        member.role == Member::Role::kReplica || member.role == Member::Role::kProxy;
    if (!outage_ && !harmed_.contains(member) && watched) continue;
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

Member Episode::a_proxy() {
  return *harmed_.insert(server::proxy_member(dice_.below(cluster_.config().proxies.size()))).first;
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

void Episode::pause(const server::Process& client) {
  client.signal(SIGSTOP);
  cures_.emplace_back([&client] { client.signal(SIGCONT); });
}

void Episode::block(Member from, Member to) {
  cluster_.block(from, to);
  cures_.emplace_back([=, this] { cluster_.block(from, to, false); });
}

}  // namespace tidelock::audit
