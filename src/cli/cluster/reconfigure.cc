// The commands that finalize an upgrade, and that show and change the limits.
#include <fmt/format.h>

#include <array>

#include "admin/changes/limit_change.h"
#include "admin/changes/upgrade.h"
#include "admin/status/upgrade_status.h"
#include "cli/cluster/changing.h"
#include "cli/cluster/operating.h"
#include "config/limit_keys.h"
#include "server/old_cluster_check.h"

namespace tidelock::cli {
namespace {

void add_limit_to(Json& json, const config::NamedLimit& limit) {
  if (const auto* time = std::get_if<leases::Millis>(&limit.value)) {
    json[fmt::format("{}_ms", limit.name)] = time->count();
  } else {
    json[std::string(limit.name)] = std::get<std::uint32_t>(limit.value);
  }
}

struct Upgrade {
  std::string action;

  void declare(CLI::App& app) {
    app.add_option("action", action, "status or finalize")
        ->required()
        ->check(CLI::IsMember({"status", "finalize"}));
    app.footer(
        "Needs the cluster key. Restart the servers on the new release, one at a time and in any\n"
        "order. Each can go back until `finalize`, which turns on the new formats and features.\n"
        "That is refused while any server is old or silent. See docs/upgrades.md.");
  }

  [[nodiscard]] Exit run(const Options& options) const {
    const config::Config config = options.load_cluster();
    server::Operator admin(config);
    if (action == "status") return show(options, admin.survey(kSurveyTimeout), config);
    return run_change(options, [&] {
      const bool changed = finalize_upgrade(admin, config);
      return answer(options, {{"cluster_version", nopaxos::kLatestVersion}, {"changed", changed}},
                    fmt::format("the upgrade to cluster version {} {} finalized",
                                nopaxos::kLatestVersion, changed ? "is now" : "was already"));
    });
  }

  static Exit show(const Options& options, const server::ClusterStatus& status,
                   const config::Config& config) {
    constexpr std::array<std::pair<std::string_view, std::string_view>, 4> kStages{{
        {"rolling",
         "restart each old or silent server on the new release; for a sequencer, restart its "
         "controller and then send the sequencer SIGTERM"},
        {"ready", "run `tidelock upgrade finalize`; until then any server can go back"},
        {"finalizing",
         "no server can go back to a release without this version; a replica has yet to change "
         "over, so if this lasts, run `tidelock upgrade finalize` again"},
        {"finalized", "no server can go back to a release without this version"},
    }};
    const std::optional<server::UpgradeStatus> upgrade = upgrade_status(status, config);
    if (!upgrade) return fail_unserved(options, status, config);
    auto [stage, advice] = kStages.at(static_cast<std::size_t>(upgrade->stage));
    if (upgrade->version < nopaxos::kOldestServedVersion && !upgrade->obstacles.empty())
      advice = server::kOldClusterRemedy;
    std::string text = fmt::format("cluster version {} of {}; {}: {}", upgrade->version,
                                   nopaxos::kLatestVersion, stage, advice);
    Json servers = Json::array();
    for (const server::Member member : server::members_of(config)) {
      const server::ProcessReport* process = status.process(member);
      Json& row =
          servers.emplace_back(Json{{"server", member.label()}, {"up", process != nullptr}});
      text += fmt::format("\n{:14}", member.name());
      if (process == nullptr) {
        text += "silent";
        continue;
      }
      row["release"] = process->build.release;
      row["supports"] = process->build.cluster_version;
      text += fmt::format("release {}, supports version {}", process->build.release,
                          process->build.cluster_version);
      if (is_shut_out(member, process->build, upgrade->version))
        text += "; shut out until it is upgraded";
    }
    // The rows have neither spares nor the servers that this file lacks.
    if (upgrade->stage == server::UpgradeStatus::Stage::kRolling) {
      text += fmt::format("\nnot ready: {}", fmt::join(upgrade->obstacles, "; "));
    }
    return answer(options,
                  {{"cluster_version", upgrade->version},
                   {"latest_version", nopaxos::kLatestVersion},
                   {"stage", stage},
                   {"obstacles", upgrade->obstacles},
                   {"servers", servers}},
                  text);
  }
};

struct ShowLimits {
  static void declare(CLI::App& app) {
    app.footer(
        "Needs the cluster key. A file's [limits] only give a new cluster its first limits.\n"
        "After that they are kept in the cluster's log, and `set-limit` changes them.");
  }

