#include "admin/status/diagnosis.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "admin/status/proxy_diagnosis.h"
#include "admin/status/repair_diagnosis.h"
#include "admin/status/spare_diagnosis.h"
#include "admin/status/upgrade_status.h"
#include "admin/status/volume_diagnosis.h"
#include "config/table.h"
#include "server/old_cluster_check.h"

namespace tidelock::server {
namespace {

using enum Member::Role;
using Indexes = std::vector<std::uint8_t>;

constexpr const char* kUnansweredAdvice =
    "if this lasts, check the disks, that all servers run the same version, and that datagrams of "
    "1500 bytes pass between them";

constexpr std::string_view kRunbookAdvice = "see docs/runbook.md#too-few-disks-are-left";
constexpr std::string_view kLossAdvice = "see `tidelock accept-loss`, which ends every lease";
constexpr std::string_view kStandInAdvice =
    "and you are sure that no other replica has run on an old copy since the cluster was last "
    "healthy, start an empty replica in its place, which keeps every lease; IF ANOTHER HAS, A "
    "LEASE MAY THEN HAVE TWO HOLDERS, so if in doubt see `tidelock accept-loss`";
constexpr std::string_view kStandInAndTrustAdvice =
    "start an empty replica in its place, and then choose between `tidelock trust-disks`, which "
    "keeps every lease, and `tidelock accept-loss`";

class Diagnosis {
 public:
  Diagnosis(const ClusterStatus& status, const config::Config& config)
      : status_(status), config_(config) {}

  std::vector<Finding> findings() && {
    if (status_.complaint) add("a server turned us away", status_.complaint->explain());
    if (status_.silent()) {
      note_unresolved_names();
      if (!status_.complaint) {
        add(fmt::format("no server answers, at {}{} or the other addresses",
                        address_of(members_of(config_).front(), config_).text(),
                        why_silent(members_of(config_).front())),
            "start the servers (on one machine: `tidelock up`), or check their addresses");
      }
      return std::move(findings_);
    }
    check_config_fingerprints();
    check_releases();
    note_crashes();
    if (!status_.serving_as_reported()) explain_outage();
    note_absences();
    note_foreign_disks();
    note_disks_of_another_set();
    note_unresolved_names();
    if (status_.serving_as_reported()) {
      note_laggards();
      note_bare_majority();
      note_refusals();
    }
    if (status_.leader()) note_sequencers();
    if (status_.answers_requests()) note_detours();
    note_failed_probes();
    std::ranges::move(diagnose_proxies(status_, config_), std::back_inserter(findings_));
    std::ranges::move(diagnose_spares(status_, config_), std::back_inserter(findings_));
    std::ranges::move(diagnose_volumes(status_), std::back_inserter(findings_));
    return std::move(findings_);
  }

 private:
  void check_config_fingerprints() {
    for (const Member member : members_of(config_)) {
      const ProcessReport* process = status_.process(member);
      if (!process || agrees_with(process->config_fingerprint, config_)) continue;
      if (process->build.cluster_version < nopaxos::kOldestServedVersion) continue;
      add(fmt::format("{} runs with another configuration than this one", member.name()),
          std::string(kConfigFingerprintRule));
    }
  }

  void check_releases() {
    const std::optional<UpgradeStatus> upgrade = upgrade_status(status_, config_);
    if (!upgrade) return;
    const nopaxos::ClusterVersion needed =
        std::max(upgrade->version, nopaxos::kOldestServedVersion);
    for (const Member member : members_of(config_)) {
      const ProcessReport* process = status_.process(member);
      if (!process || process->build.cluster_version >= needed) continue;
      const bool is_lifted = upgrade->version >= nopaxos::kOldestServedVersion;
      add(fmt::format("{} runs release {}, which lacks cluster version {}", member.name(),
                      process->build.release, needed),
          is_lifted ? "restart it on the release of the other servers"
                    : std::string(kOldClusterRemedy));
    }
  }

