#include "admin/status/zones.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "config/members.h"

namespace tidelock::server {
namespace {

ZoneOutlook::Zone judge_zone(const std::string& name, const config::Config& config,
                             const nopaxos::Membership& group, auto is_ready) {
  ZoneOutlook::Zone zone{name};
  std::size_t voters_left = 0;
  std::set<Member::Role> roles;
  std::set<Member::Role> roles_left;
  for (const Member member : members_of(config)) {
    const std::string its_zone = zone_of(member, config);
    const bool is_voter = member.role == Member::Role::kReplica && group.voters[member.index];
    zone.voters += is_voter && its_zone == name;
    roles.insert(member.role);
    if (its_zone.empty() || its_zone == name || !is_ready(member)) continue;
    voters_left += is_voter;
    roles_left.insert(member.role);
  }
  if (voters_left < group.majority()) {
    zone.shortfall = fmt::format("{} of the {} voters needed", voters_left, group.majority());
  } else if (!roles_left.contains(Member::Role::kSequencer)) {
    zone.shortfall = "no sequencer";
  } else if (roles.contains(Member::Role::kProxy) && !roles_left.contains(Member::Role::kProxy)) {
    zone.shortfall = "no proxy";  // A client's file may list only proxies.
  }
  return zone;
}

ZoneOutlook judge_zones(const config::Config& config, const nopaxos::Membership& group,
                        auto is_ready) {
  std::set<std::string> names;
  for (const Member member : members_of(config)) names.insert(zone_of(member, config));
  names.erase("");
  ZoneOutlook outlook;
  for (const std::string& name : names) {
    outlook.zones.push_back(judge_zone(name, config, group, is_ready));
  }
  return outlook;
}

}  // namespace

std::string zone_of(Member member, const config::Config& config) {
  if (member.role == Member::Role::kReplica) return config.replicas.at(member.index).zone;
  if (member.role == Member::Role::kSequencer) return config.sequencers.at(member.index).zone;
  return member.role == Member::Role::kProxy ? config.proxies.at(member.index).zone : "";
}

std::optional<bool> ZoneOutlook::survives() const {
  if (zones.empty()) return std::nullopt;
  return std::ranges::all_of(zones, [](const Zone& zone) { return zone.shortfall.empty(); });
}

std::string ZoneOutlook::summary() const {
  if (survives() == true) return fmt::format("any one of the {} zones could be lost", zones.size());
  std::vector<std::string> risks;
  for (const Zone& zone : zones) {
    if (zone.shortfall.empty()) continue;
    risks.push_back(fmt::format("the loss of zone {} would leave {}", zone.name, zone.shortfall));
  }
  return fmt::format("{}", fmt::join(risks, "; "));
}

ZoneOutlook zone_outlook(const ClusterStatus& status, const config::Config& config) {
  return judge_zones(config, status.group(), [&](Member member) {
    if (status.leaving(member)) return false;
    if (member.role == Member::Role::kReplica) return status.votes(member.index);
    if (member.role == Member::Role::kProxy) return status.in_service(member);
    return member.role == Member::Role::kSequencer && status.sequencer_ready(member.index);
  });
}

ZoneOutlook zone_outlook(const config::Config& config) {
  return judge_zones(config, config::list_members(config).group, [](Member) { return true; });
}

}  // namespace tidelock::server
