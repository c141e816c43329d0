// The commands that say who may use the cluster. They need the cluster key.
#include "cli/keys/principals.h"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <optional>
#include <tuple>

#include "admin/members/members.h"
#include "api/administrator.h"
#include "base/error.h"
#include "cli/flags.h"
#include "cli/keys/policy_flags.h"
#include "cli/output.h"
#include "cli/principal_update.h"
#include "leases/admission/validation.h"
#include "leases/operations/policy_edit.h"
#include "leases/operations/principal_version.h"
#include "leases/operations/versions.h"
#include "seal/key_file.h"
#include "server/serial.h"

namespace tidelock::cli {
namespace {

namespace fs = std::filesystem;
using leases::Administer;

using server::draw_serial;

// So it is after a restore, until the first key is issued.
bool has_no_key(const leases::Principal& principal) {
  return leases::is_suspended(principal.credential) &&
         leases::serial_of(principal.previous) == leases::kNeverIssued;
}

// The suspended key ends at once.
Administer::Rotate replacement_of_suspended(const leases::Principal& principal) {
  const leases::Serial latest = leases::serial_of(std::max(principal.previous, principal.first));
  return {.serial = leases::serial_after(latest, draw_serial())};
}

void show(const Options& options, const leases::Principal& principal) {
  Json fields{{"name", principal.name},       {"clients", principal.clients},
              {"leases", principal.leases},   {"waiters", principal.waiters},
              {"results", principal.results}, {"old_key_ms", principal.grace.count()}};
  add_quota(fields, principal.policy.quota);
  if (leases::is_suspended(principal.credential)) fields["suspended"] = true;
  for (const auto& [right, prefix] : principal.policy.permits) {
    fields["rights"].push_back({{"right", name(right)}, {"prefix", prefix}});
  }
  print(options, fields);
  if (options.json) return;
  for (const auto& [right, prefix] : principal.policy.permits) {
    say("  {} {}*\n", name(right), prefix);
  }
}

std::optional<seal::PrincipalKey> key_in(const fs::path& file) {
  return fs::exists(file) ? std::optional(seal::read_principal_key(file)) : std::nullopt;
}

leases::Policy policy_after(const Administer::Edit& edit, const leases::Principal& principal) {
  std::variant edited = edited_policy(principal, edit);
  if (const auto* failed = std::get_if<leases::Failed>(&edited)) throw Error("{}", failed->message);
  return std::get<leases::Policy>(std::move(edited));
}

// What these commands share.
struct AdminSession {
  AdminSession(const Options& given, Millis timeout)
      : options(given),
        config(
            server::with_present_members(options.load_config(), std::min<Millis>(timeout / 5, 2s))),
        keyring(seal::read_keyring(config.cluster_key)),
        administrator(config, keyring, timeout) {}

  Result<leases::Principal> find(const std::string& name) {
    auto found = administrator.find(name);
    if (!found) return found.failure();
    const std::optional<leases::Principal>& principal = found.value();
    if (!principal) throw Error("there is no principal named {}", name);
    return *principal;
  }

  // Call this before asking the cluster, so that its answer is no older than that key.
  void note_key_in(const fs::path& key_file) {
    // The link would be replaced, and its target's readers left with the old key. To follow it
    // would let whoever made the link choose where the new key goes.
    if (std::error_code unknown; fs::is_symlink(key_file, unknown)) {
      throw Error("{} is a symbolic link; nothing was changed. Name the key file itself",
                  key_file.string());
    }
    seal::require_writable(key_file);
    earlier_key = key_in(key_file);
  }

  // Running clients follow their file, and with another principal's key would lose their leases
  // and gain its rights.
  [[nodiscard]] bool is_own(const leases::Principal& principal,
                            const seal::PrincipalKey& key) const {
    return leases::principal_of(key.credential) == leases::principal_of(principal.credential) &&
           key.credential >= principal.first && keyring.once_issued(key);
  }
  void require_own_file(const leases::Principal& principal, const fs::path& key_file) const {
    if (!earlier_key || is_own(principal, *earlier_key)) return;
    throw Error(
        "{} is not known to be a key of {}, and may be another principal's or cluster's; nothing "
        "was changed. Name another file, or delete this one if no client uses it",
        key_file.string(), principal.name);
  }