  void note_crashes() {
    std::map<nopaxos::Slot, std::set<std::uint8_t>> by_slot;
    const Indexes down = absent(kReplica);
    for (const std::optional<SequencerReport>& sequencer : status_.sequencers) {
      if (!sequencer) continue;
      for (const Crash& crash : sequencer->crashes) {
        if (std::ranges::count(down, crash.replica) > 0) by_slot[crash.slot].insert(crash.replica);
      }
    }
    for (const auto& [slot, replicas] : by_slot) {
      add(fmt::format("{} crashed while executing slot {}",
                      names_of(kReplica, Indexes(replicas.begin(), replicas.end())), slot.value),
          "if several did, no disk is lost, and a restart ends the same way; see their logs, and "
          "docs/runbook.md#a-request-crashes-the-replicas");
    }
  }

  void explain_outage() {
    const std::size_t majority = status_.group().majority();
    const std::size_t size = status_.group().size();
    Indexes down = absent(kReplica);
    std::erase_if(down, [&](std::uint8_t index) { return !status_.group().voters[index]; });
    const bool no_sequencer = absent(kSequencer).size() == status_.indexes(kSequencer).size();
    const bool awaits_first_sequencer =
        no_sequencer && status_.has_quorum() && status_.birth() == nopaxos::Digest{};
    if (size - down.size() < majority) {
      add(fmt::format("{} replicas are needed, so the group waits for {}", majority,
                      names_of(kReplica, down)),
          fmt::format("bring back {} of them; if their disks are gone for good, {}",
                      majority + down.size() - size, kRunbookAdvice));
    } else if (status_.quorum_lacks_a_committed_session(status_.unproven_disks())) {
      add("a sequencer remembers a saved session that the replicas' log lacks",
          "if this lasts, START OR RESTART NO SERVER, or a lease may have two holders. If these "
          "disks are from before an accepted loss, stop them all, and only then start the disks "
          "that accepted it. Otherwise they have forgotten saved writes, and it is too late to put "
          "back other disks: " +
              std::string(kLossAdvice));
    } else if (!status_.majority_in_view() && !awaits_first_sequencer) {
      explain_lack_of_view(down);
    } else if (no_sequencer) {
      add("no sequencer answers", "start a controller, which runs them");
    } else if (status_.answers_requests()) {
      add("the servers work, but no read through any client address was answered",
          "check that clients, and this machine, may reach each `client_address` over UDP");
    } else if (status_.has_every_role()) {
      add("the sequencer stamps requests, but none is answered", kUnansweredAdvice);
    } else {
      add("no sequencer has the group's session",
          "a standby takes over within a second, unless it cannot reach the replicas");
    }
  }

  void explain_lack_of_view(const Indexes& down) {
    Indexes unheard;
    for (std::size_t index = 0; index < status_.replicas.size(); ++index) {
      if (!status_.replicas[index]) continue;
      const nopaxos::ReplicaStatus& replica = status_.replicas[index]->status;
      if (unheard.empty() ||
          (!replica.waiting_for.empty() && replica.waiting_for.size() < unheard.size())) {
        unheard = replica.waiting_for;
      }
    }
    const Indexes entering =
        replicas_where([](const auto& replica) { return replica.entering != nopaxos::Slot{}; });
    if (!entering.empty()) {
      add(fmt::format("an accepted loss keeps {} out of elections", names_of(kReplica, entering)),
          "they enter its history, or give up 10 s after `tidelock accept-loss` has ended; wait");
    }
    if (const std::optional<std::uint8_t> place = place_of_unlisted_leader()) {
      return add(fmt::format("the replicas follow another process than the one that answers as "
                             "replica {}",
                             *place),
                 "if this lasts, the old machine leads; stop it with SIGTERM, or run `tidelock "
                 "handover` with the old configuration");
    }
    if (const Indexes behind = needed_laggards(); status_.has_quorum() && !behind.empty()) {
      return add(fmt::format("the group waits for {} to catch up{}", names_of(kReplica, behind),
                             progress_of(behind.front())),
                 "that needs no help; if it makes no progress, check the network and the disks");
    }
    if (status_.awaits_replay()) {
      return add("the replicas are replaying their logs, and then elect a leader",
                 "that needs no help; if they keep crashing, see docs/runbook.md");
    }
    if (status_.has_quorum()) {
      return add(unheard.empty() ? "the replicas are changing view or catching up"
                                 : "there is no leader, and an election waits for " +
                                       names_of(kReplica, unheard),
                 "if this lasts, check that the replicas can reach each other, and their disks; "
                 "only if both are well, and replicas have run on old or empty disks, " +
                     std::string(kLossAdvice));
    }
    const Indexes halted = replicas_where([](const auto& replica) { return replica.halted; });
    if (!halted.empty()) {
      return add(fmt::format("halt_at_slot has stopped {}", names_of(kReplica, halted)),
                 "run a mended program without that setting, or see `tidelock accept-loss`");
    }
    if (const auto away = diagnose_away_disks(status_)) return findings_.push_back(*away);
    if (std::vector<Finding> copying = diagnose_copying_repairs(status_); !copying.empty()) {
      return void(std::ranges::move(copying, std::back_inserter(findings_)));
    }
    std::ranges::move(diagnose_repairs(status_), std::back_inserter(findings_));
    status_.awaits_trust() ? explain_wait_for_trust() : explain_lack_of_quorum(down);
  }

