#include "admin/limit_change.h"

#include <algorithm>

#include "admin/init.h"
#include "admin/reconfiguration.h"
#include "admin/ttl_record.h"
#include "config/limit_keys.h"
#include "seal/key_file.h"
#include "wire/codec.h"

namespace tidelock::server {
namespace {

constexpr Duration kCeilingPatience = 10s;

void log_limits(Operator& admin, nopaxos::ClusterConfig& config,
                const leases::LoggedLimits& limits) {
  ++config.number;
  config.limits = wire::encode(limits);
  change_config(admin, config);
}

void require_every_replica_in_view(Operator& admin) {
  const auto absent = [](const ClusterStatus& status) {
    std::vector<std::uint8_t> indexes;
    for (const std::uint8_t index : status.indexes(Member::Role::kReplica)) {
      if (!status.in_view(index)) indexes.push_back(index);
    }
    return indexes;
  };
  const std::vector<std::uint8_t> missing =
      absent(admin.await([&](const ClusterStatus& now) { return absent(now).empty(); }, 2s));
  if (missing.empty()) return;
  throw ChangeFailed(
      ChangeFailed::Kind::kRefused,
      fmt::format("every replica must record a longer max_ttl, since a recovery from any one disk "
                  "has to wait it out; nothing was changed. First bring back {}",
                  names_of(Member::Role::kReplica, missing)));
}

// Until then a lease may be held that is longer than any max_ttl in this cluster's log.
bool has_outlasted_predecessors(Operator& admin) {
  const ClusterStatus status = admin.await_service();
  return status.serving() && status.replicas[*status.leader()]->grants_in == 0s;
}

}  // namespace

leases::LoggedLimits limits_of(const ReplicaReport& replica, const config::Config& config) {
  return replica.config.limits.value_or(leases::LoggedLimits{config.limits, config.limits.max_ttl});
}

leases::Millis longest_possible_ttl(const ClusterStatus& status, const config::Config& config) {
  const leases::Millis at_init(seal::read_keyring(config.cluster_key).max_ttl_ms);
  leases::Millis longest = std::max({config.limits.max_ttl, at_init, earlier_max_ttl(config)});
  for (const std::optional<ReplicaReport>& replica : status.replicas) {
    if (!replica || !replica->config.limits) continue;
    const auto waits = std::chrono::ceil<leases::Millis>(replica->grants_in);
    longest = std::max({longest, replica->config.limits->ttl_ceiling, leases::outlasted_by(waits)});
  }
  // Even a verified disk may have missed a raise, since its replica may have been removed first.
  return ttl_to_outlast(longest, config, lineage_of(config));
}

leases::Limits change_limit(Operator& admin, const config::Config& config, std::string_view name,
                            std::string_view value, OtherRecord other) {
  nopaxos::ClusterConfig logged = read_config(admin);
  const leases::LoggedLimits before = leases::logged_limits(logged).value();
  leases::LoggedLimits after = before;
  config::set_limit(after.in_force, name, value);
  const TtlRecord record(config);
  const Lineage cluster = lineage_of(config);
  // A cluster may do without a record, since every recovery then waits for the operator.
  const bool none_elsewhere = other == OtherRecord::kIsGone;
  const bool has_record = record.longest_ttl(cluster).has_value();
  if (after.in_force.max_ttl > before.ttl_ceiling && !has_record && !none_elsewhere) {
    throw ChangeFailed(
        ChangeFailed::Kind::kRefused,
        fmt::format("nothing was changed: a recovery trusts this cluster's {}, which is not here. "
                    "Run this where `init` or `restore` made that file. Add --record-is-gone only "
                    "if no machine has one. IF THIS CLUSTER WAS RESTORED, THOSE OF THE CLUSTERS "
                    "BEFORE IT COUNT TOO: delete them first",
                    record.file().filename().string()));
  }

  // The entry that allows longer leases may itself be lost in a disaster. So the longer wait is
  // first recorded in every place that a recovery reads.
  after.ttl_ceiling = std::max(before.ttl_ceiling, after.in_force.max_ttl);
  if (after.in_force.max_ttl > before.in_force.max_ttl) {
    require_every_replica_in_view(admin);
    if (after.ttl_ceiling != before.ttl_ceiling) {
      if (has_record) record.cover(cluster, after.ttl_ceiling);
      if (record.is_writable()) record_max_ttl(config, after.ttl_ceiling);
      log_limits(admin, logged, {before.in_force, after.ttl_ceiling});
    }
    await_every_replica(admin, logged.number, kCeilingPatience,
                        "max_ttl is unchanged, so run this again");
  }
  if (after != before) log_limits(admin, logged, after);
  // A new record comes last, so that after any failure it is still true that no machine has one.
  if (none_elsewhere && record.is_writable() && has_outlasted_predecessors(admin)) {
    record_max_ttl(config, after.ttl_ceiling);  // `init` takes its absence for an operator's word.
    record.cover(cluster, after.ttl_ceiling);
  }
  return before.in_force;
}

}  // namespace tidelock::server