  void write_key(const leases::Principal& principal, const fs::path& key_file) const {
    // NOLINTNEXTLINE(clang-analyzer-core.CallAndMessage): it cannot see into a Result.
    const seal::PrincipalKey key = keyring.issue(principal.credential);
    // If another command has written the file meanwhile, the later of the two keys stays.
    seal::write_key_file(key_file, to_text(key), [&] {
      const std::optional present = key_in(key_file);
      if (!present || present == earlier_key) return true;
      if (!is_own(principal, *present)) {
        throw Error("another command has put another key in {}", key_file.string());
      }
      return std::tie(present->credential, present->epoch) <= std::tie(key.credential, key.epoch);
    });
  }

  // It issues the first one, if the principal has had none since a restore.
  Result<leases::Principal> write_current_key(const std::string& name, const fs::path& key_file) {
    note_key_in(key_file);
    Result<leases::Principal> found = find(name);
    if (!found) return found;
    require_own_file(found.value(), key_file);
    const auto issue = [&](const leases::Principal& seen) -> Result<leases::Principal> {
      if (!has_no_key(seen)) return seen;
      return administrator.change(based_on(seen, replacement_of_suspended(seen)));
    };
    found = update_principal(administrator, found.value(), issue);
    if (!found) return found;
    if (leases::is_suspended(found->credential)) {
      throw Error(
          "the key of {} is suspended; run `tidelock confirm-principal` first, or make a new key "
          "with `tidelock rotate-principal`",
          name);
    }
    write_key(found.value(), key_file);
    return found;
  }

  Result<leases::Principal> end_key(const leases::Principal& seen, const auto& change) {
    return administrator.change(based_on(seen, change));
  }

  Exit conclude(Result<leases::Principal> principal, const fs::path& key_file = {}) {
    if (!principal) return report(options, principal.failure());
    try {
      if (!key_file.empty()) write_key(principal.value(), key_file);
    } catch (const Error& error) {
      return fail(
          options, Exit::kUnknown,
          fmt::format("{} has a new key, but {}; get it with `tidelock write-principal-key`",
                      principal->name, error.what()));
    }
    show(options, principal.value());
    return Exit::kDone;
  }

  const Options& options;
  config::Config config;
  seal::Keyring keyring;
  api::Administrator administrator;
  std::optional<seal::PrincipalKey> earlier_key;
};

struct ListAll {
  Millis timeout = 5s;

  void declare(CLI::App& app) { add_duration(app, "--timeout", timeout, "How long to retry"); }
  [[nodiscard]] Exit run(const Options& options) const {
    auto all = AdminSession(options, timeout).administrator.list();
    if (!all) return report(options, all.failure());
    for (const leases::Principal& principal : all.value()) show(options, principal);
    return Exit::kDone;
  }
};

struct Target {
  std::string name;
  Millis timeout = 5s;

  void declare(CLI::App& app) {
    app.add_option("name", name, "The principal")->required();
    add_duration(app, "--timeout", timeout, "How long to retry");
  }
};

struct Add : Target {
  std::string key_file;
  PolicyFlags flags;

  void declare(CLI::App& app) {
    Target::declare(app);
    app.add_option("key-file", key_file, "Where to write its key")->required();
    flags.declare(app, &leases::kUsualQuota);
  }
  [[nodiscard]] Exit run(const Options& options) const {
    const leases::Policy policy =
        policy_after(flags.edit(), {.policy = {.quota = leases::kUsualQuota}});
    if (policy.permits.empty()) throw Error("give it a right, with --read, --hold or --admin");
    if (fs::exists(key_file)) throw Error("{} exists; name a new file for the key", key_file);
    AdminSession session(options, timeout);
    seal::require_writable(key_file);
    return session.conclude(
        session.administrator.change({name, Administer::Add{policy, draw_serial()}}), key_file);
  }
};

struct Set : Target {
  PolicyFlags flags;
  std::vector<std::string> dropped;
  // Drops a right to hold without waiting for the principal's leases to end. Off, because running
  // holders could lose them. Use it if they are meant to. There is no gain to measure, and no
  // journal entry; see docs/security.md.
  bool force = false;