  void explain_wait_for_trust() {
    add(fmt::format("too many disks are lost to rule out an old copy on {}, so the group waits for "
                    "an operator",
                    names_of(kReplica, status_.unproven())),
        "put back a lost disk if you can. Otherwise, if you are sure that no disk was restored or "
        "rolled back, run `tidelock trust-disks`, which keeps every lease; if in doubt, " +
            std::string(kLossAdvice));
  }

  [[nodiscard]] std::string_view advice_for_a_disk_that_is_gone() const {
    if (!status_.empty_disks_would_make_a_quorum(/*if_trusted=*/true)) return kLossAdvice;
    // Beside a disk of another set, only the operator knows which set should go on.
    if (!of_another_set().empty()) return kRunbookAdvice;
    return status_.empty_disks_would_make_a_quorum(/*if_trusted=*/false) ? kStandInAdvice
                                                                         : kStandInAndTrustAdvice;
  }

  void explain_lack_of_quorum(const Indexes& down) {
    Indexes unverified;
    Indexes replaced;
    for (std::size_t index = 0; index < status_.replicas.size(); ++index) {
      if (!status_.replicas[index]) continue;
      if (status_.trust(index) != nopaxos::Trust::kVerified) unverified.push_back(index);
      if (status_.replaced(index)) replaced.push_back(index);
    }
    const Indexes kin = replicas_where([&](const auto& it) { return it.birth == status_.birth(); });
    if (down.empty()) {
      for (const std::uint8_t index : kin) {
        const Indexes markers = status_.markers_against(status_.replicas[index]->status);
        if (!markers.empty()) return explain_markers(markers);
      }
    }
    const std::string otherwise(advice_for_a_disk_that_is_gone());
    if (!replaced.empty()) {
      add(fmt::format(
              "the group waits for another disk than the one that answers as {}, which "
              "has been replaced, is a copy from before a rebuild, or was made by a second `init`",
              names_of(kReplica, replaced)),
          "run the disk that had the place last; if that disk is gone for good, " + otherwise);
    }
    add(fmt::format("{} may have forgotten saved writes, so the group waits for {}",
                    names_of(kReplica, unverified),
                    down.empty() ? "an operator" : names_of(kReplica, down)),
        fmt::format("{}; only if a disk is gone for good, {}",
                    down.empty() ? "see that each replica runs on its own latest disk"
                                 : "bring back " + names_of(kReplica, down),
                    otherwise));
  }

