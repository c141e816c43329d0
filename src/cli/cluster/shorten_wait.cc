// The operator's word for how long the holders from before a loss may go on believing.
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <thread>

#include "admin/founding/init.h"
#include "admin/operator.h"
#include "api/administrator.h"
#include "cli/cluster/operating.h"
#include "nopaxos/lapse.h"
#include "seal/key_file.h"

namespace tidelock::cli {
namespace {

// Whether one that has not heard of the accepted loss may still be in its old session. Those of a
// cluster that was restored never hear of it.
bool a_sequencer_missed_the_loss(const server::ClusterStatus& status,
                                 const config::Config& config) {
  const nopaxos::Slot origin = status.history();
  if (origin == nopaxos::Slot{}) return !config.restored_from.empty();
  return std::ranges::any_of(status.sequencers, [&](auto& report) {
    return !report || report->status.session.number.value < origin.value;
  });
}

// The leader's, or else any.
const server::ReplicaReport* best_report(const server::ClusterStatus& status) {
  if (status.leader()) return &*status.replicas[*status.leader()];
  const auto any = std::ranges::find_if(status.replicas, [](auto& it) { return it.has_value(); });
  return any != status.replicas.end() ? &**any : nullptr;
}

// Below cluster version 5 the shortest word stands, and a longer one is answered as if it counted.
// Gives the refusal that the cluster does not.
std::optional<Failure> find_shorter_word(api::Administrator& admin, Millis word) {
  Result<std::vector<leases::Action>> actions = admin.actions();
  if (!actions) return actions.failure();
  for (const leases::Action& action : actions.value()) {
    const auto number = absl::StripSuffix(absl::StripPrefix(action.detail, "longest_ttl="), "ms");
    Millis::rep earlier = 0;
    if (action.kind != "shorten-wait" || !absl::SimpleAtoi(number, &earlier)) continue;
    if (Millis(earlier) >= word) continue;
    return Failure{
        Failure::Code::kInvalid,
        fmt::format("nothing was changed: an earlier `shorten-wait` gave {}, and until `tidelock "
                    "upgrade finalize` the shortest stands. A longer lease from before the loss "
                    "may get two holders, so stop its old holder",
                    config::duration_text(Millis(earlier)))};
  }
  return std::nullopt;
}

struct ShortenWait {
  Millis longest_ttl{};
  Millis longest_anchor_ttl{};  // Zero if none was longer than that.
  // Lets the wait be shorter than a lease that the disks or the backup knew, and so saves up to
  // that lease's TTL (not measured). Off, because a holder that still runs would get a rival. Use
  // it once you have stopped those holders. See journal/bugs/mistakes-around-a-restore.md.
  bool holders_are_gone = false;

  void declare(CLI::App& app) {
    add_duration(app, "--longest-ttl", longest_ttl, "The longest TTL that any lease had")
        ->required();
    add_duration(app, "--longest-anchor-ttl", longest_anchor_ttl,
                 "That of etcd's leases, if it was longer. Only they wait for it");
    app.add_flag("--holders-are-gone", holders_are_gone,
                 "Some leases were longer, but you know that their holders have stopped");
    app.footer(
        "After `accept-loss`, `restore`, or a first start that `init --first` does not cover,\n"
        "nothing is granted until you run this. It is your word that no earlier lease was\n"
        "longer than --longest-ttl. That includes etcd's leases, which max_ttl does not limit,\n"
        "unless you give --longest-anchor-ttl. IF ONE WAS, IT MAY HAVE TWO HOLDERS, though the\n"
        "newer has the higher token. The time served so far counts. Until leases are granted,\n"
        "you can correct your word.");
  }

  [[nodiscard]] Exit run(const Options& options) const {
    const config::Config config = options.load_cluster();
    server::Operator servers(config);
    // The word is for the loss that is known now, and not for one that is accepted while it waits.
    const server::ClusterStatus status = servers.survey(kSurveyTimeout);
    const server::ReplicaReport* replica = best_report(status);
    if (replica == nullptr) return fail_unserved(options, status, config);
    const seal::Keyring keyring = seal::read_keyring(config.cluster_key);
    const bool began_with_init =
        status.history() == nopaxos::Slot{} && config.restored_from.empty();
    if (const Duration left = server::time_left_to_found(keyring); began_with_init && left > 0s) {
      warn("waiting {}, until no other disk from `init` could start and grant at once\n",
           config::duration_text(left));
      std::this_thread::sleep_for(left);
    }
    const bool may_wait = !status.leader() || replica->grants_in > 0s;
    const Millis least =
        may_wait && a_sequencer_missed_the_loss(status, config) ? nopaxos::kSessionLapsesAfter : 0s;
    const leases::ShortenWait word{{std::max(status.history().value, config.limits.counts_from)},
                                   std::max(longest_ttl, least),
                                   holders_are_gone};
    const bool had_no_wait = began_with_init && replica->config.limits &&
                             replica->config.limits->ttl_ceiling != leases::kUnknownTtl;

    api::Administrator admin(config, keyring, std::chrono::ceil<Millis>(kOrderTimeout));
    const auto find_refusal = [&] {
      const bool may_be_ignored = replica->config.version < nopaxos::kVersion5 && !had_no_wait;
      return may_be_ignored ? find_shorter_word(admin, longest_ttl) : std::nullopt;
    };
    if (const std::optional refusal = find_refusal()) return report(options, *refusal);
    Result<Millis> left = admin.shorten_wait(word, longest_anchor_ttl);
    if (!left) return report(options, left.failure());
    // Another command may have come in between.
    if (const std::optional refusal = find_refusal()) {
      return refusal->code == Failure::Code::kInvalid
                 ? report(options, *refusal)
                 : fail(options, Exit::kUnknown, refusal->message);
    }
    return tell(options, left.value(), servers.survey(kSurveyTimeout));
  }

  [[nodiscard]] static Exit tell(const Options& options, Millis left,
                                 const server::ClusterStatus& after) {
    Json fields{{"grants_after_ms", left.count()}};
    std::string text = "leases are granted in " + config::duration_text(left);
    const server::ReplicaReport* replica = best_report(after);
    if (replica != nullptr && replica->anchors_in > left) {
      const Millis anchors = std::chrono::ceil<Millis>(replica->anchors_in);
      fields["anchors_after_ms"] = anchors.count();
      text += ", and etcd's leases in every space in " + config::duration_text(anchors);
    }
    return answer(options, fields, text);
  }
};

}  // namespace

void add_shorten_wait(Commands& commands) {
  commands.add<ShortenWait>("shorten-wait",
                            "Grant leases sooner, after `accept-loss`, `restore` or `init`");
}

}  // namespace tidelock::cli
