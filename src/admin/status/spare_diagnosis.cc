#include "admin/status/spare_diagnosis.h"

#include <fmt/format.h>

#include "admin/status/zones.h"

namespace tidelock::server {
namespace {

std::string names_of_replicas(const nopaxos::ReplicaSet& replicas) {
  std::vector<std::uint8_t> indexes;
  for (std::uint8_t index = 0; index < nopaxos::kMaxReplicas; ++index) {
    if (replicas[index]) indexes.push_back(index);
  }
  return names_of(Member::Role::kReplica, indexes);
}

void diagnose_replica(const ClusterStatus& status, std::uint8_t index,
                      std::vector<Finding>& findings) {
  const nopaxos::ReplicaStatus& replica = status.replicas[index]->status;
  if (status.in_view(index) && replica.votes_late) {
    findings.push_back({fmt::format("replica {} gives its votes late or never", index),
                        "if this lasts, check its disk, and then its network"});
  }
  if (status.in_view(index) && (replica.rebuilding || replica.executes_late)) {
    findings.push_back({fmt::format("replica {} is behind in executing its log", index),
                        "it could not lead at once; if this lasts, check its CPU and its disk"});
  }
  if (status.parked(index) && !status.has_quorum()) {
    findings.push_back({fmt::format("replica {} was stopped cleanly, and counts again beside {}{}",
                                    index, replica.evidence.marked ? "any of " : "",
                                    names_of_replicas(replica.evidence.vouchers)),
                        "start those that are down, and reboot none of them"});
  }
  if (replica.differs_from != nopaxos::ReplicaSet{}) {
    findings.push_back(
        {fmt::format("the state of replica {} differs from that of {}", index,
                     names_of_replicas(replica.differs_from)),
         "a wrong replica stops once a majority contradicts it, so start any that is "
         "down; see docs/upgrades.md"});
  }
  if (const auto unheard = status.unheard_by(index); !unheard.empty()) {
    findings.push_back({fmt::format("replica {} does not hear {}, and an election may need that",
                                    index, names_of(Member::Role::kReplica, unheard)),
                        "if this lasts, check that datagrams of 1500 bytes pass between them, and "
                        "that every server has its present address"});
  }
}

void diagnose_trust_setting(const ClusterStatus& status, const config::Config& config,
                            std::vector<Finding>& findings) {
  std::vector<std::uint8_t> others;
  for (const std::uint8_t index : status.indexes(Member::Role::kReplica)) {
    if (status.in_view(index) && status.replicas[index]->status.evidence.trusts_synced !=
                                     config.protocol.trust_synced_disks) {
      others.push_back(index);
    }
  }
  if (others.empty()) return;
  findings.push_back(
      {fmt::format("trust_synced_disks is {} in this configuration, but not on {}",
                   config.protocol.trust_synced_disks, names_of(Member::Role::kReplica, others)),
       "give every replica the same setting, and restart them one at a time; after an upgrade it "
       "also needs `tidelock upgrade finalize`"});
}

void diagnose_zones(const ClusterStatus& status, const config::Config& config,
                    std::vector<Finding>& findings) {
  const ZoneOutlook outlook = zone_outlook(status, config);
  if (!status.serving_as_reported() || outlook.survives() != false) return;
  findings.push_back(
      {outlook.summary(), zone_outlook(config).survives() == true
                              ? "bring back the servers that are down, or replace them"
                              : "give every server a zone, and spread them; see docs/zones.md"});
}

}  // namespace

std::vector<Finding> diagnose_spares(const ClusterStatus& status, const config::Config& config) {
  std::vector<Finding> findings;
  diagnose_trust_setting(status, config, findings);
  for (const Member member : members_of(config)) {
    if (member.role == Member::Role::kProxy || !status.process(member)) continue;
    if (member.role == Member::Role::kReplica) diagnose_replica(status, member.index, findings);
    if (status.leaving(member)) {
      findings.push_back({member.name() + " has had SIGTERM, and is about to exit",
                          "stop no other server until it is back"});
    }
  }
  if (const std::vector sequencers = status.indexes(Member::Role::kSequencer);
      sequencers.size() == 1) {
    findings.push_back({fmt::format("sequencer {} has no standby, so stopping it stops the service",
                                    sequencers.front()),
                        "add a second one with `tidelock add-sequencer`"});
  }
  diagnose_zones(status, config, findings);
  return findings;
}

}  // namespace tidelock::server
