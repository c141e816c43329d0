#include "leases/logged_limits.h"

#include "wire/codec.h"

namespace tidelock::leases {
namespace {

nopaxos::ClusterConfig config_number_1(Limits limits, bool new_cluster) {
  const bool waits_longer = new_cluster && limits.grants_from > outlasting(limits.max_ttl);
  const Millis ceiling = waits_longer ? outlasted_by(limits.grants_from) : limits.max_ttl;
  limits.counts_from = 0;
  limits.grants_from = {};
  return {.version = nopaxos::kLatestVersion,
          .number = {1},
          .limits = wire::encode(LoggedLimits{limits, ceiling, new_cluster})};
}

}  // namespace

std::optional<LoggedLimits> logged_limits(const nopaxos::ClusterConfig& config) {
  return wire::decode<LoggedLimits>(config.limits);
}

nopaxos::ClusterConfig first_config(const Limits& limits) { return config_number_1(limits, false); }

nopaxos::ClusterConfig founding_config(const Limits& limits) {
  return config_number_1(limits, true);
}

nopaxos::ClusterConfig upgraded_config(nopaxos::ClusterConfig present, const Limits& in_file) {
  if (present.version == nopaxos::kVersion1) return first_config(in_file);
  present.version = nopaxos::kLatestVersion;
  ++present.number;
  return present;
}

}  // namespace tidelock::leases
