// The commands for restarting and replacing servers while the cluster serves.
#include <thread>

#include "admin/members/member_change.h"
#include "admin/members/members.h"
#include "admin/members/spare.h"
#include "admin/operator.h"
#include "admin/status/volume_diagnosis.h"
#include "admin/status/zones.h"
#include "cli/cluster/operating.h"
#include "config/members.h"
#include "monitor/prober.h"
#include "seal/key_file.h"
#include "server/home.h"
#include "server/words.h"

namespace tidelock::cli {
namespace {

using server::ClusterStatus;

constexpr Duration kCatchUpTimeout = 10min;

const nopaxos::View& view_of(const ClusterStatus& serving) {
  return serving.replicas[*serving.leader()]->status.hard_state.last_normal;
}

// What a replica that could not lead is doing about it.
std::string activity(const ClusterStatus& status, std::uint8_t index) {
  using enum nopaxos::ReplicaStatus::Phase;
  const auto say = [&](const std::string& what) {
    return fmt::format("replica {} {}", index, what);
  };
  if (!status.replicas[index]) return say("is silent");
  const nopaxos::ReplicaStatus& replica = status.replicas[index]->status;
  if (replica.phase == kCatchingUp) {
    return say(fmt::format("is copying a snapshot: {}%", replica.fetched_percent));
  }
  if (replica.rebuilding) return say("is loading its snapshot");
  if (replica.phase == kChangingView && status.serving()) return say("is copying the leader's log");
  if (status.in_view(index) && replica.votes_late) return say("gives its votes late or never");
  if (replica.phase != kFollowing || !status.leader()) {
    return say(fmt::format("is {}", server::name(replica.phase)));
  }
  const nopaxos::Slot end = status.replicas[*status.leader()]->status.end;
  return say(fmt::format("is {} slots behind, and its disk is {}", lead(end, replica.executed),
                         status.trust_word(index)));
}

struct Handover {
  static void declare(CLI::App& app) {
    app.footer("Needs the cluster key. The old leader stays on as a follower.");
  }

  static Exit run(const Options& options) {
    const config::Config config = options.load_cluster();
    server::Operator admin(config);
    const ClusterStatus before = admin.await_service();
    if (!before.serving()) return fail_unserved(options, before, config);

    const nopaxos::View old = view_of(before);
    const auto succeeded = [&](const ClusterStatus& status) {
      return status.serving() && status.leader() != old.leader;
    };
    // An order names one view, and the same replica may come to lead a later one.
    const auto order_until_done = [&](const ClusterStatus& status) {
      if (status.serving() && !succeeded(status)) {
        admin.order(nopaxos::replica_node(old.leader), server::HandOver{view_of(status)});
      }
      return succeeded(status);
    };
    const ClusterStatus after = admin.await(order_until_done, kOrderTimeout);
    if (!succeeded(after)) {
      return fail(options, Exit::kUnknown, "no other replica leads yet; see `tidelock status`");
    }
    const nopaxos::View& view = view_of(after);
    return answer(options, {{"leader", view.leader}, {"view", view.number.value}},
                  fmt::format("replica {} has taken over from replica {}, with view {}",
                              view.leader, old.leader, view.number.value));
  }
};

struct WaitHealthy {
  static constexpr Duration kMembersLast = 5s;  // A spare may change them during the wait.

  static void declare(CLI::App& app) {
    app.footer(
        "Needs the cluster key. Run it between the steps of a rolling restart. Exits 3 after ten\n"
        "minutes, or 1 if all is well but that there is only one sequencer.");
  }

