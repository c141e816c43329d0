#include "admin/members/spare_policy.h"

#include <algorithm>
#include <utility>

namespace tidelock::server {

// Only time in which the group was seen to serve counts, so no outage and no pause of the spare
// condemns a replica.
void SparePolicy::time_absences(const ClusterStatus& status, const config::Config& config,
                                Instant now) {
  constexpr Duration kLongestStep = 2s;
  const Duration step = std::min(now - std::exchange(observed_at_, now), kLongestStep);
  for (const std::uint8_t index : status.indexes(Member::Role::kReplica)) {
    const bool heard = std::ranges::any_of(status.replicas, [&](const auto& peer) {
      return peer && peer->hears[index] != nopaxos::Incarnation{} &&
             (peer->peers.strangers.value_or(0) >> index & 1) == 0;
    });
    Absence& absence = absences_[index];
    const nopaxos::MemberId member = config.replicas[index].id;
    if (heard || status.replicas[index] || absence.member != member) {
      absence = {member};
    } else if (status.serving_as_reported()) {
      absence.length = absence.length ? *absence.length + step : 0s;
    }
  }
}

bool SparePolicy::dead_for(std::uint8_t replica, Duration time) const {
  return absences_[replica].length >= time;
}

std::optional<std::uint8_t> SparePolicy::observe(const ClusterStatus& status,
                                                 const config::Config& config, Instant now) {
  time_absences(status, config, now);
  const nopaxos::Membership group = status.group();
  if (!status.serving_as_reported() || group.version != config.members_version) return std::nullopt;
  const auto if_dead_spare = [&](std::uint8_t index) -> std::optional<std::uint8_t> {
    const bool is_spare = std::ranges::any_of(config.spares, [&](const config::Spare& other) {
      return other.machine.address == config.replicas[index].address;
    });
    return is_spare && dead_for(index, spare_.replace_after) ? std::optional(index) : std::nullopt;
  };
  if (const std::optional learner = group.learner()) return if_dead_spare(*learner);
  const std::vector<std::uint8_t> voters = status.indexes(Member::Role::kReplica);
  // An even group is half way through a replacement, or an operator's change.
  if (group.size() % 2 == 0) {
    return if_dead_spare(std::ranges::max(
        voters, {}, [&](std::uint8_t index) { return config.replicas[index].id; }));
  }

  const auto zone = [&](std::uint8_t index) { return config.replicas[index].zone; };
  const auto voters_in = [&](const std::string& name) {
    return std::ranges::count(voters, name, zone);
  };
  const std::string& own_zone = spare_.machine.zone;
  for (const std::uint8_t index : voters) {
    if (zone(index) == own_zone && dead_for(index, spare_.replace_after)) return index;
  }
  // A spare in the dead replica's own zone goes first.
  for (const std::uint8_t index : voters) {
    if (voters_in(own_zone) < voters_in(zone(index)) && dead_for(index, 2 * spare_.replace_after)) {
      return index;
    }
  }
  return std::nullopt;
}

}  // namespace tidelock::server
