// What the servers say about themselves, and what follows from that.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "seal/drop.h"
#include "server/member.h"
#include "server/reports.h"

namespace tidelock::server {

[[nodiscard]] std::set<Member> members_in(const NodeBits& nodes);
// Whether its disk has only the first snapshot of an accepted loss, which may yet be given up.
[[nodiscard]] bool awaits_first_view(const nopaxos::ReplicaStatus& replica);

// By index in the configuration; nothing for a server that did not answer.
struct ClusterStatus {
  std::vector<std::optional<ReplicaReport>> replicas;
  std::vector<std::optional<SequencerReport>> sequencers;
  std::vector<std::optional<ControllerReport>> controllers;
  std::vector<std::optional<ProxyReport>> proxies;
  std::optional<seal::Complaint> complaint;  // Why some server would not answer us.
  std::vector<std::string> unresolved;       // Why names in the configuration do not resolve here.
  // Whether a read through a frontend's client address was answered, for those that were tried.
  // A survey tries none. A health check must: see monitor::Prober.
  std::map<Member, bool> probes;
  nopaxos::Membership listed{};                // The configuration's replicas.
  std::set<Member> vacant{};                   // Places in the lists above that have no server.
  std::map<Member, std::string> why_silent{};  // See OperatorPort::explain_silence().

  // The newest membership that the configuration has, or the leader, or else any replica.
  [[nodiscard]] nopaxos::Membership group() const;
  // The servers of that role that the cluster has, whether or not they answered.
  [[nodiscard]] std::vector<std::uint8_t> indexes(Member::Role role) const;

  [[nodiscard]] const ProcessReport* process(Member member) const;
  [[nodiscard]] const PeersReport* peers(Member member) const;  // Null for a controller too.
  [[nodiscard]] std::vector<const PeersReport*> all_peers() const;
  [[nodiscard]] bool lists(Member member) const;    // Whether our configuration does.
  [[nodiscard]] bool leaving(Member member) const;  // It answered, but has had SIGTERM.

  // Of the highest view and session, should a deposed one not know yet.
  [[nodiscard]] std::optional<std::uint8_t> leader() const;
  [[nodiscard]] std::optional<std::uint8_t> active_sequencer() const;
  // Whether `replica` is verified, and close behind the leader in its view.
  [[nodiscard]] bool in_view(std::uint8_t replica) const;
  [[nodiscard]] bool majority_in_view() const;
  // Whether it is in the view, and gives its votes in time.
  [[nodiscard]] bool votes(std::uint8_t replica) const;
  // Whether it votes, and has executed enough of the log to lead without a pause.
  [[nodiscard]] bool could_lead(std::uint8_t replica) const;
  [[nodiscard]] std::size_t voters() const;

  // The origin of leader()'s history. With no leader, that of the history with the newest session.
  [[nodiscard]] nopaxos::Slot history() const;
  // The birth of leader()'s log. With no leader, the commonest in that history, or the latest.
  [[nodiscard]] nopaxos::Digest birth() const;
  // Of a replica that answered: its disk is from another history, and does not count in this one.
  [[nodiscard]] bool foreign(std::uint8_t replica) const;
  // Of a replica that answered. It need not know yet that another disk holds its place.
  [[nodiscard]] bool replaced(std::uint8_t replica) const;
  [[nodiscard]] nopaxos::Generations generations_for(std::uint8_t replica) const;  // The newest.
  [[nodiscard]] nopaxos::Trust trust(std::uint8_t replica) const;  // What it counts as.
  [[nodiscard]] bool parked(std::uint8_t replica) const;  // Unproven, but its vouchers can help.
  [[nodiscard]] std::vector<std::uint8_t> away() const;   // See nopaxos::Replica::is_away().
  [[nodiscard]] std::string_view trust_word(std::uint8_t replica) const;

