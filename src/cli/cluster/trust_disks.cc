// The order that lets a group resume when its lost disks leave no allowance for an old copy.
#include <fmt/format.h>

#include "admin/recovery/trust_order.h"
#include "admin/status/diagnosis.h"
#include "cli/cluster/operating.h"
#include "storage/checksum.h"
#include "wire/codec.h"

namespace tidelock::cli {
namespace {

// It names these processes and disks, so a code left in a script does nothing in a later incident.
std::string code_to_trust(const nopaxos::TrustedDisks& disks) {
  return fmt::format("{:08x}",
                     static_cast<std::uint32_t>(storage::checksum(wire::encode(disks), 0)));
}

std::string why_trust_is_not_needed(const server::ClusterStatus& status,
                                    const config::Config& config) {
  if (status.serving()) return "the cluster is serving";
  const server::Finding why = diagnose(status, config).front();
  return fmt::format("the group does not wait for this order: {}; {}", why.problem, why.advice);
}

struct TrustDisks {
  std::string code;

  void declare(CLI::App& app) {
    app.add_option("--confirm", code, "The code that it prints. Without it, nothing is changed");
    app.footer(
        "For a group in which two of five disks are empty or corrupt, and the other three cannot\n"
        "prove that they are current, as after a power cut. You state that none of those three is\n"
        "an old copy, and the group resumes with every lease. See docs/runbook.md.");
  }

  [[nodiscard]] Exit run(const Options& options) const {
    const config::Config config = options.load_cluster();
    server::Operator admin(config);
    const server::ClusterStatus status = admin.survey(kSurveyTimeout);
    if (!status.awaits_trust()) {
      return fail(options, Exit::kRefused,
                  "nothing was changed: " + why_trust_is_not_needed(status, config));
    }
    const nopaxos::TrustedDisks disks = status.unproven_disks();
    const std::string names = server::names_of(server::Member::Role::kReplica, status.unproven());
    if (code != code_to_trust(disks)) {
      return fail(
          options, Exit::kRefused,
          fmt::format("nothing was changed. If you go ahead, the group resumes with every lease. "
                      "You state that, on {}, no data directory was restored from a backup, rolled "
                      "back to a snapshot, or swapped for a copy since the cluster was last "
                      "healthy.\n"
                      "IF ONE WAS, SAVED WRITES MAY BE LOST AND A LEASE MAY HAVE TWO HOLDERS. If "
                      "in doubt, use `tidelock accept-loss`, which is safe but ends every lease.\n"
                      "To go ahead, add: --confirm {}",
                      names, code_to_trust(disks)));
    }
    if (!server::order_trust(admin, status, kOrderTimeout)) {
      return fail(options, Exit::kUnknown,
                  "the group has no leader yet, and the order expires in 10 s; see `tidelock "
                  "status`");
    }
    return answer(options, {{"replicas", status.unproven()}},
                  fmt::format("the group has resumed, trusting the disks of {}", names));
  }
};

}  // namespace

void add_trust_disks(Commands& commands) {
  commands.add<TrustDisks>("trust-disks",
                           "Resume with every lease, on your word that no disk is an old copy");
}

}  // namespace tidelock::cli
