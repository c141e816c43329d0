// The commands that replace the cluster key. They change only this machine's file, which running
// servers follow; it is for the operator to copy it to other machines. No key crosses the network.
#include <absl/strings/str_join.h>

#include <functional>
#include <set>

#include "admin/founding/role_key_files.h"
#include "admin/operator.h"
#include "admin/status/idle_spares.h"
#include "cli/flags.h"
#include "cli/output.h"
#include "seal/key_file.h"

namespace tidelock::cli {
namespace {

using server::ClusterStatus;

// A step is taken only once every server has the file as it is, and the command succeeds only once
// every server has the result. --force skips the first of those rules, and never the second.
class Rollout {
 public:
  void declare(CLI::App& app) {
    add_duration(app, "--timeout", timeout_, "How long to wait for the servers to have the file");
    app.add_flag("--force", force, "Change the file even if that cuts off some servers or clients");
  }

  // Loads the file and takes the steps. An error says that nothing changed only if that is so.
  Exit guard(const Options& options, std::string_view then, const std::function<Exit()>& steps) {
    config_ = options.load_cluster();
    keyring = in_file_ = seal::read_keyring(config_.cluster_key);
    // An earlier step may have been interrupted before it came to them.
    if (!server::role_key_files(config_).empty()) server::write_role_keys(config_);
    try {
      return steps();
    } catch (const std::runtime_error& error) {
      if (!may_have_saved_) throw;
      return fail(
          options, Exit::kUnknown,
          fmt::format("the key file may have changed, but {}. Mend that. {}", error.what(), then));
    }
  }
  // False if the file is no longer the one that this step began from.
  [[nodiscard]] bool save() {
    // A link stays, and the file behind it changes: that is the copy which its platform keeps.
    const config::Path& named = config_.cluster_key;
    const config::Path file = is_symlink(named) ? canonical(named) : named;
    const auto unchanged = [&] {
      if (seal::read_keyring(file) != in_file_) return false;
      may_have_saved_ = true;
      return true;
    };
    if (!seal::write_key_file(file, to_text(keyring), unchanged)) return false;
    in_file_ = keyring;
    saved_ = true;
    server::write_role_keys(config_);
    return true;
  }

  // Waits for all servers to have the keyring.
  [[nodiscard]] bool reaches_all() {
    const auto arrived = [&](const ClusterStatus& latest) { return laggards(latest).empty(); };
    status = server::Operator(config_).await(arrived, timeout_);
    return arrived(status);
  }
  // Two forced steps at once would cut off every server that has its own copy of the file.
  [[nodiscard]] bool may_step() { return reaches_all() || (force && !saved_); }

  [[nodiscard]] Exit blame_laggards(const Options& options, std::string_view then) const {
    const bool has_proxy_key = !config_.proxies.empty() && keyring.keys.front().has_roles();
    const char* for_proxies = has_proxy_key ? " (or proxy.key, where a proxy has only that)" : "";
    return fail(
        options, saved_ ? Exit::kUnknown : Exit::kUnavailable,
        fmt::format("{}; waiting for {}. Start them, or copy {} to their machines{}{}. {}",
                    saved_ ? "the key file has changed" : "nothing was changed",
                    absl::StrJoin(laggards(status), ", "), config_.cluster_key.string(),
                    for_proxies, saved_ ? "" : ", unless the last step of a rotation ran elsewhere",
                    then));
  }
  [[nodiscard]] Exit blame_overlap(const Options& options) const {
    return fail(options, saved_ ? Exit::kUnknown : Exit::kRefused,
                fmt::format("THIS STEP WAS NOT TAKEN, because another command has changed {} "
                            "meanwhile; run this one again",
                            config_.cluster_key.string()));
  }
  [[nodiscard]] Exit conclude(const Options& options, std::string_view text) const {
    return answer(options, {{"current", keyring.current}, {"keys", keyring.keys.size()}}, text);
  }

  seal::Keyring keyring;
  ClusterStatus status;
  // Changes the file without waiting for every server, or for clients of the old key. Off, because
  // it can cut them off. Use it after a theft, or while a server is down. There is no gain to
  // measure. See journal/bugs/rotations-that-did-nothing.md.
  bool force = false;

 private:
  [[nodiscard]] std::vector<std::string> laggards(const ClusterStatus& latest) const {
    std::vector<std::string> names;
    std::set<server::Member> heard = latest.unlisted();
    for (const server::Member member : server::members_of(config_)) {
      const server::ProcessReport* process = latest.process(member);
      if (!process || process->keys != keyring.fingerprint()) names.push_back(member.name());
    }
    for (const std::optional<server::SequencerReport>& sequencer : latest.sequencers) {
      if (!sequencer) continue;
      for (const auto& [process, index, started] : sequencer->controllers) {
        if (process.keys == keyring.fingerprint()) heard.erase(server::controller_member(index));
      }
    }
    // The cluster is whoever its servers hear, whatever our configuration says. We cannot ask
    // these.
    for (const server::Member member : heard) {
      names.push_back(member.name() + " (which this configuration lacks: list it)");
    }
    for (const std::uint8_t index : spares_without(keyring.fingerprint(), latest, config_)) {
      names.push_back(fmt::format("spare {}", index));
    }
    return names;
  }