  // Whether the replicas that answered may start a view, given an order to trust those disks.
  [[nodiscard]] bool has_quorum(const nopaxos::TrustedDisks& trusted = {}) const;
  // Counting only those of the same history as `member`.
  [[nodiscard]] bool has_quorum(const nopaxos::ReplicaStatus& member,
                                const nopaxos::TrustedDisks& trusted = {}) const;
  // Whether they could, with an empty disk for each replica that is silent, replaced or foreign.
  [[nodiscard]] bool empty_disks_would_make_a_quorum(bool if_trusted) const;
  // Whether they have a quorum, but a sequencer remembers a later session than it does. The disks
  // have then forgotten committed writes, and only that sequencer's memory keeps them from serving.
  [[nodiscard]] bool quorum_lacks_a_committed_session(
      const nopaxos::TrustedDisks& trusted = {}) const;
  // The replicas that count as unproven, and their disks as `trust-disks` names them.
  [[nodiscard]] std::vector<std::uint8_t> unproven() const;
  [[nodiscard]] nopaxos::TrustedDisks unproven_disks() const;
  // They lack only that order for a quorum, and no marker or sequencer shows a loss.
  [[nodiscard]] bool awaits_trust() const;
  // The replicas whose markers show writes that the best log of `member`'s history lacks.
  [[nodiscard]] std::vector<std::uint8_t> markers_against(
      const nopaxos::ReplicaStatus& member) const;
  // They have a quorum that lacks no committed session. It may still never elect a leader: if more
  // than two disks have forgotten, its members can have different committed logs.
  [[nodiscard]] bool has_whole_quorum() const;
  // Such a quorum is in a view, however late its votes;
  // or they have any quorum, and a sequencer gets requests answered.
  [[nodiscard]] bool can_go_on() const;
  // They have a whole quorum, and the one that knows the most still replays its log. After a cold
  // start the election waits for that.
  [[nodiscard]] bool awaits_replay() const;

  // Of a sequencer or a proxy that answered; otherwise null.
  [[nodiscard]] const FrontendReport* frontend(Member member) const;
  [[nodiscard]] std::vector<const FrontendReport*> frontends() const;  // All that answered.
  [[nodiscard]] bool failed_probe(Member member) const;
  // Whether the frontend says that it is in service, and no probe has shown otherwise.
  [[nodiscard]] bool in_service(Member member) const;
  // Of one that answered: the state that it reports, or "unreachable".
  [[nodiscard]] std::string_view frontend_state(Member member) const;
  [[nodiscard]] std::size_t proxies_in_service() const;
  // Proxies that a sequencer hears from, and that our configuration does not list.
  [[nodiscard]] std::set<std::uint8_t> unlisted_proxies() const;
  // The servers that any other has heard in the last 30 s, and that our configuration does not
  // list. A step that needs every server must count these too, though it cannot ask them.
  // A removed replica is left out: it counts in no quorum, and unlike a frontend, serves no client.
  [[nodiscard]] std::set<Member> unlisted() const;

  // The replicas that answered us, but that this one, which did too, does not hear.
  [[nodiscard]] std::vector<std::uint8_t> unheard_by(std::uint8_t replica) const;
  // The replicas that answered us, but have no two-way link with this sequencer, which did too.
  [[nodiscard]] std::vector<std::uint8_t> unreached_by(std::uint8_t sequencer) const;
  // The same for the proxies that are in service.
  [[nodiscard]] std::vector<std::uint8_t> proxies_unreached_by(std::uint8_t sequencer) const;
  // Whether it is a standby that knows the present session, and reaches the leader and a majority.
  // If any proxy is in service, it must reach one of those too.
  [[nodiscard]] bool could_take_over(std::uint8_t sequencer) const;
  // Whether it could take over, or else is the sequencer that stamps.
  [[nodiscard]] bool sequencer_ready(std::uint8_t sequencer) const;

  [[nodiscard]] bool silent() const;  // No server answered.
  // There is a leader, a majority is in its view, and its session's sequencer is active.
  [[nodiscard]] bool has_every_role() const;
  // It has every role, and the sequencer gets requests answered.
  [[nodiscard]] bool answers_requests() const;
  // A probe was answered. If none was tried, the servers say that they answer requests.
  [[nodiscard]] bool serving() const;
  // It is serving, and the reports show by whom: there is a leader() and an active_sequencer().
  [[nodiscard]] bool serving_as_reported() const { return serving() && answers_requests(); }
  // It is serving and grants leases, it has not just stalled, and every server is ready for what
  // another's stop would ask of it: to vote, to elect, to lead, to stamp, or to take its clients.
  [[nodiscard]] bool all_ready() const;
  // All are ready, and there is a standby. So for each server, the rest could serve without it.
  // There is also room for another lease.
  [[nodiscard]] bool healthy() const;
};

}  // namespace tidelock::server