  void declare(CLI::App& app) {
    Target::declare(app);
    flags.declare(app, nullptr);
    app.add_option("--drop", dropped, "Drop its present rights to exactly this prefix")
        ->type_name(kPrefix);
    app.add_flag("--force", force, "Drop a right to hold even while it has leases");
  }
  [[nodiscard]] Exit run(const Options& options) const {
    AdminSession session(options, timeout);
    Result<leases::Principal> found = session.find(name);
    if (!found) return report(options, found.failure());
    Administer::Edit edit = flags.edit();
    edit.dropped = dropped;
    edit.force = force;
    const auto amend = [&](const leases::Principal& seen) {
      if (const Administer request = based_on(seen, edit);
          !find_problem(request, leases::kWidestLimits)) {
        return session.administrator.change(request);
      }
      // An Edit that replaces many long prefixes fits no datagram.
      const leases::Policy policy = policy_after(edit, seen);
      const bool endangers_leases = !force && lost_right_to_hold(seen.policy, policy);
      return session.administrator.change(
          based_on(seen, Administer::Amend{policy, endangers_leases}));
    };
    return session.conclude(update_principal(session.administrator, found.value(), amend));
  }
};

struct RotatePrincipal : Target {
  std::string key_file;
  Millis grace = 24h;
  // Ends an older key's grace, so that a rotation need not wait for it. Off, because clients that
  // still use that key lose their leases. Use it after a theft. There is no gain to measure. See
  // journal/stale-believers.md.
  bool force = false;

  void declare(CLI::App& app) {
    Target::declare(app);
    app.add_option("key-file", key_file, "Where to write its new key; running clients follow it")
        ->required();
    add_duration(app, "--grace", grace, "How long the present key goes on working; 0 if it leaked");
    app.add_flag("--force", force, "Rotate though an older key has grace left, which ends it");
  }
  [[nodiscard]] Exit run(const Options& options) const {
    AdminSession session(options, timeout);
    session.note_key_in(key_file);
    Result<leases::Principal> found = session.find(name);
    if (!found) return report(options, found.failure());
    session.require_own_file(found.value(), key_file);
    const auto rotate = [&](const leases::Principal& seen) {
      return session.end_key(seen, leases::is_suspended(seen.credential)
                                       ? replacement_of_suspended(seen)
                                       : Administer::Rotate{grace, force, draw_serial()});
    };
    return session.conclude(
        update_principal(session.administrator, found.value(), rotate, Administer::Rotate{}),
        key_file);
  }
};

struct WriteKey : Target {
  std::string key_file;

  void declare(CLI::App& app) {
    Target::declare(app);
    app.add_option("key-file", key_file, "Where to write its current key")->required();
  }
  [[nodiscard]] Exit run(const Options& options) const {
    AdminSession session(options, timeout);
    Result<leases::Principal> principal = session.write_current_key(name, key_file);
    if (!principal) return report(options, principal.failure());
    show(options, principal.value());
    return Exit::kDone;
  }
};

struct ConfirmPrincipal : Target {
  std::string key_file;