  static Exit run(const Options& options) {
    const config::Config config = options.load_cluster();
    const server::ClusterStatus status = server::Operator(config).await(
        [](const server::ClusterStatus& now) { return now.leader().has_value(); }, kProbeTimeout);
    const std::optional<std::uint8_t> leader = status.leader();
    if (!leader) return fail_unserved(options, status, config);
    if (!server::agrees_with(status.replicas[*leader]->process.config_fingerprint, config)) {
      throw Error("the cluster runs with another configuration: {}",
                  server::kConfigFingerprintRule);
    }
    const leases::LoggedLimits limits = limits_of(*status.replicas[*leader], config);
    const std::vector<config::NamedLimit> in_file = config::named_limits(config.limits);
    const std::vector<config::NamedLimit> if_new = config::named_limits(config.first_limits);
    Json json;
    std::vector<std::string> lines;
    for (const config::NamedLimit& limit : config::named_limits(limits.in_force)) {
      add_limit_to(json, limit);
      const config::NamedLimit& own = in_file.at(lines.size());
      // The two readings of the file differ only where it names no value.
      const bool replaced = own != limit && own == if_new.at(lines.size());
      lines.push_back(fmt::format("{:22}{}", limit.name, limit.text()));
      if (replaced) lines.back() += fmt::format("  (replaces this file's {})", own.text());
    }
    json["highest_max_ttl_ms"] = limits.highest_max_ttl().count();
    if (limits.highest_max_ttl() > limits.in_force.max_ttl) {
      lines.push_back(
          fmt::format("a recovery from lost writes must wait out the highest max_ttl, {}",
                      config::duration_text(limits.highest_max_ttl())));
    }
    return answer(options, json, fmt::to_string(fmt::join(lines, "\n")));
  }
};

struct SetLimit {
  std::string name;
  std::string value;

  void declare(CLI::App& app) {
    app.add_option("name", name, "A limit that `tidelock limits` shows")->required();
    app.add_option("value", value, "A count, or a duration such as 30m")->required();
    app.footer(
        "Needs the cluster key. Every replica changes the limit at the same point in the log.\n"
        "Lowering a limit ends no lease. Raising max_ttl needs every replica to be up.");
  }

  [[nodiscard]] Exit run(const Options& options) const {
    const auto pick = [&](const leases::Limits& limits) {
      const std::vector<config::NamedLimit> all = config::named_limits(limits);
      return *std::ranges::find(all, name, &config::NamedLimit::name);
    };
    leases::Limits wanted;
    config::set_limit(wanted, name, value);
    const config::Config config = options.load_cluster();
    server::Operator admin(config);
    if (const auto status = admin.survey(kSurveyTimeout); status.silent()) {
      return fail_unserved(options, status, config);
    }
    return run_change(options, [&] {
      const leases::Limits before = change_limit(admin, config, name, value);
      Json json;
      add_limit_to(json, pick(wanted));
      add_limit_to(json["before"], pick(before));
      std::string text =
          fmt::format("{} is now {}; it was {}", name, pick(wanted).text(), pick(before).text());
      if (name == "max_ttl" && wanted.max_ttl > before.max_ttl) {
        text +=
            "\ntake a new backup now, and write this value down: after a disaster, `tidelock "
            "shorten-wait` needs it";
      }
      return answer(options, json, text);
    });
  }
};

}  // namespace

void add_reconfiguration(Commands& commands) {
  commands.add<Upgrade>("upgrade", "Show where a rolling upgrade stands, or finalize it");
  commands.add<ShowLimits>("limits", "Show the cluster's limits");
  commands.add<SetLimit>("set-limit", "Change one of the cluster's limits, while it serves");
}

}  // namespace tidelock::cli
