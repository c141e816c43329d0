// The commands that take, check and restore backups.
#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <fmt/chrono.h>
#include <fmt/format.h>

#include "admin/founding/init.h"
#include "admin/operator.h"
#include "admin/recovery/restore.h"
#include "cli/cluster/operating.h"
#include "cli/flags.h"
#include "cli/output.h"
#include "cli/stop_signal_set.h"
#include "config/limit_keys.h"
#include "leases/records/record_store.h"

namespace tidelock::cli {
namespace {

constexpr double kMebibyte = 1 << 20;

server::OnProgress show_progress() {
  return [progress = Progress()](std::string_view work, std::uint64_t done,
                                 std::uint64_t all) mutable {
    progress.show(all == 0 ? std::string(work)
                           : fmt::format("{}: {}% of {:.1f} MiB", work, 100 * done / all,
                                         static_cast<double>(all) / kMebibyte));
  };
}

constexpr std::string_view kMayBeStale =
    "it was taken while the cluster did not serve, so IT MAY LACK CONFIRMED WRITES of any age";

Exit describe(const Options& options, const std::string& file, const server::Backup& backup) {
  const leases::Census census = backup.state->census();
  const std::string taken_at = fmt::format(
      "{:%FT%TZ}", fmt::gmtime(std::chrono::system_clock::to_time_t(backup.label.taken_at)));
  return answer(options,
                {{"file", file},
                 {"checksum", backup.checksum},
                 {"bytes", backup.bytes},
                 {"cluster_id", backup.label.cluster_id},
                 {"taken_at", taken_at},
                 {"may_be_stale", backup.may_be_stale},
                 {"slot", backup.label.slot.value},
                 {"last_token", census.revision},
                 {"leases", census.leases},
                 {"principals", census.principals},
                 {"records", backup.state->records().live_records()}},
                fmt::format("{} is whole: cluster {} at {}, with {} leases, {} principals and "
                            "tokens up to {}; {} bytes, checksum {}{}",
                            file, backup.label.cluster_id, taken_at, census.leases,
                            census.principals, census.revision, backup.bytes, backup.checksum,
                            backup.may_be_stale ? fmt::format("; but {}", kMayBeStale) : ""));
}

struct TakeBackup {
  std::string file;
  double rate = 20;
  // Saves what a disk has in an outage. Off, since a regular job would rotate current backups away
  // for stale ones. Use it by hand. There is no gain to measure. See
  // journal/bugs/a-stale-backup-that-looked-current.md.
  bool allows_stale = false;

  void declare(CLI::App& app) {
    app.add_option("file", file, "Where to write it; never overwritten")->required();
    app.add_option("--rate", rate, "The most MiB a second to take from the replica")
        ->check(CLI::Range(0.1, 1000.0))
        ->capture_default_str();
    app.add_flag("--allow-stale", allows_stale,
                 "If the cluster is not serving, take the best copy that answers, and mark it");
    app.footer(
        "Needs the cluster key. It has every write that was acknowledged before it began, unless\n"
        "it is marked as one that may be stale.");
  }

  [[nodiscard]] Exit run(const Options& options) const {
    const config::Config config = options.load_cluster();
    const server::WallTime began = server::wall_time();
    // No election among empty disks is worth the wait.
    const auto has_no_data = [](const server::ClusterStatus& now) {
      return !now.has_quorum() && std::ranges::none_of(now.replicas, [](auto& report) {
        return report && report->status.end != nopaxos::Slot{};
      });
    };
    const server::ClusterStatus status = server::Operator(config).await_service(
        [&](const server::ClusterStatus& now) { return now.serving() || has_no_data(now); });
    if (!status.serving()) {
      if (has_no_data(status)) return fail_unserved(options, status, config);
      if (!allows_stale) {
        warn("no backup was taken; for a copy that may lack confirmed writes, add --allow-stale\n");
        return fail_unserved(options, status, config);
      }
      warn("the cluster is not serving, so this backup may lack its last writes\n");
    }
    const auto pace = static_cast<std::uint64_t>(rate * kMebibyte);
    // A signal takes effect only once the draft has been deleted.
    const sigset_t stops = stop_signal_set({SIGINT, SIGTERM, SIGHUP});
    ::pthread_sigmask(SIG_BLOCK, &stops, nullptr);
    const absl::Cleanup unblock = [&] { ::pthread_sigmask(SIG_UNBLOCK, &stops, nullptr); };
    const auto until_stopped = [&, show = show_progress()](auto... progress) {
      constexpr timespec kNoWait{};
      if (const int signal = ::sigtimedwait(&stops, nullptr, &kNoWait); signal > 0) {
        std::ignore = ::raise(signal);
        throw Error("a signal stopped the backup");
      }
      show(progress...);
    };
    return describe(options, file, take_backup(config, began, status, file, pace, until_stopped));
  }
};

struct CheckBackup {
  std::string file;

