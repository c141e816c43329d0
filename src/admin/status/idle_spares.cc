#include "admin/status/idle_spares.h"

#include <algorithm>

namespace tidelock::server {

std::optional<Member> replica_at(const net::HostPort& address, const config::Config& config) {
  const auto found = std::ranges::find(config.replicas, address, &config::Replica::address);
  if (found == config.replicas.end()) return std::nullopt;
  return replica_member(found - config.replicas.begin());
}

std::vector<std::uint8_t> spares_without(seal::Fingerprint keys, const ClusterStatus& status,
                                         const config::Config& config) {
  std::uint16_t without = 0;
  for (const std::optional<ReplicaReport>& report : status.replicas) {
    if (!report || !report->spares || report->process.keys != keys) continue;
    without |= report->spares->with_other_keys;
  }
  std::vector<std::uint8_t> lacking;
  for (std::uint8_t index = 0; index < config::kMaxSpares; ++index) {
    const bool is_listed = index < config.spares.size() && !config.spares[index].vacant();
    if (is_listed && replica_at(config.spares[index].machine.address, config)) continue;
    if ((without >> index & 1) != 0) lacking.push_back(index);
  }
  return lacking;
}

std::vector<std::uint8_t> unheard_spares(const ClusterStatus& status,
                                         const config::Config& config) {
  std::uint16_t heard = 0;
  for (const std::optional<ReplicaReport>& report : status.replicas) {
    if (!report || !report->spares) continue;
    heard |= report->spares->with_its_keys | report->spares->with_other_keys;
  }
  std::vector<std::uint8_t> unheard;
  for (std::size_t index = 0; index < config.spares.size(); ++index) {
    const config::Spare& spare = config.spares[index];
    if (spare.vacant() || replica_at(spare.machine.address, config)) continue;
    if ((heard >> index & 1) == 0) unheard.push_back(index);
  }
  return unheard;
}

}  // namespace tidelock::server
