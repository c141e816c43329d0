#include "admin/members/member_change.h"

#include <algorithm>

#include "admin/members/members.h"
#include "admin/moves.h"
#include "admin/status/diagnosis.h"
#include "admin/status/zones.h"
#include "config/members.h"
#include "wire/codec.h"

namespace tidelock::server {
namespace {

constexpr Duration kMemberStepTimeout = 10s;

template <class... Args>
ChangeFailed member_refusal(fmt::format_string<Args...> why, Args&&... args) {
  return {ChangeFailed::Kind::kRefused,
          "nothing was changed: " + fmt::format(why, std::forward<Args>(args)...)};
}

template <class Server>
void put_in_place(std::vector<Server>& servers, std::size_t index, const Server& server) {
  servers.resize(std::max(servers.size(), index + 1));
  servers[index] = server;
}

std::uint64_t bit_of(Member proxy) { return std::uint64_t{1} << proxy.index; }

// Only a proxy itself can say whether it has old clients. The result is good only for asking them.
config::Config with_running_proxies(const config::Config& listed) {
  config::Config all = listed;
  Operator admin(listed);
  for (const std::uint8_t index : admin.survey(admin.survey_timeout()).unlisted_proxies()) {
    if (const std::optional address = admin.locate_proxy(index)) {
      put_in_place(all.proxies, index, {*address, *address});
    }
  }
  return all;
}

}  // namespace

MemberChange::MemberChange(const config::Config& file)
    : before_(with_present_members(file)),
      surveyed_(with_running_proxies(with_moves(before_, find_moves(before_)))),
      logged_(read_config(admin_)),
      status_(admin_.await(&ClusterStatus::serving, kMemberStepTimeout)),
      group_(logged_.members.group_or(before_.protocol.group)),
      next_(config::seed_members(logged_.members, before_)) {
  if (!status_.serving()) {
    throw ChangeFailed(ChangeFailed::Kind::kUnavailable,
                       "the cluster is not serving: " + diagnose(status_, before_).front().problem);
  }
  if (logged_.members.version() != before_.members_version) {
    throw member_refusal("another change of the members has just been made; try again");
  }
  // The replicas agreed on that date, so one wrong clock cannot move it.
  const nopaxos::Date date = status_.replicas[*status_.leader()]->status.session.resumed;
  next_.group = group_;
  next_.group.version = std::max(group_.version, nopaxos::MembersVersion{date.value}).next();
}

Member MemberChange::add_replica(config::Replica replica, std::optional<std::uint8_t> replaces) {
  // An earlier run may have made the change, and ended before it knew that.
  if (const std::optional learner = group_.learner();
      learner && before_.replicas.at(*learner).address == replica.address) {
    if (!replica.data.empty()) result_.replicas[*learner].data = replica.data;
    return replica_member(*learner);
  }
  require_zone(replica.zone);
  require_no_learner();
  const Member member = vacancy(Member::Role::kReplica, nopaxos::kMaxReplicas);
  replica.id = next_.version();
  put_in_place(result_.replicas, member.index, replica);
  next_.replicas[member.index] = {replica.id, replica.address.text(),
                                  replaces ? nopaxos::replacement_mark(*replaces) : Bytes(),
                                  replica.zone};
  next_.group.learners[member.index] = true;
  require_no_objection();
  save();
  return member;
}

Member MemberChange::add_frontend(Member::Role role, config::Sequencer frontend) {
  require_zone(frontend.zone);
  // An earlier run may have made the change, and ended before it knew that.
  if (const std::optional added = find(role, frontend)) {
    if (!exists(*added, result_)) put_in_place(result_.proxies, added->index, frontend);
    reuses_index_ = role == Member::Role::kProxy && proxies_.names_removed(added->index);
    check_result();
    return *added;
  }
  require_no_learner();
  const bool is_proxy = role == Member::Role::kProxy;
  const Member member = vacancy(role, is_proxy ? nopaxos::kMaxProxies : nopaxos::kMaxSequencers);
  if (is_proxy) {
    reuses_index_ = (next_.removed_proxies & bit_of(member)) != 0;
    next_.proxies |= bit_of(member);
    next_.removed_proxies &= ~bit_of(member);
    proxies_.add(member.index, frontend, next_.version());
  } else {
    frontend.id = next_.version();
    next_.sequencers[member.index] = {frontend.id, frontend.peer_address.text(),
                                      frontend.client_address.text(), frontend.zone};
  }
  put_in_place(is_proxy ? result_.proxies : result_.sequencers, member.index, frontend);
  save();
  return member;
}

void MemberChange::remove(Member member) {
  if (!is_taken(member)) {
    throw member_refusal("{} is not a member; see `tidelock members`", member.name());
  }
  if (member.role == Member::Role::kReplica) return remove_replica(member.index);
  require_no_learner();
  if (member.role == Member::Role::kSequencer) return remove_sequencer(member.index);
  remove_proxy(member);
}

void MemberChange::remove_proxy(Member proxy) {
  next_.proxies &= ~bit_of(proxy);
  next_.removed_proxies |= bit_of(proxy);
  if (was_heard_elsewhere(proxy)) {
    proxies_.forget(proxy.index);
  } else {
    proxies_.remove(proxy.index,
                    exists(proxy, before_) ? before_.proxies[proxy.index] : config::Proxy());
  }
  put_in_place(result_.proxies, proxy.index, {});
  save();
}

// Whether a sequencer last heard this proxy at an address that our file does not give it. A proxy
// moves by a change of its own file, which nothing logs.
bool MemberChange::was_heard_elsewhere(Member proxy) {
  if (!exists(proxy, before_)) return admin_.locate_proxy(proxy.index).has_value();
  if (status_.process(proxy) != nullptr) return false;
  const std::optional heard_at = admin_.locate_proxy(proxy.index);
  return heard_at && std::ranges::count(address_of(proxy, before_).try_resolve_both_families(),
                                        heard_at->resolve()) == 0;
}

void MemberChange::move_replica(std::uint8_t index) {
  require_no_learner();
  next_.replicas.at(index).address = address_of(replica_member(index), before_).text();
  next_.replicas[index].zone = before_.replicas[index].zone;
  save();
}

void MemberChange::remove_replica(std::uint8_t index) {
  next_.group.learners[index] = false;
  if (std::exchange(next_.group.voters[index], false)) {
    require_no_learner();
    if (next_.group.size() < nopaxos::kMinReplicas) {
      throw member_refusal("a group needs {} voters; add a replica first", nopaxos::kMinReplicas);
    }
    require_no_objection();
  }
  if (status_.leader() == index) {
    const auto succeeded = [&](const ClusterStatus& now) {
      return now.serving() && now.leader() != index;
    };
    const HandOver order{status_.replicas[index]->status.hard_state.last_normal};
    if (!succeeded(
            admin_.insist(nopaxos::replica_node(index), order, succeeded, kMemberStepTimeout))) {
      throw member_refusal("replica {} leads, and no other replica took over", index);
    }
  }
  result_.replicas[index] = {};
  next_.replicas[index] = {next_.version()};
  save();
}

void MemberChange::remove_sequencer(std::uint8_t index) {
  if (status_.active_sequencer() == index) {
    std::uint8_t heir = 0;
    while (heir < status_.sequencers.size() && !status_.could_take_over(heir)) ++heir;
    const auto succeeded = [&](const ClusterStatus& now) {
      return now.serving() && now.active_sequencer() != index;
    };
    const TakeOver order{status_.sequencers[index]->status.session.number};
    if (heir == status_.sequencers.size() ||
        !succeeded(
            admin_.insist(nopaxos::sequencer_node(heir), order, succeeded, kMemberStepTimeout))) {
      throw member_refusal("sequencer {} stamps, and no standby could take over", index);
    }
  }
  config::remove_sequencer(result_, index);
  next_.sequencers[index] = {next_.version()};
  save();
}

// A proxy that only our file lists has not been added.
std::optional<Member> MemberChange::find(Member::Role role,
                                         const config::Sequencer& frontend) const {
  const auto is_same = [&](const config::Sequencer& one) {
    return one.client_address == frontend.client_address &&
           one.peer_address == frontend.peer_address && one.zone == frontend.zone;
  };
  if (role == Member::Role::kSequencer) {
    const auto found = std::ranges::find_if(before_.sequencers, is_same);
    if (found == before_.sequencers.end()) return std::nullopt;
    return sequencer_member(found - before_.sequencers.begin());
  }
  const std::optional index = proxies_.index_of(frontend);
  if (!index || (exists(proxy_member(*index), before_) && !is_same(before_.proxies[*index]))) {
    return std::nullopt;
  }
  return proxy_member(*index);
}

// Our file lacks a proxy that another operator has added, and the log one that only a file lists.
bool MemberChange::is_taken(Member place) const {
  if (exists(place, surveyed_)) return true;
  return place.role == Member::Role::kProxy && place.index < nopaxos::kMaxProxies &&
         ((next_.proxies & bit_of(place)) != 0 || status_.unlisted_proxies().contains(place.index));
}

// If the log does not name a removed proxy, only its index can tell it to exit. That is reused
// last.
Member MemberChange::vacancy(Member::Role role, std::size_t places) const {
  std::optional<Member> used_before;
  for (Member member{role}; member.index < places; ++member.index) {
    if (is_taken(member)) continue;
    if (role != Member::Role::kProxy || (next_.removed_proxies & bit_of(member)) == 0 ||
        proxies_.names_removed(member.index)) {
      return member;
    }
    if (!used_before) used_before = member;
  }
  if (used_before) return *used_before;
  throw member_refusal("a cluster has at most {} {}; remove one first", places,
                       Member{role}.role_plural());
}

void MemberChange::require_no_learner() const {
  const std::optional<nopaxos::ReplicaIndex> learner = group_.learner();
  if (!learner) return;
  throw member_refusal(
      "the addition of replica {0} is under way. It ends once that replica runs and has caught up; "
      "to give it up, run `tidelock remove-replica {0}`",
      *learner);
}

void MemberChange::require_zone(const std::string& zone) const {
  if (zone.empty() ? zone_outlook(before_).zones.empty() : config::is_zone_name(zone)) return;
  throw Error("nothing was changed: the new server needs a zone (--zone), of {}",
              config::kZoneRule);
}

std::optional<std::string> MemberChange::objection(const ClusterStatus& status) const {
  const nopaxos::Membership& next = next_.group;
  const bool removes_voter = next.size() < group_.size();
  std::vector<std::uint8_t> missing;
  for (std::size_t index = 0; index < status.replicas.size(); ++index) {
    if (next.voters[index] && !status.votes(index)) missing.push_back(index);
  }
  if (removes_voter && missing.size() > next.tolerated_failures()) {
    return fmt::format(
        "the group would lose its majority. {} of the other {} must vote, but there is no vote "
        "from {}; bring that back or remove it first",
        next.majority(), next.size(), names_of(Member::Role::kReplica, missing));
  }
  return std::nullopt;
}

void MemberChange::require_no_objection() const {
  if (const std::optional why = objection(status_)) throw member_refusal("{}", *why);
}

// Every server must be able to read a file with these addresses.
void MemberChange::check_result() {
  config::count_members(result_);
  const config::Path name = "the new configuration";
  std::ignore = config::parse(config::format(result_, name), name);
}

void MemberChange::save() {
  result_.members_version = next_.version();
  check_result();
  proxies_.store_in(next_);

  nopaxos::ClusterConfig next = logged_;
  ++next.number;
  next.members = next_;
  if (wire::encode(next.members).size() > nopaxos::kMaxMemberListBytes) {
    throw member_refusal(
        "the replicas' and sequencers' addresses and zones must fit in about {} bytes; use shorter "
        "names",
        nopaxos::kMaxMemberListBytes);
  }
  change_config(admin_, next, [&](const ClusterStatus& now) { return objection(now); });

  // So that the next command finds this list, whichever server answers it.
  const auto all_know = [&](const ClusterStatus& now) {
    return std::ranges::all_of(members_of(before_), [&](Member member) {
      const PeersReport* peers = now.peers(member);
      return peers == nullptr || peers->members >= next_.version();
    });
  };
  admin_.await(all_know, 1s);
}

}  // namespace tidelock::server
