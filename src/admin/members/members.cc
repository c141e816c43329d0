#include "admin/members/members.h"

#include <unistd.h>

#include <span>

#include "admin/moves.h"
#include "admin/operator.h"
#include "base/error.h"
#include "net/clock.h"

namespace tidelock::server {

std::optional<nopaxos::MemberList> committed_members(const config::Config& file,
                                                     Duration for_names) {
  const Instant names_by = net::now() + for_names;
  const auto ask = [&](const config::Config& servers) {
    return Operator(servers, 0s).ask_for_members(names_by - net::now());
  };
  std::optional members = ask(file);
  // Spares may have replaced every replica in the file. Each answers only in its own place.
  for (const config::Spare& spare : file.spares) {
    if (members || spare.vacant()) continue;
    config::Config in_every_place = file;
    in_every_place.replicas.assign(nopaxos::kMaxReplicas, spare.machine);
    in_every_place.sequencers.clear();
    in_every_place.proxies.clear();
    members = ask(in_every_place);
  }
  return members;
}

config::Config with_present_members(const config::Config& file, Duration for_names) {
  const std::optional members = committed_members(file, for_names);
  return members ? config::with_members(file, *members) : file;
}

config::Config as_running(const config::Config& file) {
  const std::optional members = committed_members(file);
  if (!members) return file;
  const config::Config listed = config::with_members(file, *members);
  return with_moves(listed, find_moves(listed));
}

bool was_removed(Member member, const config::Config& file) {
  using enum Member::Role;
  if (exists(member, file)) return false;
  const bool may_ask = member.role != kController && ::access(file.cluster_key.c_str(), R_OK) == 0;
  const std::optional committed = may_ask ? committed_members(file) : std::nullopt;
  if (committed && member.role == kProxy && member.index < nopaxos::kMaxProxies) {
    return (committed->removed_proxies >> member.index & 1) != 0;
  }
  if (committed && member.role != kProxy) {
    using MemberEntries = std::span<const nopaxos::MemberEntry>;
    const MemberEntries entries =
        member.role == kReplica ? MemberEntries(committed->replicas) : committed->sequencers;
    if (member.index >= entries.size() || !entries[member.index].address.empty()) return false;
    if (entries[member.index].id != nopaxos::MemberId{}) return true;
  }
  return vacancies_of(file).contains(member) ||
         (member.role == kReplica && member.index < file.protocol.group.replicas);
}

void require_founders(const config::Config& config) {
  if (config.members_version == nopaxos::MembersVersion{}) return;
  throw Error(
      "this configuration is of a cluster whose members have changed, so nothing was made. A "
      "replica joins that cluster with an empty data directory. For a new cluster, delete the "
      "[members] table, every `id`, and the replicas' `index` lines, and list 3, 5 or 7 replicas");
}

}  // namespace tidelock::server
