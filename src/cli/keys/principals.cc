// The commands that say who may use the cluster. They need the cluster key.
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "api/administrator.h"
#include "base/error.h"
#include "cli/flags.h"
#include "cli/output.h"
#include "seal/key_file.h"

namespace tidelock::cli {
namespace {

namespace fs = std::filesystem;
using leases::Administer;
using leases::Quota;
using leases::Right;

constexpr std::array kRights{Right::kRead, Right::kHold, Right::kAdmin};

struct QuotaField {
  const char* flag;
  const char* key;
  std::uint32_t Quota::*value;
  const char* help;
};
constexpr std::array<QuotaField, 5> kQuotaFields{{
    {"--max-clients", "max_clients", &Quota::clients, "Registered clients"},
    {"--max-leases", "max_leases", &Quota::leases, "Leases, waiters included"},
    {"--max-waiters", "max_waiters", &Quota::waiters, "Places in line"},
    {"--rate", "rate", &Quota::rate, "Calls a second, from all its clients together"},
    {"--connection-rate", "connection_rate", &Quota::connection_rate,
     "Calls a second, from any one client"},
}};

// Room for a large fleet, and yet well short of what the service as a whole can take.
constexpr Quota kUsualQuota{.clients = 100'000,
                            .leases = 1'000'000,
                            .waiters = 50'000,
                            .rate = 100'000,
                            .connection_rate = 5'000};

struct PolicyFlags {
  std::array<std::vector<std::string>, kRights.size()> prefixes;
  std::array<std::optional<std::uint32_t>, kQuotaFields.size()> quota;

  void declare(CLI::App& app, bool with_defaults) {
    constexpr std::array kHelp{"May get, list and validate the names that start with this",
                               "May also acquire them; '' stands for all names",
                               "May also revoke their leases"};
    for (std::size_t i = 0; i < kRights.size(); ++i) {
      app.add_option(fmt::format("--{}", name(kRights[i])), prefixes[i], kHelp[i])
          ->type_name("PREFIX")
          ->allow_extra_args(false);
    }
    const std::map<std::string, std::string> words{
        {"unlimited", fmt::to_string(leases::kUnlimited)}};
    for (std::size_t i = 0; i < kQuotaFields.size(); ++i) {
      app.add_option(kQuotaFields[i].flag, quota[i], kQuotaFields[i].help)
          ->transform(CLI::Transformer(words).description(""))
          ->type_name("N|unlimited")
          ->default_str(with_defaults ? fmt::to_string(kUsualQuota.*kQuotaFields[i].value) : "");
    }
  }

  // Rights, if any are given, replace all the old ones.
  [[nodiscard]] leases::Policy applied_to(leases::Policy policy) const {
    std::vector<leases::Permit> permits;
    for (std::size_t i = 0; i < kRights.size(); ++i) {
      for (const std::string& prefix : prefixes[i]) permits.push_back({kRights[i], prefix});
    }
    if (!permits.empty()) policy.permits = std::move(permits);
    for (std::size_t i = 0; i < kQuotaFields.size(); ++i) {
      if (quota[i]) policy.quota.*kQuotaFields[i].value = *quota[i];
    }
    return policy;
  }
};

void show(const Options& options, const leases::Principal& principal) {
  Json fields{{"name", principal.name},
              {"clients", principal.clients},
              {"leases", principal.leases},
              {"waiters", principal.waiters},
              {"old_key_ms", principal.grace.count()}};
  for (const QuotaField& field : kQuotaFields) {
    const std::uint32_t value = principal.policy.quota.*field.value;
    fields[field.key] = value == leases::kUnlimited ? Json("unlimited") : Json(value);
  }
  for (const auto& [right, prefix] : principal.policy.permits) {
    fields["rights"].push_back({{"right", name(right)}, {"prefix", prefix}});
  }
  print(options, fields);
  if (options.json) return;
  for (const auto& [right, prefix] : principal.policy.permits) {
    fmt::print("  {} {}*\n", name(right), prefix);
  }
}

// What these commands share.
struct Session {
  Session(const Options& given, Millis timeout)
      : options(given),
        config(options.load_config()),
        keyring(seal::read_keyring(config.cluster_key)),
        administrator(config, keyring, timeout) {}

  Exit change(const Administer& request, const fs::path& key_file = {}) {
    if (!key_file.empty() && ::access(absolute(key_file).parent_path().c_str(), W_OK) != 0) {
      throw Error("cannot write in the folder of {}; nothing was changed", key_file.string());
    }
    Result<leases::Principal> principal = administrator.change(request);
    if (!principal) return report(options, principal.failure());
    if (!key_file.empty()) {
      seal::write_key_file(key_file, to_text(keyring.issue(principal->credential)));
    }
    show(options, principal.value());
    return Exit::kDone;
  }

  const Options& options;
  config::Config config;
  seal::Keyring keyring;
  api::Administrator administrator;
};

struct ListAll {
  Millis timeout = 5s;

  void declare(CLI::App& app) { add_duration(app, "--timeout", timeout, "How long to retry"); }
  [[nodiscard]] Exit run(const Options& options) const {
    auto all = Session(options, timeout).administrator.list();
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
    flags.declare(app, true);
  }
  [[nodiscard]] Exit run(const Options& options) const {
    const leases::Policy policy = flags.applied_to({.quota = kUsualQuota});
    if (policy.permits.empty()) throw Error("give it a right, with --read, --hold or --admin");
    if (fs::exists(key_file)) throw Error("{} exists; name a new file for the key", key_file);
    return Session(options, timeout).change({name, Administer::Add{policy}}, key_file);
  }
};

struct Set : Target {
  PolicyFlags flags;

  void declare(CLI::App& app) {
    Target::declare(app);
    flags.declare(app, false);
  }
  [[nodiscard]] Exit run(const Options& options) const {
    Session session(options, timeout);
    auto all = session.administrator.list();
    if (!all) return report(options, all.failure());
    const auto found = std::ranges::find(all.value(), name, &leases::Principal::name);
    if (found == all->end()) throw Error("there is no principal named {}", name);
    return session.change({name, Administer::Amend{flags.applied_to(found->policy)}});
  }
};

struct Rotate : Target {
  std::string key_file;
  Millis grace = 24h;

  void declare(CLI::App& app) {
    Target::declare(app);
    app.add_option("key-file", key_file, "Where to write its new key; running clients follow it")
        ->required();
    add_duration(app, "--grace", grace, "How long the present key goes on working; 0 if it leaked");
  }
  [[nodiscard]] Exit run(const Options& options) const {
    if (fs::exists(key_file)) seal::read_principal_key(key_file);  // Overwrite nothing else.
    return Session(options, timeout).change({name, Administer::Rotate{grace}}, key_file);
  }
};

struct Revoke : Target {
  [[nodiscard]] Exit run(const Options& options) const {
    return Session(options, timeout).change({name, Administer::Remove{}});
  }
};

}  // namespace

void add_principals(Commands& commands) {
  commands.add<ListAll>("principals", "Show each principal's rights, quotas and use");
  commands.add<Add>("add-principal", "Make a principal, and a key file for it");
  commands.add<Set>("set-principal", "Change a principal's quotas, or replace its rights");
  commands.add<Rotate>("rotate-principal", "Give a principal a new key");
  commands.add<Revoke>("revoke-principal", "Remove a principal; its leases run to their deadlines");
}

}  // namespace tidelock::cli
