#include "leases/logged_limits.h"

#include "wire/codec.h"

namespace tidelock::leases {
namespace {

nopaxos::ClusterConfig config_number_1(Limits limits, Millis ceiling, bool new_cluster) {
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

nopaxos::ClusterConfig first_config(const Limits& limits) {
  return config_number_1(limits, limits.max_ttl, false);
}

nopaxos::ClusterConfig founding_config(const Limits& limits) {
  return config_number_1(limits, limits.max_ttl, true);
}

nopaxos::ClusterConfig unfounded_config(const Limits& limits) {
  return config_number_1(limits, kUnknownTtl, true);
}

nopaxos::ClusterConfig upgraded_config(nopaxos::ClusterConfig present, const Limits& in_file) {
  if (present.version == nopaxos::kVersion1) return first_config(in_file);
  present.version = nopaxos::kLatestVersion;
  ++present.number;
  return present;
}

}  // namespace tidelock::leases
