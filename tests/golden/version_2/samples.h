// Values of cluster version 2 that several golden files contain, in the manner of ../samples.h.
#pragma once

#include "golden/samples.h"

namespace tidelock::golden {

inline constexpr nopaxos::Membership kGroup{
    .voters = kReached, .learners = {false, true}, .version = {81}};
inline constexpr nopaxos::DiskEvidence kEvidence{
    .vouchers = kReached, .marked = true, .trusts_synced = false};

inline nopaxos::MemberList sample_members() {
  nopaxos::MemberList list{.group = kGroup, .made_in = kView, .removed_proxies = 82, .proxies = 83};
  list.replicas[6] = {.id = {84}, .address = "replica:1", .zone = "a"};
  list.sequencers[3] = {.id = {85}, .address = "peer:2", .client_address = "client:3", .zone = "b"};
  return list;
}

inline nopaxos::ClusterConfig sample_config() {
  return {
      .version = GOLDEN_VERSION, .number = {86}, .members = sample_members(), .limits = "limits"};
}

}  // namespace tidelock::golden