  void explain_markers(const Indexes& markers) {
    const auto shows_a_longer_log = [&](std::uint8_t index) {
      return status_.replicas[index]->status.marked.birth == status_.birth();
    };
    if (std::ranges::any_of(markers, shows_a_longer_log)) {
      return add(
          "a replica's machine remembers saved writes that no disk has",
          "REBOOT NO REPLICA, or a lease may have two holders. See that each runs on its own "
          "latest disk; if those are gone for good, " +
              std::string(kLossAdvice));
    }
    const std::string names = names_of(kReplica, markers);
    const std::string problem = fmt::format(
        "on {}, the machine remembers a later history than these disks have, from a second "
        "`init`, a restore or an accepted loss",
        names);
    const std::string no_reboot =
        "REBOOT NO REPLICA, or a lease may have two holders. If that history has granted leases, "
        "put back its disks; failing that, " +
        std::string(kLossAdvice);
    // A reboot erases a marker, but a disk that the marker has condemned stays lost.
    ClusterStatus rebooted = status_;
    for (const std::uint8_t index : markers) rebooted.replicas[index]->status.marked = {};
    if (!rebooted.has_quorum(rebooted.unproven_disks())) return add(problem, no_reboot);
    // A marker cannot tell whether its history granted anything. Only the operator may know.
    add(problem,
        fmt::format("only if you are sure that a stray `init` began it, that it granted nothing "
                    "(it was stopped within max_ttl, with no `shorten-wait`), and that each "
                    "replica is back on its own latest disk, stop all sequencers, and reboot the "
                    "machine of {}, which keeps every lease; then start them. Otherwise, or if in "
                    "doubt, {}",
                    names, no_reboot));
  }

  // A majority follows a leader in this place, but another process answers at its address.
  [[nodiscard]] std::optional<std::uint8_t> place_of_unlisted_leader() const {
    for (std::size_t index = 0; index < status_.replicas.size(); ++index) {
      if (!status_.replicas[index]) continue;
      const Indexes followers = replicas_where([&](const nopaxos::ReplicaStatus& replica) {
        const nopaxos::View& view = replica.hard_state.promised;
        return replica.phase == nopaxos::ReplicaStatus::Phase::kFollowing && view.leader == index &&
               view.incarnation != status_.replicas[index]->status.incarnation;
      });
      if (followers.size() >= status_.group().majority()) return index;
    }
    return std::nullopt;
  }

  // The verified replicas that fetch a snapshot, if too few others are verified to do without them.
  [[nodiscard]] Indexes needed_laggards() const {
    Indexes behind;
    std::size_t ready = 0;
    for (std::size_t index = 0; index < status_.replicas.size(); ++index) {
      if (!status_.replicas[index] || status_.trust(index) != nopaxos::Trust::kVerified) continue;
      if (status_.replicas[index]->status.phase == nopaxos::ReplicaStatus::Phase::kCatchingUp) {
        behind.push_back(index);
      } else {
        ++ready;
      }
    }
    return ready < status_.group().majority() ? behind : Indexes{};
  }

  void note_absences() {
    for (const Member::Role role : {kReplica, kSequencer, kController}) {
      for (const std::uint8_t index : absent(role)) {
        const Member member{role, index};
        add(fmt::format("{} at {} is silent{}", member.name(), address_of(member, config_).text(),
                        why_silent(member)),
            advice_for_silent(member));
      }
    }
  }

  [[nodiscard]] std::string why_silent(Member member) const {
    const auto why = status_.why_silent.find(member);
    return why == status_.why_silent.end() || why->second.empty() ? "" : " (" + why->second + ")";
  }

  [[nodiscard]] std::string advice_for_silent(Member member) const {
    if (status_.quorum_lacks_a_committed_session()) {
      return "leave it while the replicas' log lacks a saved session";
    }
    if (member.role == kReplica && status_.group().learners[member.index]) {
      return fmt::format(
          "it is being added; start it there, or give up with `tidelock remove-replica {}`",
          member.index);
    }
    return is_run_by_controller(member, config_)
               ? "its controller restarts it; if not, see that controller's log"
               : fmt::format("if it is not running, start it there: tidelock {}", member.name());
  }

