#include "cli/leases/access.h"

#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <cstdlib>

#include "admin/members/members.h"
#include "api/setup.h"
#include "seal/key_file.h"

namespace tidelock::cli {

CLI::Option* add_handle(CLI::App& app, const char* name, Handle& value, const std::string& help) {
  const auto parse = [&value, name](const std::string& text) {
    const std::optional handle = Handle::parse(text);
    if (!handle) throw CLI::ValidationError(name, "it must look like 42-0123456789abcdef");
    value = *handle;
  };
  // Other users of the machine can read a process's arguments, but not its environment.
  return app.add_option_function<std::string>(name, parse, help)
      ->envname("TIDELOCK_HANDLE")
      ->required();
}

void add_condition(CLI::App& app, std::optional<Condition>& condition) {
  const auto parse = [&condition](const std::string& text) {
    const std::size_t colon = text.rfind(':');
    const std::string_view digits = std::string_view(text).substr(colon + 1);
    Token token = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), token);
    if (colon == std::string::npos || error != std::errc{} || end != digits.end()) {
      throw CLI::ValidationError("--if-held", "it must be a name, a colon and a token");
    }
    condition = Condition{text.substr(0, colon), token};
  };
  app.add_option_function<std::string>("--if-held", parse,
                                       "Do nothing, and exit 1, unless that token holds that name")
      ->type_name("NAME:TOKEN");
}

void add_terms(CLI::App& app, LeaseOptions& terms) {
  add_duration(app, "--ttl", terms.ttl, "How long the lease lasts unless it is renewed");
  app.add_option("--value", terms.value, "Up to 256 bytes for others to read")->type_name(kValue);
  add_condition(app, terms.if_held);
}

void add_sharing(CLI::App& app, LeaseOptions& terms) {
  // Lets many hold the name at once. Off, since a lease should exclude others unless its holder
  // says otherwise. Use it for readers. There is no gain to measure. See journal/lease-rules.md.
  CLI::Option* shared = app.add_flag_callback(
      "--shared", [&terms] { terms.limit = LeaseOptions::kShared; }, "Share it with other sharers");
  app.add_option("--limit", terms.limit, "Share it among at most this many: a semaphore")
      ->check(CLI::Range(LeaseOptions::kExclusive, LeaseOptions::kShared))
      ->excludes(shared);
}

void Access::declare(CLI::App& app) {
  config_flag = app.get_option("--config");
  app.add_option("--address", address,
                 "Any sequencer or proxy, instead of a configuration; it needs --key "
                 "(Env:TIDELOCK_ADDRESS)")
      ->type_name("HOST:PORT");
  app.add_option("--key", key_file, "A client key, instead of the one in the configuration")
      ->envname("TIDELOCK_KEY")
      ->type_name("FILE");
  add_client_zone(app, zone);
  add_duration(app, "--timeout", timeout,
               "How long to retry, and then how long to ask whether the request took effect");
}

ClientOptions Access::client_options(const Options& options) const {
  ClientOptions chosen{
      .retry_for = timeout, .resolve_for = timeout, .address = address, .zone = zone};
  // The library reads TIDELOCK_ADDRESS, which comes before only the default file.
  const bool names_file = config_flag == nullptr || config_flag->count() > 0;
  if (address.empty() && (names_file || std::getenv("TIDELOCK_ADDRESS") == nullptr)) {
    chosen.config_file = options.config_file;
  }
  if (!key_file.empty()) chosen.key_file = key_file;
  return chosen;
}

Client Access::connect(const Options& options) const { return Client(client_options(options)); }

api::Administrator Access::connect_as_admin(const Options& options) const {
  const api::Setup setup = setup_as_admin(options);
  return {setup.config, setup.key, timeout};
}

api::Setup Access::setup_as_admin(const Options& options) const {
  const config::Config config = api::read_config(client_options(options));
  const client::Settings settings{.retry_for = timeout, .resolve_for = timeout};
  if (key_file.empty() && ::access(config.cluster_key.c_str(), R_OK) == 0) {
    // The cluster key's calls go only to the sequencers, and follow no route.
    return {server::with_present_members(config, std::min<Millis>(timeout / 5, 2s)), settings,
            seal::read_keyring(config.cluster_key).issue(leases::kOperator)};
  }
  return {config, settings, seal::read_principal_key(config.client_key)};
}

}  // namespace tidelock::cli
