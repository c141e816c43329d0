// The commands that look at a running cluster, or step in.
#include <fmt/core.h>

#include "cli/cluster/operating.h"
#include "monitor/status_view.h"
#include "server/admin/operator.h"

namespace tidelock::cli {
namespace {

using monitor::text_of;
using server::ClusterStatus;

struct Status {
  static void declare(CLI::App& app) {
    app.footer("Needs the cluster key. Exits 3 if the cluster is not serving.");
  }

  static Exit run(const Options& options) {
    const config::Config config = options.load_config();
    const ClusterStatus status = server::Operator(config).survey(kSurveyPatience);
    answer(options, monitor::status_json(status, config), monitor::status_text(status, config));
    return status.serving() ? Exit::kDone : Exit::kUnavailable;
  }
};

struct Failover {
  static void declare(CLI::App& app) {
    app.footer("Needs the cluster key. The old sequencer stays on as a standby.");
  }

  static Exit run(const Options& options) {
    const config::Config config = options.load_config();
    server::Operator admin(config);
    const ClusterStatus before = admin.survey(kSurveyPatience);
    if (!before.serving()) return fail_unserved(options, before, config);
    const auto standby = std::ranges::find_if(
        before.sequencers, [](const auto& report) { return report && !report->status.active; });
    if (standby == before.sequencers.end()) {
      return fail(options, Exit::kRefused, "no standby sequencer answers; see `tidelock status`");
    }

    const nopaxos::SessionNumber old = session_of(before).number;
    const nopaxos::Node heir = nopaxos::sequencer_node(standby - before.sequencers.begin());
    const auto replaced = [&](const ClusterStatus& status) {
      return status.serving() && session_of(status).number > old;
    };
    const ClusterStatus after = admin.insist(heir, server::TakeOver{old}, replaced, kOrderPatience);
    if (!replaced(after)) {
      return fail(options, Exit::kUnknown, "no new session has begun yet; see `tidelock status`");
    }
    const nopaxos::Session& session = session_of(after);
    return answer(options,
                  {{"session", session.number.value}, {"sequencer", session.sequencer_index}},
                  fmt::format("sequencer {} has taken over, with session {}",
                              session.sequencer_index, session.number.value));
  }

  static const nopaxos::Session& session_of(const ClusterStatus& serving) {
    return serving.sequencers[*serving.active_sequencer()]->status.session;
  }
};

struct Vouch {
  static constexpr const char* kWarning =
      "Vouching is your word that this replica's disk has forgotten nothing: that it is not an "
      "old\n"
      "copy, and was not emptied or damaged. If that is untrue, saved writes may be lost, fencing\n"
      "tokens may repeat, and TWO CLIENTS MAY HOLD ONE LEASE. Prefer to bring the other replicas "
      "back.";
  static constexpr const char* kLossFlag = "--saved-writes-may-be-lost";

  unsigned index = 0;
  std::string incarnation;
  bool accept_loss = false;

  void declare(CLI::App& app) {
    add_index(app, "replica", index);
    app.add_option("--incarnation", incarnation,
                   "The run of its process that you mean. Without it, nothing is changed");
    app.add_flag(kLossFlag, accept_loss, "Needed as well for a disk that is lost or replaced");
    app.footer(kWarning);
  }

  [[nodiscard]] Exit run(const Options& options) const {
    const config::Config config = options.load_config();
    require_member(server::replica_member(index), config);
    server::Operator admin(config);
    const ClusterStatus before = admin.survey(kSurveyPatience);
    const auto& report = before.replicas[index];
    if (!report)
      return fail(options, Exit::kUnavailable, fmt::format("replica {} is silent", index));
    if (const auto objection = objection_to(before)) {
      return fail(options, Exit::kRefused, *objection);
    }

    const auto verified = [&](const ClusterStatus& status) {
      return status.replicas[index] && status.trust(index) == nopaxos::Trust::kVerified;
    };
    const server::Vouch order{report->status.incarnation,
                              before.trust(index) == nopaxos::Trust::kLost};
    if (!verified(admin.insist(nopaxos::replica_node(index), order, verified, kOrderPatience))) {
      return fail(options, Exit::kUnknown, "the replica has not confirmed; see `tidelock status`");
    }
    return answer(options, {{"replica", index}, {"trust", "verified"}},
                  fmt::format("replica {} now counts as verified", index));
  }

  [[nodiscard]] std::optional<std::string> objection_to(const ClusterStatus& cluster) const {
    const nopaxos::ReplicaStatus& status = cluster.replicas[index]->status;
    if (cluster.trust(index) == nopaxos::Trust::kVerified) {
      return fmt::format("replica {} is verified already", index);
    }
    const bool lost = cluster.trust(index) == nopaxos::Trust::kLost;
    const bool named = incarnation == text_of(status.incarnation);
    if (named && (!lost || accept_loss)) return std::nullopt;
    if (!named && !incarnation.empty()) {
      return fmt::format("replica {} is not incarnation {}; if it has restarted, look at it again",
                         index, incarnation);
    }
    const char* const known =
        cluster.replaced(index)
            ? "Another disk holds this place. Nothing is lost ONLY IF that one has never voted.\n"
            : "This disk is KNOWN to have lost data.\n";
    return fmt::format("nothing was changed.\n{}\n{}To go ahead, add: --incarnation {} {}",
                       kWarning, lost ? known : "", text_of(status.incarnation),
                       lost ? kLossFlag : "");
  }
};

}  // namespace

void add_operations(Commands& commands) {
  commands.add<Status>("status", "Show who leads, each server's state, and what is wrong");
  commands.add<Failover>("failover", "Have a standby sequencer take over now");
  commands.add<Vouch>("vouch", "Declare a replica's disk complete, when the group cannot prove it");
}

}  // namespace tidelock::cli