  static Exit run(const Options& options) {
    config::Config config = options.load_cluster();
    Progress progress;
    const Instant began = net::now();
    // Servers report what worked in the last second, perhaps before this command began.
    std::this_thread::sleep_for(nopaxos::Settings{}.timing().outage);
    Instant asked_after = net::now();
    std::optional<std::string> obstacle;
    const auto all_ready = [&](const ClusterStatus& status) {
      obstacle = obstacle_in(status, config);
      if (!obstacle && has_older_proof(status, config, asked_after - began))
        obstacle = "some link has not been tried since this command began";
      asked_after = net::now();
      if (!obstacle) {  // The key is read now, since it may have been rotated during the wait.
        monitor::Prober prober(config, seal::read_keyring(config.cluster_key), kProbeTimeout);
        obstacle = obstacle_in(prober.probe(status), config);
      }
      if (obstacle) progress.show(*obstacle);
      return !obstacle;
    };
    ClusterStatus last;
    for (const Instant end = net::now() + kCatchUpTimeout; net::now() < end;) {
      last = server::Operator(config).await(all_ready, kMembersLast);
      if (!obstacle) break;
      config = server::as_running(config);
    }
    if (obstacle) return fail(options, Exit::kUnavailable, *obstacle);
    // This is no obstacle, since it may take a rolling restart to enlarge the volumes.
    for (const server::Finding& finding : server::diagnose_volumes(last)) {
      warn("{}; {}", finding.problem, finding.advice);
    }
    if (last.indexes(server::Member::Role::kSequencer).size() == 1) {
      return fail(
          options, Exit::kRefused,
          fmt::format(
              "sequencer {} has no standby, so stopping it stops the service; any one other "
              "server can be stopped",
              *last.active_sequencer()));
    }
    Json fields{{"healthy", true}};
    std::string text = "any one server can be stopped now";
    const server::ZoneOutlook outlook = zone_outlook(last, config);
    if (const std::optional survives = outlook.survives()) {
      fields["survives_zone_loss"] = *survives;
      text += (*survives ? ", and " : ", but ") + outlook.summary();
    }
    return answer(options, fields, text);
  }

  // A proof lasts for as long as the failure timeout is high.
  static bool has_older_proof(const ClusterStatus& status, const config::Config& config,
                              Duration age) {
    return std::ranges::any_of(status.all_peers(), [&](const server::PeersReport* peers) {
      const std::optional reported = peers->oldest_proof_ms;
      return (reported ? Millis(*reported) : config.protocol.timing().outage) > age;
    });
  }

  static std::optional<std::string> obstacle_in(const ClusterStatus& status,
                                                const config::Config& config) {
    for (std::uint8_t index = 0; index < nopaxos::kMaxReplicas; ++index) {
      if (status.group().has(index) && !exists(server::replica_member(index), config)) {
        return fmt::format("replica {} has just been added", index);
      }
    }
    for (const std::uint8_t index : status.indexes(server::Member::Role::kReplica)) {
      if (status.serving() && !status.could_lead(index)) return activity(status, index);
    }
    if (status.all_ready()) return std::nullopt;
    return diagnose(status, config).front().problem;
  }
};

struct Replace {
  static constexpr Duration kReadingTimeout = 3s;

  unsigned index = 0;

  void declare(CLI::App& app) {
    add_index(app, "replica", index);
    app.footer(
        "Needs the cluster key. First put the new address in every server's configuration, and\n"
        "start the replica there with an empty data directory. It is safe to run this again.");
  }

  [[nodiscard]] Exit run(const Options& options) const {
    const config::Config config = server::with_present_members(options.load_config());
    const std::string address = address_of(server::replica_member(index), config).text();
    server::Operator admin(config);
    const ClusterStatus before = admin.survey(kSurveyTimeout);
    if (!before.replicas[index]) {
      return fail(options, Exit::kUnavailable,
                  fmt::format("nothing answers at {}; run `tidelock replica {}` there, with an "
                              "empty data directory",
                              address, index));
    }
    if (const auto objection = objection_to(before))
      return fail(options, Exit::kRefused, *objection);
    if (const auto unaware = spread_addresses(admin, config)) {
      return fail(options, Exit::kRefused,
                  fmt::format("the configuration of {} has other addresses, or an error that its "
                              "log shows; copy this one there, and run this again",
                              unaware->name()));
    }

    Progress progress;
    const auto ready = [&](const ClusterStatus& status) {
      if (!status.could_lead(index)) progress.show(activity(status, index));
      return status.could_lead(index);
    };
    const ClusterStatus after = admin.await(ready, kCatchUpTimeout);
    if (!after.could_lead(index)) return fail(options, Exit::kUnknown, activity(after, index));
    try {
      log_address(config);
    } catch (const server::ChangeFailed& failure) {
      return fail(options, Exit::kUnknown,
                  fmt::format("replica {} votes from {}, but the log may still have its old "
                              "address, so run this again. The attempt to log it said: {}",
                              index, address, failure.what()));
    }
    return answer(
        options, {{"replica", index}, {"address", address}},
        fmt::format("replica {} votes from {}; its old machine no longer counts", index, address));
  }