  void note_foreign_disks() {
    const auto is_foreign = [&](const nopaxos::ReplicaStatus& replica) {
      return replica.hard_state.origin != status_.history();
    };
    const auto has_own_leader = [&](const nopaxos::ReplicaStatus& replica) {
      return is_foreign(replica) && replica.voting;
    };
    // The other foreign replicas fetch the history by themselves.
    const Indexes apart = replicas_where([&](const nopaxos::ReplicaStatus& replica) {
      return has_own_leader(replica) ||
             (is_foreign(replica) && replica.session.resumed.value >= status_.history().value);
    });
    if (apart.empty()) return;
    std::string advice(kRunbookAdvice);
    if (!replicas_where(has_own_leader).empty()) {
      advice =
          "they have a leader of their own, so A LEASE MAY HAVE TWO HOLDERS; if this lasts, stop "
          "them, and every replica that runs at an address that this configuration lacks";
    } else if (status_.serving_as_reported()) {
      advice =
          "stop all of those, move their directories aside, and start them with empty ones; "
          "what only they have saved is then lost";
    }
    add(fmt::format("an accepted loss has parted {} from the rest", names_of(kReplica, apart)),
        std::move(advice));
  }

  [[nodiscard]] Indexes of_another_set() const {
    return replicas_where([&](const nopaxos::ReplicaStatus& replica) {
      return replica.hard_state.origin == status_.history() &&
             !are_kin(replica.birth, status_.birth());
    });
  }

  void note_disks_of_another_set() {
    const Indexes others = of_another_set();
    if (others.empty()) return;
    add(fmt::format("the disks were made more than once, and another set's run as {}",
                    names_of(kReplica, others)),
        status_.serving_as_reported()
            ? "stop those, move their directories aside, and start them with empty "
              "ones; what only they have saved is then lost"
            : "run every replica on a disk of the set that served last; if too few "
              "of those are left, " +
                  std::string(kRunbookAdvice));
  }

  void note_unresolved_names() {
    for (const std::string& problem : status_.unresolved) {
      add(problem, "check its DNS record; running servers and clients find it once it is back");
    }
  }

  [[nodiscard]] std::string progress_of(std::uint8_t index) const {
    const nopaxos::ReplicaStatus& replica = status_.replicas[index]->status;
    if (replica.phase != nopaxos::ReplicaStatus::Phase::kCatchingUp) return {};
    return fmt::format("; replica {} has {}% of a snapshot", index, replica.fetched_percent);
  }

  void note_laggards() {
    for (const std::uint8_t index : status_.indexes(kReplica)) {
      if (!status_.replicas[index] || status_.in_view(index) || status_.foreign(index)) continue;
      add(fmt::format("replica {} does not vote yet{}", index, progress_of(index)),
          status_.replicas[index]->status.halted
              ? "it has stopped at halt_at_slot; remove that setting, and restart it"
              : "it catches up by itself; if its lag grows instead, check its network and its "
                "disk");
    }
  }

  void note_bare_majority() {
    const std::size_t voters = status_.voters();
    if (voters > status_.group().majority() || voters == status_.group().size()) return;
    add(fmt::format("only {} of {} replicas vote, so the loss of one more stops the service",
                    voters, status_.group().size()),
        "stop no replica until the others are back");
  }

  void note_refusals() {
    const ReplicaReport& leader = *status_.replicas[*status_.leader()];
    if (leader.status.stalled_lately) {
      add("the group has just failed over because no request was answered", kUnansweredAdvice);
    }
    if (leader.grants_in > 0s) {
      add(fmt::format(
              "no lease is granted for another {}, because the cluster is new or may have lost "
              "saved writes",
              config::duration_text(std::chrono::ceil<std::chrono::seconds>(leader.grants_in))),
          "holders from before may still believe in their leases; run `tidelock shorten-wait` if "
          "nobody has (see its --help). After `init` or `restore`, clients also need a key from "
          "`tidelock write-principal-key`");
    }
    if (leader.anchors_in > leader.grants_in) {
      add(fmt::format(
              "some space grants no etcd lease for another {}, since a longer one from "
              "before a loss may still be held",
              config::duration_text(std::chrono::ceil<std::chrono::seconds>(leader.anchors_in))),
          "that ends by itself; see docs/runbook.md#the-wait-after-a-loss");
    }
    if (status_.sequencers[*status_.active_sequencer()]->status.slows_lease_time) {
      const auto overdue = std::chrono::ceil<std::chrono::seconds>(leader.overdue_by);
      add("leases expire late, because frontends are silent, late with due renewals, or just back "
          "from an outage, or because all clients have fallen silent" +
              (overdue == 0s ? ""
                             : fmt::format("; leases that are up to {} overdue are kept, unless a "
                                           "rival keeps asking for the name",
                                           config::duration_text(overdue))),
          "this ends by itself once most proxies are up, clients reach them, and the group keeps "
          "up with the renewals");
    }
    if (leader.leases_full) {
      add("no lease is granted, because there are `max_leases` already",
          "find who holds them with `tidelock list`, and revoke what is not needed");
    }
  }

