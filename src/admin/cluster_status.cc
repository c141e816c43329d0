#include "admin/cluster_status.h"

#include <algorithm>

#include "nopaxos/views/log_rank.h"
#include "nopaxos/views/trust_count.h"
#include "server/words.h"

namespace tidelock::server {
namespace {

// The index of the report with the highest rank, among those that have one.
std::optional<std::uint8_t> highest(const auto& reports, auto has_rank, auto rank) {
  std::optional<std::uint8_t> best;
  for (std::size_t index = 0; index < reports.size(); ++index) {
    if (!reports[index] || !has_rank(reports[index]->status)) continue;
    if (!best || rank(reports[index]->status) > rank(reports[*best]->status)) best = index;
  }
  return best;
}

bool share_a_history(const nopaxos::ReplicaStatus& one, const nopaxos::ReplicaStatus& other) {
  return one.hard_state.origin == other.hard_state.origin && are_kin(one.birth, other.birth);
}

nopaxos::TrustCount::Disk disk_of(std::uint8_t place, const nopaxos::ReplicaStatus& replica) {
  const nopaxos::HardState& disk = replica.hard_state;
  return {place, disk.trust, disk.generation, replica.incarnation, replica.evidence};
}

std::size_t places_for(Member::Role role, const ClusterStatus& status) {
  const std::array places{status.replicas.size(), status.sequencers.size(),
                          status.controllers.size(), status.proxies.size()};
  return places.at(static_cast<std::size_t>(role));
}

bool has_link(const SequencerReport& sequencer, std::size_t proxy) {
  return (sequencer.proxies >> proxy & 1) != 0;
}

bool executes_promptly(const nopaxos::ReplicaStatus& replica) {
  return !replica.rebuilding && !replica.executes_late;
}

bool has_much_to_execute(const nopaxos::ReplicaStatus& replica) {
  constexpr std::uint64_t kLittle = 256;  // Slots.
  return lead(replica.hard_state.sync_point, replica.executed) >= kLittle;
}

}  // namespace

std::set<Member> members_in(const NodeBits& nodes) {
  std::set<Member> members;
  for (std::size_t role = 0; role < nodes.size(); ++role) {
    for (std::uint8_t index = 0; index < nopaxos::kMaxProxies; ++index) {
      if ((nodes[role] >> index & 1) == 0) continue;
      members.insert(member_at({static_cast<nopaxos::Role>(role), index}));
    }
  }
  return members;
}

bool awaits_first_view(const nopaxos::ReplicaStatus& replica) {
  const nopaxos::HardState& disk = replica.hard_state;
  return disk.origin != nopaxos::Slot{} && disk.last_normal == nopaxos::View{} &&
         std::max(disk.sync_point, replica.end) == disk.origin;
}

nopaxos::Membership ClusterStatus::group() const {
  const auto newest = highest(
      replicas, [](auto& status) { return !awaits_first_view(status); },
      [](auto& status) {
        return std::tuple(status.hard_state.origin, status.hard_state.last_normal,
                          status.group.version);
      });
  const std::optional<std::uint8_t> witness = leader() ? leader() : newest;
  const nopaxos::Membership logged = witness ? replicas[*witness]->status.group : listed;
  const nopaxos::Membership& latest = logged.version >= listed.version ? logged : listed;
  if (latest.has_changed()) return latest;
  return nopaxos::Group{static_cast<std::uint8_t>(replicas.size())};
}

std::vector<std::uint8_t> ClusterStatus::indexes(Member::Role role) const {
  const nopaxos::Membership members = group();
  std::vector<std::uint8_t> all;
  for (Member member{role}; member.index < places_for(role, *this); ++member.index) {
    if (role == Member::Role::kReplica && !members.has(member.index)) continue;
    if (!vacant.contains(member)) all.push_back(member.index);
  }
  return all;
}

const ProcessReport* ClusterStatus::process(Member member) const {
  const auto in = [&](const auto& reports) {
    return reports.at(member.index) ? &reports[member.index]->process : nullptr;
  };
  if (member.role == Member::Role::kReplica) return in(replicas);
  if (member.role == Member::Role::kProxy) return in(proxies);
  return member.role == Member::Role::kSequencer ? in(sequencers) : in(controllers);
}

const PeersReport* ClusterStatus::peers(Member member) const {
  const auto in = [&](const auto& reports) {
    return reports.at(member.index) ? &reports[member.index]->peers : nullptr;
  };
  if (member.role == Member::Role::kReplica) return in(replicas);
  if (member.role == Member::Role::kProxy) return in(proxies);
  return member.role == Member::Role::kSequencer ? in(sequencers) : nullptr;
}

std::vector<const PeersReport*> ClusterStatus::all_peers() const {
  std::vector<const PeersReport*> all;
  const auto add = [&](const auto& report) {
    if (report) all.push_back(&report->peers);
  };
  std::ranges::for_each(replicas, add);
  std::ranges::for_each(sequencers, add);
  std::ranges::for_each(proxies, add);
  return all;
}

bool ClusterStatus::lists(Member member) const {
  return member.index < places_for(member.role, *this) && !vacant.contains(member);
}

bool ClusterStatus::leaving(Member member) const {
  if (const FrontendReport* report = frontend(member)) return report->stats.draining;
  return member.role == Member::Role::kReplica && process(member) &&
         replicas[member.index]->leaving;
}

std::optional<std::uint8_t> ClusterStatus::leader() const {
  return highest(
      replicas,
      [](auto& status) { return status.phase == nopaxos::ReplicaStatus::Phase::kLeading; },
      [](auto& status) { return status.hard_state.last_normal; });
}

std::optional<std::uint8_t> ClusterStatus::active_sequencer() const {
  return highest(
      sequencers, [](auto& status) { return status.active; },
      [](auto& status) { return status.session.number; });
}

bool ClusterStatus::in_view(std::uint8_t replica) const {
  const auto leading = leader();
  const auto& report = replicas.at(replica);
  return leading && report && report->status.voting &&
         report->status.hard_state.last_normal == replicas[*leading]->status.hard_state.last_normal;
}

bool ClusterStatus::majority_in_view() const {
  std::size_t count = 0;
  for (std::size_t replica = 0; replica < replicas.size(); ++replica) count += in_view(replica);
  return count >= group().majority();
}

bool ClusterStatus::votes(std::uint8_t replica) const {
  return in_view(replica) && !replicas[replica]->status.votes_late;
}

nopaxos::Slot ClusterStatus::history() const {
  if (const auto leading = leader()) return replicas[*leading]->status.hard_state.origin;
  const auto latest = highest(
      replicas, [](auto&) { return true; },
      [](auto& status) {
        return std::tuple(status.hard_state.last_normal != nopaxos::View{}, status.session.resumed);
      });
  return latest ? replicas[*latest]->status.hard_state.origin : nopaxos::Slot{};
}

nopaxos::Digest ClusterStatus::birth() const {
  if (const auto leading = leader()) return replicas[*leading]->status.birth;
  const auto commonest = highest(
      replicas,
      [&](auto& status) {
        return status.hard_state.origin == history() && status.birth != nopaxos::Digest{};
      },
      [&](auto& status) {
        const auto is_alike = [&](auto& it) { return it && it->status.birth == status.birth; };
        return std::tuple(std::ranges::count_if(replicas, is_alike), status.session.resumed);
      });
  return commonest ? replicas[*commonest]->status.birth : nopaxos::Digest{};
}

bool ClusterStatus::foreign(std::uint8_t replica) const {
  const nopaxos::ReplicaStatus& status = replicas.at(replica)->status;
  return status.hard_state.origin != history() || !are_kin(status.birth, birth());
}

bool ClusterStatus::replaced(std::uint8_t replica) const {
  const nopaxos::HardState& own = replicas.at(replica)->status.hard_state;
  return own.trust != nopaxos::Trust::kLost &&
         replaces(generations_for(replica), replica, own.generation);
}

nopaxos::Generations ClusterStatus::generations_for(std::uint8_t replica) const {
  const auto newest = highest(
      replicas, [&](auto& status) { return share_a_history(status, replicas[replica]->status); },
      [](auto& status) { return status.hard_state.last_normal; });
  return replicas[*newest]->status.hard_state.generations;
}

nopaxos::Trust ClusterStatus::trust(std::uint8_t replica) const {
  if (replaced(replica) || foreign(replica)) return nopaxos::Trust::kLost;
  const nopaxos::HardState& disk = replicas[replica]->status.hard_state;
  return trust_of_copy(generations_for(replica), replica, disk.generation, disk.trust);
}

std::string_view ClusterStatus::trust_word(std::uint8_t replica) const {
  if (foreign(replica)) return "foreign";
  if (replicas[replica]->status.away) return "away";
  if (parked(replica)) return "parked";
  return replaced(replica) ? "replaced" : name(trust(replica));
}

bool ClusterStatus::parked(std::uint8_t replica) const {
  const nopaxos::ReplicaStatus& own = replicas.at(replica)->status;
  return own.evidence.still_parked(generations_for(replica)[replica], own.hard_state.generation,
                                   own.incarnation);
}

bool ClusterStatus::has_quorum(const nopaxos::ReplicaStatus& member,
                               const nopaxos::TrustedDisks& trusted) const {
  // A disk that is in no history yet is kin to all, but a view takes only one of them.
  if (member.birth == nopaxos::Digest{} && birth() != nopaxos::Digest{}) return false;
  nopaxos::TrustCount tally;
  for (std::size_t index = 0; index < replicas.size(); ++index) {
    if (!replicas[index] || replicas[index]->status.halted || !group().voters[index]) continue;
    const nopaxos::HardState& disk = replicas[index]->status.hard_state;
    if (replicas[index]->status.away || !share_a_history(replicas[index]->status, member)) continue;
    const bool at_home = generations_for(index)[index].was_given_at(replicas[index]->status.home);
    replaced(index) ? tally.add_replaced(disk.trust, disk.last_normal, at_home)
                    : tally.add(disk_of(index, replicas[index]->status), generations_for(index),
                                trusted[index] != nopaxos::TrustedDisk{});
  }
  // Old copies may all be from before the last change of the members.
  const bool knows_members = std::ranges::any_of(replicas, [&](const auto& report) {
    return report && report->status.group.version >= listed.version;
  });
  return knows_members && tally.is_quorum(group()) &&
         (!tally.needs_unproven(group()) || markers_against(member).empty());
}

std::vector<std::uint8_t> ClusterStatus::markers_against(
    const nopaxos::ReplicaStatus& member) const {
  const auto holder = highest(
      replicas, [&](auto& it) { return it.birth == member.birth && share_a_history(it, member); },
      [](auto& it) {
        return nopaxos::rank_of_log(it.hard_state.last_normal, it.last_noop, it.end);
      });
  const nopaxos::ReplicaStatus& best = holder ? replicas[*holder]->status : member;
  std::vector<std::uint8_t> against;
  for (std::size_t index = 0; index < replicas.size(); ++index) {
    if (!replicas[index]) continue;
    const nopaxos::MarkedLog& marked = replicas[index]->status.marked;
    if (marked.shows_loss_in(best.birth, best.session.number, best.end)) against.push_back(index);
  }
  return against;
}

bool ClusterStatus::has_quorum(const nopaxos::TrustedDisks& trusted) const {
  return std::ranges::any_of(
      replicas, [&](const auto& report) { return report && has_quorum(report->status, trusted); });
}

// A sequencer hears only of committed sessions, and some disk in any true quorum has each of those.
bool ClusterStatus::quorum_lacks_a_committed_session(const nopaxos::TrustedDisks& trusted) const {
  const auto latest = highest(
      replicas, [&](auto& status) { return has_quorum(status, trusted); },
      [](auto& status) { return status.session.number; });
  return latest && std::ranges::any_of(sequencers, [&](const auto& report) {
           return report &&
                  report->status.session.number > replicas[*latest]->status.session.number;
         });
}

std::vector<std::uint8_t> ClusterStatus::away() const {
  std::vector<std::uint8_t> indexes;
  for (std::size_t index = 0; index < replicas.size(); ++index) {
    if (replicas[index] && replicas[index]->status.away) indexes.push_back(index);
  }
  return indexes;
}

std::vector<std::uint8_t> ClusterStatus::unproven() const {
  std::vector<std::uint8_t> indexes;
  for (std::size_t index = 0; index < replicas.size(); ++index) {
    if (!replicas[index] || replicas[index]->status.away) continue;
    if (trust(index) == nopaxos::Trust::kUnproven) indexes.push_back(index);
  }
  return indexes;
}

nopaxos::TrustedDisks ClusterStatus::unproven_disks() const {
  nopaxos::TrustedDisks disks{};
  for (const std::uint8_t index : unproven()) {
    const nopaxos::ReplicaStatus& status = replicas[index]->status;
    disks[index] = {status.incarnation, status.hard_state.generation};
  }
  return disks;
}

bool ClusterStatus::awaits_trust() const {
  const nopaxos::TrustedDisks disks = unproven_disks();
  return !has_quorum() && has_quorum(disks) && !quorum_lacks_a_committed_session(disks);
}

bool ClusterStatus::has_whole_quorum() const {
  return has_quorum() && !quorum_lacks_a_committed_session();
}

bool ClusterStatus::can_go_on() const {
  const auto stamping = active_sequencer();
  if (stamping && !sequencers[*stamping]->status.stalled) return has_quorum();
  // Unlike voters(), this does not need the leader to have answered.
  const std::size_t voting = std::ranges::count_if(
      replicas, [](const auto& report) { return report && report->status.voting; });
  return has_whole_quorum() && voting >= group().majority();
}

bool ClusterStatus::awaits_replay() const {
  const auto best = highest(
      replicas, [&](auto& status) { return has_quorum(status); },
      [](auto& status) { return status.hard_state.sync_point; });
  if (!best || !has_whole_quorum()) return false;
  const nopaxos::ReplicaStatus& status = replicas[*best]->status;
  return !status.halted && (status.rebuilding || has_much_to_execute(status));
}

bool ClusterStatus::empty_disks_would_make_a_quorum(bool if_trusted) const {
  nopaxos::TrustCount tally;
  for (std::size_t index = 0; index < replicas.size(); ++index) {
    if (!group().voters[index]) continue;
    tally.add(replicas[index] ? trust(index) : nopaxos::Trust::kLost, if_trusted);
  }
  return tally.is_quorum(group());
}

bool ClusterStatus::could_lead(std::uint8_t replica) const {
  if (!votes(replica)) return false;
  const nopaxos::ReplicaStatus& status = replicas[replica]->status;
  return executes_promptly(status) && !has_much_to_execute(status);
}

std::size_t ClusterStatus::voters() const {
  std::size_t count = 0;
  for (std::size_t replica = 0; replica < replicas.size(); ++replica) count += votes(replica);
  return count;
}

const FrontendReport* ClusterStatus::frontend(Member member) const {
  const auto in = [&](const auto& reports) {
    return reports.at(member.index) ? &reports[member.index]->frontend : nullptr;
  };
  if (member.role == Member::Role::kProxy) return in(proxies);
  return member.role == Member::Role::kSequencer ? in(sequencers) : nullptr;
}

std::vector<const FrontendReport*> ClusterStatus::frontends() const {
  std::vector<const FrontendReport*> all;
  const auto add = [&](const auto& report) {
    if (report) all.push_back(&report->frontend);
  };
  std::ranges::for_each(sequencers, add);
  std::ranges::for_each(proxies, add);
  return all;
}

bool ClusterStatus::failed_probe(Member member) const {
  return probes.contains(member) && !probes.at(member);
}

bool ClusterStatus::in_service(Member member) const {
  const FrontendReport* report = frontend(member);
  return report != nullptr && report->stats.in_service && !failed_probe(member);
}

std::string_view ClusterStatus::frontend_state(Member member) const {
  const FrontendReport& report = *frontend(member);
  return report.stats.in_service && failed_probe(member) ? "unreachable" : report.state();
}

std::size_t ClusterStatus::proxies_in_service() const {
  std::size_t count = 0;
  for (std::size_t proxy = 0; proxy < proxies.size(); ++proxy)
    count += in_service(proxy_member(proxy));
  return count;
}

std::set<std::uint8_t> ClusterStatus::unlisted_proxies() const {
  std::set<std::uint8_t> unlisted;
  for (const std::optional<SequencerReport>& report : sequencers) {
    for (std::size_t index = 0; report && index < nopaxos::kMaxProxies; ++index) {
      const bool is_listed = index < proxies.size() && !vacant.contains(proxy_member(index));
      if (!is_listed && has_link(*report, index)) unlisted.insert(index);
    }
  }
  return unlisted;
}

std::set<Member> ClusterStatus::unlisted() const {
  std::set<Member> heard;
  for (const PeersReport* report : all_peers()) heard.merge(members_in(report->heard));
  for (const std::optional<SequencerReport>& report : sequencers) {
    if (!report) continue;
    for (const ControllerReport& one : report->controllers)
      heard.insert(controller_member(one.index));
  }
  const nopaxos::Membership logged = group();
  const auto is_removed_replica = [&](Member member) {
    return member.role == Member::Role::kReplica && logged.has_changed() &&
           !logged.has(member.index);
  };
  std::erase_if(heard, [&](Member member) { return lists(member) || is_removed_replica(member); });
  return heard;
}

std::vector<std::uint8_t> ClusterStatus::unheard_by(std::uint8_t replica) const {
  std::vector<std::uint8_t> unheard;
  for (std::size_t index = 0; index < replicas.size(); ++index) {
    const auto& peer = replicas[index];
    if (peer && group().has(index) &&
        replicas.at(replica)->hears[index] != peer->status.incarnation) {
      unheard.push_back(index);
    }
  }
  return unheard;
}

std::vector<std::uint8_t> ClusterStatus::unreached_by(std::uint8_t sequencer) const {
  std::vector<std::uint8_t> unreached;
  for (std::size_t index = 0; index < replicas.size(); ++index) {
    if (replicas[index] && group().has(index) && !sequencers.at(sequencer)->status.reaches[index])
      unreached.push_back(index);
  }
  return unreached;
}

std::vector<std::uint8_t> ClusterStatus::proxies_unreached_by(std::uint8_t sequencer) const {
  std::vector<std::uint8_t> unreached;
  for (std::size_t index = 0; index < proxies.size(); ++index) {
    if (in_service(proxy_member(index)) && !has_link(*sequencers.at(sequencer), index)) {
      unreached.push_back(index);
    }
  }
  return unreached;
}

bool ClusterStatus::could_take_over(std::uint8_t sequencer) const {
  const auto leading = leader();
  if (!leading || !sequencers.at(sequencer) || leaving(sequencer_member(sequencer))) return false;
  const std::size_t wanted = proxies_in_service();
  if (wanted > 0 && proxies_unreached_by(sequencer).size() == wanted) return false;
  const nopaxos::SequencerStatus& standby = sequencers[sequencer]->status;
  std::size_t reached = 0;
  for (std::size_t index = 0; index < replicas.size(); ++index) {
    reached += in_view(index) && standby.reaches[index];
  }
  return !standby.active && standby.session == replicas[*leading]->status.session &&
         standby.reaches[*leading] && reached >= group().majority();
}

bool ClusterStatus::sequencer_ready(std::uint8_t sequencer) const {
  return could_take_over(sequencer) || (answers_requests() && active_sequencer() == sequencer);
}

bool ClusterStatus::silent() const {
  const auto answered = [](const auto& report) { return report.has_value(); };
  return std::ranges::none_of(replicas, answered) && frontends().empty();
}

bool ClusterStatus::has_every_role() const {
  const auto stamping = active_sequencer();
  return majority_in_view() && stamping &&
         sequencers[*stamping]->status.session == replicas[*leader()]->status.session;
}

bool ClusterStatus::answers_requests() const {
  return has_every_role() && !sequencers[*active_sequencer()]->status.stalled;
}

bool ClusterStatus::serving() const {
  if (probes.empty()) return answers_requests();
  return std::ranges::any_of(probes, [](auto& probe) { return probe.second; });
}

bool ClusterStatus::all_ready() const {
  using enum Member::Role;
  const auto is_silent = [&](std::uint8_t index) { return !controllers[index]; };
  if (!serving_as_reported() || std::ranges::any_of(indexes(kController), is_silent) ||
      proxies_in_service() < indexes(kProxy).size()) {
    return false;
  }
  for (const std::uint8_t index : indexes(kReplica)) {
    if (!votes(index) || !executes_promptly(replicas[index]->status) ||
        replicas[index]->status.damaged || !unheard_by(index).empty() ||
        leaving(replica_member(index)))
      return false;
  }
  for (const std::uint8_t index : indexes(kSequencer)) {
    if (!sequencer_ready(index) || !unreached_by(index).empty() ||
        !proxies_unreached_by(index).empty() || !in_service(sequencer_member(index)) ||
        leaving(sequencer_member(index))) {
      return false;
    }
  }
  const ReplicaReport& leading = *replicas[*leader()];
  return !leading.status.stalled_lately && leading.grants_in == 0s;
}

bool ClusterStatus::healthy() const {
  return all_ready() && indexes(Member::Role::kSequencer).size() > 1 &&
         !replicas[*leader()]->leases_full;
}

}  // namespace tidelock::server