  config::Config config_;
  seal::Keyring in_file_;
  Millis timeout_ = 5s;
  bool saved_ = false;
  bool may_have_saved_ = false;
};

struct Rotate : Rollout {
  // Finishes the rotation that has begun. Off, because its key may be in a stolen file, and the
  // operator would take it for a new one. Use it after an exit of 4. There is no gain to measure.
  // See journal/bugs/rotations-that-did-nothing.md.
  bool resume = false;

  void declare(CLI::App& app) {
    Rollout::declare(app);
    app.add_flag("--resume", resume, "Make no key, but go on with the rotation that has begun");
  }

  static constexpr std::string_view kThenResume = "Then run `tidelock rotate-cluster-key --resume`";

  Exit run(const Options& options) {
    return guard(options, kThenResume, [&] { return rotate(options); });
  }

  Exit rotate(const Options& options) {
    // The file's newest key may be the stolen one, and the later steps would keep it.
    if (const bool begun = keyring.keys.size() > 1; begun != resume) {
      return fail(options, Exit::kRefused,
                  begun ? "NO NEW KEY WAS MADE, because the last rotation has not ended. Go on "
                          "with it by adding --resume. If the file has leaked since that rotation "
                          "began, rotate AGAIN after `tidelock retire-cluster-key`"
                        : "NO NEW KEY WAS MADE: there is no rotation to resume");
    }
    if (!resume) {
      if (!may_step()) return blame_laggards(options, "Then run this command again");
      keyring.add_key_with_roles();
      if (!save()) return blame_overlap(options);
    }
    if (keyring.current != keyring.keys.back().epoch) {
      if (!may_step()) return blame_laggards(options, kThenResume);
      keyring.use_newest_key();
      if (!save()) return blame_overlap(options);
    }
    if (!reaches_all()) return blame_laggards(options, kThenResume);
    return conclude(options,
                    "the servers use the new cluster key, and still accept the old one.\nGive each "
                    "principal a new key with `tidelock rotate-principal`; then run `tidelock "
                    "retire-cluster-key`");
  }
};

struct Retire : Rollout {
  Millis unused_for = 1min;

  void declare(CLI::App& app) {
    Rollout::declare(app);
    add_duration(app, "--unused-for", unused_for,
                 "Refuse if a client used the old key this lately");
  }

  static constexpr std::string_view kThenRepeat =
      "Then run this command again: UNTIL IT SUCCEEDS, THE OLD KEY MAY STILL WORK";

  Exit run(const Options& options) {
    return guard(options, kThenRepeat, [&] { return retire(options); });
  }

  Exit retire(const Options& options) {
    if (keyring.keys.back().epoch == 1) {
      return fail(options, Exit::kRefused,
                  "this file has never had another key; run `tidelock rotate-cluster-key`");
    }
    if (keyring.current != keyring.keys.back().epoch) {
      return fail(options, Exit::kRefused,
                  "the new key is not in use yet; run `tidelock rotate-cluster-key --resume`");
    }
    const bool retiring = keyring.keys.size() > 1;
    if (retiring) {
      if (!may_step()) return blame_laggards(options, kThenRepeat);
      if (!force && old_key_in_use()) {
        return fail(options, Exit::kRefused,
                    "clients still use keys that come from the old cluster key, or it is too soon "
                    "after the rotation or a frontend's start or end to tell. Give them new "
                    "ones with `tidelock rotate-principal` and wait for --unused-for, or cut them "
                    "off with --force");
      }
      keyring.drop_older_keys();
      if (!save()) return blame_overlap(options);
    }
    if (!reaches_all()) return blame_laggards(options, kThenRepeat);
    return conclude(
        options,
        fmt::format("the servers accept only the newest cluster key, number {}{}", keyring.current,
                    retiring ? "" : "; an earlier run took the old one out of this file"));
  }

  [[nodiscard]] bool old_key_in_use() const {
    return std::ranges::any_of(status.frontends(), [&](const server::FrontendReport* frontend) {
      return frontend->old_key_unused_for < unused_for;
    });
  }
};

struct WriteRoleKeys {
  static void declare(CLI::App& app) {
    app.footer(
        "Writes proxy.key and monitor.key beside the cluster key. A proxy's or a monitor's "
        "machine\n"
        "needs only its own. `init`, `restore` and each step of a rotation write them too.");
  }

  static Exit run(const Options& options) {
    const config::Config config = options.load_config();
    if (!seal::read_keyring(config.cluster_key).keys.front().has_roles()) {
      return fail(options, Exit::kRefused,
                  "no role key can be made while a cluster key from before `tidelock upgrade "
                  "finalize` is in force. Once the upgrade is finalized, rotate the cluster key "
                  "and retire the old one; see docs/upgrades.md");
    }
    server::write_role_keys(config);
    std::vector<std::string> files;
    for (const seal::KeyRole role : server::kLesserRoles) {
      files.push_back(seal::role_key_file(config.cluster_key, role));
      if (seal::is_role_key_file(files.back(), role)) continue;
      return fail(options, Exit::kRefused,
                  fmt::format("{} is not a {}'s key, so it was left alone; move it away",
                              files.back(), name(role)));
    }
    return answer(options, {{"files", files}}, "wrote " + absl::StrJoin(files, " and "));
  }
};

}  // namespace

void add_cluster_key(Commands& commands) {
  commands.add<Rotate>("rotate-cluster-key", "Move the servers to a new cluster key");
  commands.add<Retire>("retire-cluster-key",
                       "Stop accepting the old one, and all keys made from it");
  commands.add<WriteRoleKeys>("write-role-keys", "Write the keys for proxies and monitors again");
}

}  // namespace tidelock::cli