  void declare(CLI::App& app) { app.add_option("file", file, "The backup")->required(); }

  [[nodiscard]] Exit run(const Options& options) const {
    return describe(options, file, server::read_backup(file, show_progress()));
  }
};

void report_unused_limits(const config::Config& config, const server::Backup& backup) {
  const std::vector own = config::named_limits(config.limits);
  const std::vector if_new = config::named_limits(config.first_limits);
  for (const config::NamedLimit& limit : config::named_limits(restored_limits(config, backup))) {
    if (std::ranges::count(own, limit) + std::ranges::count(if_new, limit) > 0) continue;
    warn("{} is {}, by the backup and not by this file; see `tidelock set-limit --help`\n",
         limit.name, limit.text());
  }
}

struct Restore {
  std::string file;
  std::vector<unsigned> replicas;
  std::uint64_t tokens_above = 0;
  std::string destroyed;

  void declare(CLI::App& app) {
    app.add_option("file", file, "The backup")->required();
    auto* replica = add_replica_choice(app, replicas);
    add_tokens_above(app, tokens_above, kTokensAboveHelp)->excludes(replica);
    app.add_option(
           "--destroyed", destroyed,
           "Old servers whose machines cannot answer, such as 10.0.1.10:7400,10.0.2.10:7400")
        ->excludes(replica);
    app.footer(
        "Like `init`, but the new cluster has the old one's principals and records, and goes on "
        "above\n"
        "its tokens. It has no leases, and grants none until `shorten-wait`. Once it serves, give\n"
        "each principal a new key with `write-principal-key`.\n"
        "Stop the old cluster for good first. See docs/lifecycle.md.");
  }

  [[nodiscard]] Exit run(const Options& options) const {
    const server::Backup backup = server::read_backup(file, show_progress());
    if (backup.may_be_stale) warn("{}: {}\n", file, kMayBeStale);
    const config::Config config = replicas.empty()
                                      ? found_successor(options.config_file, backup, tokens_above,
                                                        absl::StrSplit(destroyed, ','))
                                      : options.load_config();
    const std::vector<unsigned> made = replicas.empty() ? server::local_replicas(config) : replicas;
    restore_disks(config, backup, made);
    report_unused_limits(config, backup);
    if (const std::size_t records = backup.state->records().live_records(); records > 0) {
      warn("{} records have GONE BACK to their values in the backup, with a new revision\n",
           records);
    }
    const std::string done = fmt::format(
        "restored replicas [{}]; once the cluster serves, get each principal's key, as with "
        "`tidelock write-principal-key default {}`",
        fmt::join(made, ", "), config.client_key.string());
    const leases::Millis known =
        std::max(backup.state->limits().highest_max_ttl(), server::earlier_max_ttl(config));
    return answer_succession(options, {{"replicas", made}, {"may_be_stale", backup.may_be_stale}},
                             done, config.limits, known);
  }
};

}  // namespace

void add_backups(Commands& commands) {
  commands.add<TakeBackup>("backup", "Copy the cluster's state to a file, while it serves");
  commands.add<CheckBackup>("check-backup", "Read a backup through, and say what it holds");
  commands.add<Restore>("restore", "Make a new cluster from a backup");
}

}  // namespace tidelock::cli