  // A file from before this replica's addition takes its address from the log. Every file has the
  // founders.
  void log_address(const config::Config& config) const {
    const config::Replica& replica = config.replicas[index];
    if (replica.id == nopaxos::MemberId{}) return;
    const std::optional committed = server::committed_members(config);
    if (committed && committed->replicas[index].address == replica.address.text()) return;
    server::MemberChange(config).move_replica(index);
  }

  [[nodiscard]] std::optional<std::string> objection_to(const ClusterStatus& status) const {
    const nopaxos::ReplicaStatus& newcomer = status.replicas[index]->status;
    const bool old_one_leads = std::ranges::any_of(status.replicas, [&](const auto& report) {
      if (!report || report->status.phase != nopaxos::ReplicaStatus::Phase::kFollowing)
        return false;
      const nopaxos::View& view = report->status.hard_state.promised;
      return view.leader == index && view.incarnation != newcomer.incarnation;
    });
    if (!old_one_leads) return std::nullopt;
    return "the old machine leads; stop it with SIGTERM, or run `tidelock handover` with the old "
           "configuration";
  }

  // Returns a server that answers, and yet does not come to have our addresses.
  static std::optional<server::Member> spread_addresses(server::Operator& admin,
                                                        const config::Config& config) {
    for (const nopaxos::Node node : server::nodes_of(config)) {
      if (node.role == nopaxos::Role::kProxy) continue;  // It sends nothing to replicas.
      const auto knows = [&](const ClusterStatus& status) {
        const server::PeersReport* peers = status.peers(server::member_at(node));
        return !peers || peers->replica_addresses == server::digest_addresses(config);
      };
      if (knows(admin.insist(node, server::ReadAddresses{}, knows, kReadingTimeout))) continue;
      return server::member_at(node);
    }
    return std::nullopt;
  }
};

struct MoveIn {
  unsigned index = 0;

  // If no server runs, only a spare's own disk says which replica it has become.
  static config::Config with_known_members(config::Config config) {
    if (const auto committed = server::committed_members(config))
      return with_members(config, *committed);
    for (const config::Spare& spare : std::vector(config.spares)) {
      if (!spare.vacant()) config = with_members(config, server::remembered_members(spare.machine));
    }
    return config;
  }

  void declare(CLI::App& app) {
    add_index(app, "replica", index);
    app.footer(
        "For a disk on another machine or at another address, when no majority serves that could\n"
        "admit it. You state that it is the disk itself. COPIES THAT MOVE IN CAN FORM A SECOND\n"
        "CLUSTER. Run it anywhere if the replica runs, and otherwise on the replica's machine.");
  }

  [[nodiscard]] Exit run(const Options& options) const {
    const config::Config config = with_known_members(options.load_config());
    const std::string address = address_of(server::replica_member(index), config).text();
    const Json fields{{"replica", index}, {"address", address}};
    server::Operator admin(config);
    const auto running = admin.survey(kSurveyTimeout).replicas[index];
    if (running && !running->status.away) {
      return answer(
          options, fields,
          fmt::format("replica {} runs at its home, {}; nothing was changed", index, address));
    }
    if (!running) {
      server::move_in(config, index);
      return answer(options, fields,
                    fmt::format("replica {} may now run on this machine, at {}", index, address));
    }
    const auto moved_in = [&](const ClusterStatus& status) {
      return status.replicas[index] && !status.replicas[index]->status.away;
    };
    const server::MoveIn order{running->status.incarnation};
    if (!moved_in(admin.insist(nopaxos::replica_node(index), order, moved_in, kOrderTimeout))) {
      return fail(options, Exit::kUnknown, "the replica has not confirmed it; run this again");
    }
    return answer(options, fields,
                  fmt::format("replica {} now has its home at {}", index, address));
  }
};

}  // namespace

void add_maintenance(Commands& commands) {
  commands.add<Handover>("handover", "Have another replica lead from now on");
  commands.add<WaitHealthy>("wait-healthy", "Wait until any one server could be stopped");
  commands.add<Replace>("replace", "Take in a replica's new machine, at its new address");
  commands.add<MoveIn>("move-in", "Let a replica's own disk count at another address or machine");
}

}  // namespace tidelock::cli