  void declare(CLI::App& app) {
    Target::declare(app);
    app.add_option("key-file", key_file, "The key that its clients use; refuse if it is another");
    app.footer(
        "`accept-loss` suspends every key, because the lost writes may have revoked it. You state\n"
        "that they did not revoke this principal, rotate its key, or drop any of its rights. If "
        "in\n"
        "doubt, check its rights, and give it a new key with `tidelock rotate-principal`.");
  }
  [[nodiscard]] Exit run(const Options& options) const {
    AdminSession session(options, timeout);
    Result<leases::Principal> found = session.find(name);
    if (!found) return report(options, found.failure());
    const auto confirm = [&](const leases::Principal& seen) -> Result<leases::Principal> {
      if (has_no_key(seen)) {
        throw Error(
            "{} has had no key since the restore; get one with `tidelock write-principal-key`",
            name);
      }
      const bool suspended = leases::is_suspended(seen.credential);
      require_key_in_file(suspended ? seen.previous : seen.credential, session.keyring);
      if (!suspended && seen.policy.permits.empty()) {
        warn(
            "tidelock: {} has no suspended key to confirm, and no rights. If `accept-loss` listed "
            "it as held, run `tidelock set-principal` and `tidelock write-principal-key`\n",
            name);
      }
      if (!suspended) return seen;
      return session.administrator.change(based_on(seen, Administer::ConfirmKey{seen.previous}));
    };
    return session.conclude(update_principal(session.administrator, found.value(), confirm));
  }

  void require_key_in_file(nopaxos::Credential known, const seal::Keyring& keyring) const {
    if (key_file.empty()) return;
    const seal::PrincipalKey key = seal::read_principal_key(key_file);
    if (key.credential == known && keyring.once_issued(key)) return;
    throw Error(
        "{} is not the key that the cluster has for {}, so the lost writes may have rotated it; "
        "nothing was changed. Make a new key with `tidelock rotate-principal`",
        key_file, name);
  }
};

struct RivalTime : Target {
  Millis time{};

  void declare(CLI::App& app) {
    Target::declare(app);
    time = leases::kDefaultRivalTime;  // The help shows the value that it has now.
    add_duration(app, "--set", time, "From 0s to 60s. Without this, it shows the present time");
    time = Millis::min();
  }
  [[nodiscard]] Exit run(const Options& options) const {
    const auto wanted = time == Millis::min() ? std::nullopt : std::optional(time);
    Result<Millis> present = AdminSession(options, timeout).administrator.rival_time(name, wanted);
    if (!present && present.failure().message == leases::kMalformedRequest)
      throw Error("{}", leases::kNeedsFinalize);
    if (!present) return report(options, present.failure());
    print(options, {{"name", name}, {"rival_time_ms", present.value().count()}});
    return Exit::kDone;
  }
};

struct RevokePrincipal : Target {
  [[nodiscard]] Exit run(const Options& options) const {
    AdminSession session(options, timeout);
    Result<leases::Principal> found = session.find(name);
    if (!found) return report(options, found.failure());
    const auto remove = [&](const leases::Principal& seen) {
      return session.end_key(seen, Administer::Remove{});
    };
    return session.conclude(update_principal(session.administrator, found.value(), remove));
  }
};

}  // namespace

void write_client_key(const Options& options) {
  AdminSession session(options, 10s);
  const Result<leases::Principal> written =
      session.write_current_key(std::string(leases::kDefaultPrincipal), session.config.client_key);
  if (!written) throw Error("{}", written.failure().message);
}

void add_principals(Commands& commands) {
  commands.add<ListAll>("principals", "Show each principal's rights, quotas and use");
  commands.add<Add>("add-principal", "Make a principal, and a key file for it");
  commands.add<Set>("set-principal", "Change a principal's quotas, or add or drop rights");
  commands.add<RivalTime>(
      "rival-time", "Show or set how long a principal's overdue leases hold out against rivals");
  commands.add<RotatePrincipal>("rotate-principal", "Give a principal a new key");
  commands.add<WriteKey>("write-principal-key", "Write a principal's current key to a file");
  commands.add<ConfirmPrincipal>("confirm-principal", "Let a key work again after `accept-loss`");
  commands.add<RevokePrincipal>("revoke-principal",
                                "Remove a principal; its leases run to their deadlines");
}

}  // namespace tidelock::cli
