#pragma once

#include <absl/container/inlined_vector.h>

#include <functional>

#include "base/check.h"
#include "base/entropy.h"
#include "nopaxos/agenda.h"
#include "nopaxos/events.h"
#include "nopaxos/health/failure_detector.h"
#include "nopaxos/network.h"
#include "nopaxos/settings.h"
#include "nopaxos/urgency.h"
#include "protocol/trusted_disks.h"

namespace tidelock::nopaxos {

// What all the parts of one replica share.
struct Context {
  ReplicaIndex self;
  Incarnation incarnation;
  Home home;
  Settings settings;
  Network& network;
  Entropy entropy;
  // Its time stands still while the process does not run, so that a replica that was paused does
  // not blame the silence on others.
  Agenda agenda;
  Instant real_time;
  // For limits that safety rests on. Unlike `real_time`, it runs on in a suspended machine.
  std::function<Instant()> now_counting_suspend;
  Events events;
  FailureDetector detector{self, settings, agenda, entropy};
  Membership group = settings.group;  // At the end of the log.
  Membership heard_of{};  // The latest that any server knows to be committed. The log may lack it.
  TrustedDisks trusted_disks{};  // An operator's order, kept in memory only.
  Instant trusted_until{};       // Counting suspension.
  Urgency urgency{};

  [[nodiscard]] Instant now() const { return agenda.now(); }
  [[nodiscard]] const Timing& timing() const { return detector.timing(); }
  [[nodiscard]] Duration timeout() const { return timing().timeout; }
  [[nodiscard]] TrustedDisk trusted_disk(ReplicaIndex place) const {
    return now_counting_suspend() < trusted_until ? trusted_disks[place] : TrustedDisk{};
  }

  [[nodiscard]] const Membership& newest_group() const {
    return heard_of.version > group.version ? heard_of : group;
  }
  [[nodiscard]] bool is_peer(ReplicaIndex place) const {
    return place != self && newest_group().has(place);
  }
  void for_each_peer(auto visit) const {
    for (ReplicaIndex peer = 0; peer < kMaxReplicas; ++peer) {
      if (is_peer(peer)) visit(peer);
    }
  }
  void send(ReplicaIndex peer, const Message& message) const {
    network.send(replica_node(peer), message);
  }
  void broadcast(const Message& message) const {
    for_each_peer([&](ReplicaIndex peer) { send(peer, message); });
  }
  // Whom to ask for bulk data: each peer in turn, the busy leader last.
  [[nodiscard]] auto donors(ReplicaIndex leader) const {
    absl::InlinedVector<ReplicaIndex, kMaxReplicas> all;
    for (std::size_t step = 1; step <= kMaxReplicas; ++step) {
      const auto place = static_cast<ReplicaIndex>((leader + step) % kMaxReplicas);
      if (is_peer(place) || (place == leader && place != self)) all.push_back(place);
    }
    return all;
  }
  [[nodiscard]] ReplicaIndex donor(unsigned attempt, ReplicaIndex leader) const {
    const auto all = donors(leader);
    check(!all.empty(), "only a replica with peers asks one");
    return all[attempt % all.size()];
  }
};

}  // namespace tidelock::nopaxos
