// The simulated operator's `tidelock add-replica` and `remove-replica`, and the sweep that gives
// those orders during a storm.
#pragma once

#include <string_view>

#include "sim/cluster.h"

namespace tidelock::sim {

inline constexpr std::string_view kResizingTrial = "resizing";
inline constexpr std::string_view kReplacingTrial = "replacing";  // Additions are spares'.

// What the machine that takes a place starts with.
enum class Recruit : std::uint8_t { kEmptyDisk, kOtherMachine, kFormerDisk };

// The membership in the committed log.
[[nodiscard]] nopaxos::Membership committed_group(Cluster& cluster);

// Each gives one order to the last leader, and returns at once.
// A spare names the voter that it `replaces`.
std::optional<nopaxos::ConfigRefusal> order_group(
    Cluster& cluster, nopaxos::Membership next, std::optional<nopaxos::ReplicaIndex> replaces = {});
std::optional<nopaxos::ConfigRefusal> order_addition(
    Cluster& cluster, nopaxos::ReplicaIndex place,
    std::optional<nopaxos::ReplicaIndex> replaces = {});
std::optional<nopaxos::ConfigRefusal> order_removal(Cluster& cluster, nopaxos::ReplicaIndex place);
// Starts the learner in `place`, with the configuration file that the addition wrote.
void start_recruit(Cluster& cluster, nopaxos::ReplicaIndex place, Recruit recruit);

// These return once the replica votes, or its removal is committed. A removed one is left running.
void add_replica(Cluster& cluster, nopaxos::ReplicaIndex place,
                 Recruit recruit = Recruit::kEmptyDisk);
void remove_replica(Cluster& cluster, nopaxos::ReplicaIndex place);

void live_while_resizing(Cluster& cluster);

}  // namespace tidelock::sim
