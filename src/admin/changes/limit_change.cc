#include "admin/changes/limit_change.h"

#include <algorithm>

#include "admin/changes/reconfiguration.h"
#include "admin/founding/init.h"
#include "config/limit_keys.h"
#include "seal/key_file.h"
#include "server/old_ttl_record.h"
#include "wire/codec.h"

namespace tidelock::server {
namespace {

constexpr Duration kCeilingTimeout = 10s;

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
                  "should know of it; nothing was changed. First bring back {}",
                  names_of(Member::Role::kReplica, missing)));
}

}  // namespace

leases::LoggedLimits limits_of(const ReplicaReport& replica, const config::Config& config) {
  return replica.config.limits.value_or(leases::LoggedLimits{config.limits, config.limits.max_ttl});
}

leases::Millis highest_known_max_ttl(const ClusterStatus& status, const config::Config& config) {
  const leases::Millis at_init(seal::read_keyring(config.cluster_key).max_ttl_ms);
  leases::Millis longest = std::max({config.limits.max_ttl, at_init, earlier_max_ttl(config)});
  for (const std::optional<ReplicaReport>& replica : status.replicas) {
    if (!replica || !replica->config.limits) continue;
    longest = std::max(longest, replica->config.limits->highest_max_ttl());
  }
  return longest;
}

leases::Limits change_limit(Operator& admin, const config::Config& config, std::string_view name,
                            std::string_view value) {
  nopaxos::ClusterConfig logged = read_config(admin);
  leases::LoggedLimits before = leases::logged_limits(logged).value();
  before.ttl_ceiling = before.highest_max_ttl();
  leases::LoggedLimits after = before;
  config::set_limit(after.in_force, name, value);

  // The entry that allows longer leases may itself be lost in a disaster. So every disk learns of
  // them first, and can remind the operator who must state the longest TTL.
  after.ttl_ceiling = std::max(before.ttl_ceiling, after.in_force.max_ttl);
  if (after.in_force.max_ttl > before.in_force.max_ttl) {
    require_every_replica_in_view(admin);
    if (after.ttl_ceiling != before.ttl_ceiling) {
      discard_ttl_record(config);
      note_max_ttl(config, after.ttl_ceiling);
      log_limits(admin, logged, {before.in_force, after.ttl_ceiling});
    }
    await_every_replica(admin, logged.number, kCeilingTimeout,
                        "max_ttl is unchanged, so run this again");
  }
  if (after != before) log_limits(admin, logged, after);
  return before.in_force;
}

}  // namespace tidelock::server