  void note_sequencers() {
    for (std::size_t index = 0; index < status_.sequencers.size(); ++index) {
      if (!status_.sequencers[index] || status_.leaving(sequencer_member(index))) continue;
      const bool unready = status_.active_sequencer() != index && !status_.could_take_over(index);
      const std::vector<std::string> unreached = unreached_by(index);
      if (!unready && unreached.empty()) continue;
      add(fmt::format("sequencer {} {}{}", index, unready ? "could not take over: it " : "",
                      unreached.empty() ? "is not in step with the group"
                                        : fmt::format("has no two-way link with {}",
                                                      fmt::join(unreached, " or "))),
          "if this lasts, check the firewall, and that every server has its present address and "
          "gets datagrams of 1500 bytes");
    }
  }

  // A detour answers the probe, so only the sequencer's own report shows the fault.
  void note_detours() {
    for (std::size_t index = 0; index < status_.sequencers.size(); ++index) {
      const Member member = sequencer_member(index);
      if (!status_.sequencers[index] || status_.in_service(member) || status_.leaving(member) ||
          status_.failed_probe(member)) {
        continue;
      }
      add(fmt::format("the calls of sequencer {}'s clients are stalled, or take a detour", index),
          "if this lasts, check that datagrams of 1500 bytes pass between the sequencers, both "
          "ways");
    }
  }

  void note_failed_probes() {
    for (const Member::Role role : {kProxy, kSequencer}) {
      Indexes failed;
      for (const auto& [member, answered] : status_.probes) {
        if (member.role != role || answered) continue;
        // A proxy that is stalled or draining has a finding that says so.
        if (role == kSequencer || status_.frontend(member)->stats.in_service)
          failed.push_back(member.index);
      }
      if (failed.empty()) continue;
      add(fmt::format("no read through the client address of {} was answered",
                      names_of(role, failed)),
          role == kSequencer && config_.protocol.proxies == 1
              ? "clients need the sequencers while the only proxy is stopped; open their client "
                "ports, or add a proxy"
              : "check the firewall: clients, monitors and operators must reach that address");
    }
  }

  [[nodiscard]] std::vector<std::string> unreached_by(std::uint8_t sequencer) const {
    const Indexes replicas = status_.unreached_by(sequencer);
    const Indexes proxies = status_.proxies_unreached_by(sequencer);
    std::vector<std::string> names;
    if (!replicas.empty()) names.push_back(names_of(kReplica, replicas));
    if (!proxies.empty()) names.push_back(names_of(kProxy, proxies));
    return names;
  }

  [[nodiscard]] Indexes replicas_where(auto holds) const {
    Indexes indexes;
    for (std::size_t index = 0; index < status_.replicas.size(); ++index) {
      if (status_.replicas[index] && holds(status_.replicas[index]->status))
        indexes.push_back(index);
    }
    return indexes;
  }

  [[nodiscard]] Indexes absent(Member::Role role) const {
    Indexes indexes;
    for (const Member member : members_of(config_)) {
      if (member.role == role && !status_.process(member)) indexes.push_back(member.index);
    }
    return indexes;
  }

  void add(std::string problem, std::string advice) {
    findings_.push_back({std::move(problem), std::move(advice)});
  }

  const ClusterStatus& status_;
  const config::Config& config_;
  std::vector<Finding> findings_;
};

}  // namespace

std::vector<Finding> diagnose(const ClusterStatus& status, const config::Config& config) {
  return Diagnosis(status, config).findings();
}

}  // namespace tidelock::server
