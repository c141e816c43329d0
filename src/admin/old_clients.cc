#include "admin/old_clients.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <vector>

#include "admin/host_text.h"

namespace tidelock::server {

std::string describe_old_clients(const ClusterStatus& status,
                                 std::span<const leases::Principal> principals) {
  frontend::Stats all;
  for (const FrontendReport* report : status.frontends()) all += report->stats;
  if (all.old_clients == 0) return {};

  std::vector<std::string> parts;
  std::uint64_t unnamed = all.old_clients;
  for (const frontend::Usage& host : all.old_client_hosts) {
    std::string name = std::to_string(host.principal);
    for (const leases::Principal& principal : principals) {
      if (leases::principal_of(principal.credential) == host.principal) name = principal.name;
    }
    parts.push_back(fmt::format("{} (principal {})", host_text(host.host), name));
    unnamed -= host.rate;
  }
  if (unnamed > 0) parts.emplace_back("and more hosts");
  return fmt::format(
      "clients of release 0.2, which cannot follow a change of replicas, are connected "
      "from {}; upgrade or stop them first (a stopped one can stay listed for up to 5 minutes)",
      absl::StrJoin(parts, ", "));
}

bool may_hide_old_clients(const ClusterStatus& status) {
  const std::optional leader = status.leader();
  if (!leader || !status.replicas[*leader]->may_have_old_clients) return false;
  const auto is_unsure = [](const auto& report) {
    return report && !report->peers.frontends_steady;
  };
  const auto is_silent_frontend = [&](Member one) {
    return one.role != Member::Role::kReplica && (!status.lists(one) || !status.process(one));
  };
  const auto hears_a_silent_one = [&](const PeersReport* report) {
    return std::ranges::any_of(members_in(report->heard), is_silent_frontend);
  };
  return status.frontends().empty() || is_unsure(status.replicas[*leader]) ||
         std::ranges::any_of(status.sequencers, is_unsure) ||
         std::ranges::any_of(status.proxies, is_unsure) ||
         std::ranges::any_of(status.all_peers(), hears_a_silent_one);
}

}  // namespace tidelock::server
