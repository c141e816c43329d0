// The commands that replace the cluster key. They change only this machine's file, which running
// servers follow; it is for the operator to copy it to other machines. No key crosses the network.
#include <absl/strings/str_join.h>

#include <thread>

#include "cli/flags.h"
#include "cli/output.h"
#include "seal/key_file.h"
#include "seal/key_watch.h"
#include "server/admin/operator.h"

namespace tidelock::cli {
namespace {

using server::ClusterStatus;

// One step of a rotation is safe only once every server has taken the step before.
class Rollout {
 public:
  void declare(CLI::App& app) {
    add_duration(app, "--timeout", timeout_, "How long to wait for the servers to have the file");
    app.add_flag("--force", force, "Go ahead even if that cuts off some servers or clients");
  }

  void load(const Options& options) {
    config_ = options.load_config();
    keyring = seal::read_keyring(config_.cluster_key);
  }
  void save() const { seal::write_key_file(config_.cluster_key, to_text(keyring)); }

  // Waits for all servers to have the keyring.
  [[nodiscard]] bool reaches_all() {
    const auto arrived = [&](const ClusterStatus& latest) { return laggards(latest).empty(); };
    status = server::Operator(config_).await(arrived, timeout_);
    return force || arrived(status);
  }
  [[nodiscard]] Exit blame_laggards(const Options& options) const {
    return fail(options, Exit::kUnavailable,
                fmt::format("waiting for {}: start them or copy {} to their machines, and run "
                            "this command again",
                            absl::StrJoin(laggards(status), ", "), config_.cluster_key.string()));
  }

  seal::Keyring keyring;
  ClusterStatus status;
  bool force = false;

 private:
  [[nodiscard]] std::vector<std::string> laggards(const ClusterStatus& latest) const {
    std::vector<std::string> names;
    for (const server::Member member : server::members_of(config_)) {
      const server::ProcessReport* process = latest.process(member);
      if (!process || process->keys != keyring.fingerprint()) names.push_back(member.name());
    }
    // We cannot ask these, and a proxy that lacks the key would be cut off with its clients.
    for (const std::uint8_t index : latest.unlisted_proxies()) {
      names.push_back(server::proxy_member(index).name() + " (which this configuration lacks)");
    }
    return names;
  }

  config::Config config_;
  Millis timeout_ = 5s;
};

Exit conclude(const Options& options, const seal::Keyring& keyring, std::string_view text) {
  // A sequencer's report speaks for its core. Each of its frontends looks at the file in its own
  // time, and uses what it found from its next turn on.
  std::this_thread::sleep_for(2 * seal::KeyringWatch::kInterval);
  return answer(options, {{"current", keyring.current}, {"keys", keyring.keys.size()}}, text);
}

// Run again, it goes on from wherever the file has got to.
struct Rotate : Rollout {
  Exit run(const Options& options) {
    load(options);
    if (keyring.keys.size() == 1) {
      keyring.add_key();
      save();
    }
    if (keyring.current != keyring.keys.back().epoch) {
      if (!reaches_all()) return blame_laggards(options);
      keyring.use_newest_key();
      save();
    }
    if (!reaches_all()) return blame_laggards(options);
    return conclude(options, keyring,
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

  Exit run(const Options& options) {
    load(options);
    if (keyring.current != keyring.keys.back().epoch) {
      return fail(options, Exit::kRefused,
                  "the new key is not in use yet; run `tidelock rotate-cluster-key`");
    }
    if (keyring.keys.size() > 1) {
      if (!reaches_all()) return blame_laggards(options);
      if (!force && old_key_in_use()) {
        return fail(options, Exit::kRefused,
                    "clients still use keys that come from the old cluster key; give them new "
                    "ones with `tidelock rotate-principal`, or cut them off with --force");
      }
      keyring.drop_older_keys();
      save();
    }
    if (!reaches_all()) return blame_laggards(options);
    return conclude(options, keyring, "the servers accept only the newest cluster key");
  }

  [[nodiscard]] bool old_key_in_use() const {
    return std::ranges::any_of(status.frontends(), [&](const server::FrontendReport* frontend) {
      return frontend->old_key_unused_for < unused_for;
    });
  }
};

}  // namespace

void add_cluster_key(Commands& commands) {
  commands.add<Rotate>("rotate-cluster-key", "Move the servers to a new cluster key");
  commands.add<Retire>("retire-cluster-key",
                       "Stop accepting the old one, and all keys made from it");
}

}  // namespace tidelock::cli
