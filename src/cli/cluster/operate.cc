// The commands that look at a running cluster, or step in.
#include <fmt/core.h>

#include "admin/operator.h"
#include "api/administrator.h"
#include "cli/cluster/operating.h"
#include "monitor/prober.h"
#include "monitor/status_view.h"
#include "seal/key_file.h"

namespace tidelock::cli {
namespace {

using server::ClusterStatus;

struct Status {
  static void declare(CLI::App& app) {
    app.footer(
        "Needs the cluster key. It makes a read through each address that clients use.\n"
        "Exits 3 if the cluster is not serving.");
  }

  static Exit run(const Options& options) {
    const config::Config config = options.load_cluster();
    server::Operator admin(config);
    const seal::RoleKeys keyring = seal::read_keyring(config.cluster_key);
    const ClusterStatus status =
        monitor::Prober(config, keyring, kProbeTimeout).survey(admin, kSurveyTimeout);
    const monitor::Busiest busiest =
        monitor::busiest_in(status, principals_of(status, config, keyring));
    Json json = monitor::status_json(status, config);
    json["busiest"] = monitor::busiest_json(busiest);
    answer(options, json, monitor::status_text(status, config, busiest));
    return status.serving() ? Exit::kDone : Exit::kUnavailable;
  }

  // Frontends know principals by number. Their names take a read through the log.
  static std::vector<leases::Principal> principals_of(const ClusterStatus& status,
                                                      const config::Config& config,
                                                      const seal::RoleKeys& keyring) {
    constexpr Millis kTimeout = 1s;
    if (!status.serving() || monitor::busiest_in(status, {}).empty()) return {};
    auto all =
        api::Administrator(config, keyring.issue_for_reading(leases::kOperator), kTimeout).list();
    return all ? std::move(all).value() : std::vector<leases::Principal>();
  }
};

struct Failover {
  static void declare(CLI::App& app) {
    app.footer("Needs the cluster key. The old sequencer stays on as a standby.");
  }

  static Exit run(const Options& options) {
    const config::Config config = options.load_cluster();
    server::Operator admin(config);
    const ClusterStatus before = admin.await_service([](const ClusterStatus& status) {
      const bool is_alone = status.indexes(server::Member::Role::kSequencer).size() == 1;
      return status.serving() && (is_alone || standby_in(status));
    });
    if (!before.serving()) return fail_unserved(options, before, config);
    const std::optional<std::uint8_t> standby = standby_in(before);
    if (!standby) {
      return fail(options, Exit::kRefused,
                  "no standby sequencer could take over; see `tidelock status`");
    }

    const nopaxos::SessionNumber old = session_of(before).number;
    const nopaxos::Node heir = nopaxos::sequencer_node(*standby);
    const auto replaced = [&](const ClusterStatus& status) {
      return status.serving() && session_of(status).number > old;
    };
    const ClusterStatus after = admin.insist(heir, server::TakeOver{old}, replaced, kOrderTimeout);
    if (!replaced(after)) {
      return fail(options, Exit::kUnknown, "no new session has begun yet; see `tidelock status`");
    }
    const nopaxos::Session& session = session_of(after);
    return answer(options,
                  {{"session", session.number.value}, {"sequencer", session.sequencer_index}},
                  fmt::format("sequencer {} has taken over, with session {}",
                              session.sequencer_index, session.number.value));
  }

  static std::optional<std::uint8_t> standby_in(const ClusterStatus& status) {
    for (const std::uint8_t index : status.indexes(server::Member::Role::kSequencer)) {
      if (status.could_take_over(index)) return index;
    }
    return std::nullopt;
  }

  static const nopaxos::Session& session_of(const ClusterStatus& serving) {
    return serving.sequencers[*serving.active_sequencer()]->status.session;
  }
};

}  // namespace

void add_operations(Commands& commands) {
  commands.add<Status>("status", "Show who leads, each server's state, and what is wrong");
  commands.add<Failover>("failover", "Have a standby sequencer take over now");
}

}  // namespace tidelock::cli
