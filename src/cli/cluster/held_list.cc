#include "cli/cluster/held_list.h"

#include <algorithm>

#include "cli/cluster/held_commits.h"
#include "config/limit_keys.h"
#include "leases/logged_limits.h"

namespace tidelock::cli {
namespace {

// The rights are those that the source's state had, as a help in stating them again.
Json describe_principal(const Bytes& name, const std::vector<leases::Principal>& accounts) {
  Json rights = Json::array();
  if (const auto account = std::ranges::find(accounts, name, &leases::Principal::name);
      account != accounts.end()) {
    for (const auto& [right, prefix] : account->policy.permits) {
      rights.push_back({{"right", leases::name(right)}, {"prefix", prefix}});
    }
  }
  return {{"name", name}, {"may_have_had", rights}};
}

Json describe_limits(std::span<const leases::Tail> tails, const nopaxos::ClusterConfig& held) {
  Json lowered = Json::array();
  const std::optional kept = leases::logged_limits(held);
  for (const nopaxos::ClusterConfig& config : leases::possible_configs(tails)) {
    const std::optional its = leases::logged_limits(config);
    if (!its || !kept) continue;
    const std::vector now = config::named_limits(kept->in_force);
    const std::vector then = config::named_limits(its->in_force);
    for (std::size_t i = 0; i < now.size(); ++i) {
      const Json limit{
          {"name", now[i].name}, {"is", now[i].text()}, {"may_have_been", then[i].text()}};
      if (now[i] != then[i] && std::ranges::count(lowered, limit) == 0) lowered.push_back(limit);
    }
  }
  return lowered;
}

}  // namespace

HeldList::HeldList(std::span<const leases::Tail> tails, const leases::Holds& holds)
    : json_{{"cordons", Json::array()},
            {"principals", Json::array()},
            {"limits", describe_limits(tails, holds.config)},
            {"removed", Json::array()}} {
  for (const leases::Cordon& cordon : holds.cordons) json_["cordons"].push_back(cordon.name);
  for (const Bytes& name : holds.principals) {
    json_["principals"].push_back(describe_principal(name, tails.front().accounts));
  }
  for (const auto& [principal, time] : leases::doubted_rival_times(tails)) {
    json_["rival_times"].push_back({{"name", principal}, {"may_have_been_ms", time.count()}});
  }
  for (const leases::RecordWrite& change : leases::doubted_space_changes(tails)) {
    json_["spaces"].push_back(space_change_json(change));
  }
}

std::string HeldList::text() const {
  std::string text;
  const auto list = [&](const char* kind, std::string_view heading) {
    if (!json_.contains(kind) || json_[kind].empty()) return;
    text += fmt::format("{}:\n", heading);
    for (const Json& item : json_[kind]) {
      text += fmt::format("  {}\n", item.dump(-1, ' ', false, Json::error_handler_t::replace));
    }
  };
  list("cordons",
       "These names get a cordon. Lift each that you do not want with `tidelock uncordon`");
  list("principals",
       "These principals lose their keys and their rights. For each, state its rights and check "
       "its quotas with `tidelock set-principal`, and get its new key with `tidelock "
       "write-principal-key`; or run `tidelock revoke-principal`");
  list("rival_times",
       "These principals' rival times may be other than was confirmed. Check each with `tidelock "
       "rival-time`");
  list("spaces", "These changes of spaces are not applied, though some were confirmed");
  list("limits",
       "These limits get the lowest of their values. Change that with `tidelock set-limit`");
  list("removed", "These servers stay removed");
  list("added", "These servers stay members");
  list("leaving",
       "This replica was removed, but the cluster goes on from its disk. The command removes it "
       "again once the others serve; if that fails, run `tidelock remove-replica`");
  list("commits",
       "The records may lack the commits in this file, though some were confirmed. Go through it "
       "before you confirm any key; see docs/records.md");
  list("earlier",
       "What an unfinished run listed is still held. Go through its file too, if it wrote one");
  list("replaced",
       "These disks were of another history, so their spaces, principals and cordons are dropped");
  if (text.empty()) return text;
  return "Only the lost disks knew whether the last writes were saved, so what they touch is "
         "held.\n" +
         text;
}

}  // namespace tidelock::cli
