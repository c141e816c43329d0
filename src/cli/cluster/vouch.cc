// The command that ends a wait which the group cannot end safely by itself.
#include <fmt/core.h>

#include <algorithm>

#include "cli/cluster/operating.h"
#include "config/table.h"
#include "monitor/status_view.h"
#include "server/admin/operator.h"
#include "server/admin/succession.h"

namespace tidelock::cli {
namespace {

using monitor::text_of;
using nopaxos::Trust;
using server::ClusterStatus;

constexpr const char* kLossFlag = "--saved-writes-may-be-lost";
constexpr const char* kSuccessorFlag = "--successor-never-voted";

constexpr const char* kWordWarning =
    "Vouching is your word that this replica's disk has forgotten nothing: that it is not an old\n"
    "copy, and was not emptied or damaged. If that is untrue, saved writes may be lost, fencing\n"
    "tokens may repeat, and TWO CLIENTS MAY HOLD ONE LEASE. Prefer what `tidelock status` advises.";
constexpr const char* kLossWarning =
    "With --saved-writes-may-be-lost you give no such word. The cluster then DROPS EVERY LEASE,\n"
    "even if the missing disks return later, and continues above every token ever issued. It\n"
    "grants nothing until it has served for max_ttl. This machine's clock must be right, and the\n"
    "silent replicas must be down, not merely cut off. See docs/runbook.md.";

// The replica that has the most saved writes, among those that answered.
std::uint8_t best_copy(const ClusterStatus& status) {
  const auto saved = [](const std::optional<server::ReplicaReport>& report) {
    return report ? std::optional(report->status.standing.sync_point) : std::nullopt;
  };
  return std::ranges::max_element(status.replicas, {}, saved) - status.replicas.begin();
}

struct Vouch {
  unsigned index = 0;
  std::string incarnation;
  bool successor_never_voted = false;
  bool accept_loss = false;
  Millis longest_ttl{};

  void declare(CLI::App& app) {
    add_index(app, "replica", index);
    app.add_option("--incarnation", incarnation,
                   "The run of its process that you mean. Without it, nothing is changed");
    auto* loss = app.add_flag(kLossFlag, accept_loss, "For a disk that may have lost data");
    app.add_flag(kSuccessorFlag, successor_never_voted,
                 "For a replaced disk: your word that the one which replaced it has never voted")
        ->excludes(loss);
    add_duration(
        app, "--longest-ttl", longest_ttl,
        "Your word that no lease was longer, to wait less. IF ONE WAS, IT MAY HAVE TWO HOLDERS")
        ->needs(loss);
    app.footer(fmt::format("{}\n\n{}", kWordWarning, kLossWarning));
  }

  [[nodiscard]] Exit run(const Options& options) const {
    const config::Config config = options.load_config();
    require_member(server::replica_member(index), config);
    server::Operator admin(config);
    const ClusterStatus before = admin.survey(kSurveyPatience);
    if (!before.replicas[index]) {
      return fail(options, Exit::kUnavailable, fmt::format("replica {} is silent", index));
    }
    if (const auto objection = objection_to(before)) {
      return fail(options, Exit::kRefused, *objection);
    }

    server::Vouch order{before.replicas[index]->status.incarnation, successor_never_voted};
    Json fields{{"replica", index}, {"trust", "verified"}};
    std::string text = fmt::format("replica {} now counts as verified", index);
    if (accept_loss) {
      const leases::Limits limits = start_over(admin, before, config.limits);
      order.origin = {limits.counts_from};
      fields["tokens_above"] = limits.counts_from;
      fields["grants_after_ms"] = limits.grants_from.count();
      text += fmt::format(
          "; every lease has ended, tokens will be above {}, and nothing is granted until the "
          "cluster has served for {}. Repeat any recent change to a principal",
          limits.counts_from, config::duration_text(limits.grants_from));
    }
    const auto verified = [&](const ClusterStatus& status) {
      return status.replicas[index] && status.trust(index) == Trust::kVerified;
    };
    if (!verified(admin.insist(nopaxos::replica_node(index), order, verified, kOrderPatience))) {
      return fail(options, Exit::kUnknown, "the replica has not confirmed; see `tidelock status`");
    }
    return answer(options, fields, text);
  }

  // Has the best copy begin a new history, and returns that history's limits.
  leases::Limits start_over(server::Operator& admin, const ClusterStatus& before,
                            const leases::Limits& old) const {
    const std::uint8_t best = best_copy(before);
    const server::ReplicaReport& report = *before.replicas[best];
    const leases::Limits limits = server::successor_limits(
        old, old, std::max(report.status.end.value, report.last_token), longest_ttl);
    const server::StartOver order{report.status.incarnation, limits.counts_from,
                                  limits.grants_from};
    const auto begun = [&](const ClusterStatus& status) {
      return status.replicas[best] &&
             status.replicas[best]->status.trimmed.value >= order.counts_from;
    };
    if (!begun(admin.insist(nopaxos::replica_node(best), order, begun, kOrderPatience))) {
      throw Error("replica {} has the best copy, and has not confirmed; see `tidelock status`",
                  best);
    }
    return limits;
  }

  [[nodiscard]] std::optional<std::string> objection_to(const ClusterStatus& cluster) const {
    const std::string running = text_of(cluster.replicas[index]->status.incarnation);
    if (cluster.trust(index) == Trust::kVerified) {
      return fmt::format("replica {} is verified already", index);
    }
    if (!incarnation.empty() && incarnation != running) {
      return fmt::format("replica {} is not incarnation {}; if it has restarted, look at it again",
                         index, incarnation);
    }
    if (cluster.has_quorum()) {
      return fmt::format("the group does not need your word, and will verify replica {} by itself",
                         index);
    }
    const bool replaced = cluster.replaced(index);
    const bool lost = cluster.trust(index) == Trust::kLost && !replaced;
    if (successor_never_voted && !replaced) {
      return fmt::format("{} is only for a disk that has been replaced", kSuccessorFlag);
    }
    const bool flagged = accept_loss || (!lost && replaced == successor_never_voted);
    if (!incarnation.empty() && flagged) return std::nullopt;

    const std::string go_ahead = "To go ahead, add: --incarnation " + running;
    if (lost || accept_loss) {
      return fmt::format(
          "nothing was changed.\n{}{}\n{} {}",
          lost ? "This disk is KNOWN to have lost data, so you cannot give your word for it.\n"
               : "",
          kLossWarning, go_ahead, kLossFlag);
    }
    return fmt::format(
        "nothing was changed.\n{}\n{}If you are not sure, see {} in `tidelock vouch --help`.\n{} "
        "{}",
        kWordWarning,
        replaced
            ? "Another disk holds this place. Nothing is lost ONLY IF that one has never voted.\n"
            : "",
        kLossFlag, go_ahead, replaced ? kSuccessorFlag : "");
  }
};

}  // namespace

void add_vouch(Commands& commands) {
  commands.add<Vouch>("vouch",
                      "Let a replica's disk count, when the group cannot prove it complete");
}

}  // namespace tidelock::cli
