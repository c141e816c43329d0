#include "cli/leases/access.h"

#include <unistd.h>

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

void add_terms(CLI::App& app, LeaseOptions& terms) {
  add_duration(app, "--ttl", terms.ttl, "How long the lease lasts unless it is renewed");
  app.add_option("--value", terms.value, "Up to 256 bytes for others to read")->type_name(kValue);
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
  app.add_option("--key", key_file, "A client key, instead of the one in the configuration")
      ->envname("TIDELOCK_KEY")
      ->type_name("FILE");
  add_duration(app, "--timeout", timeout,
               "How long to retry, and then how long to ask whether the request took effect");
}

ClientOptions Access::client_options(const Options& options) const {
  ClientOptions chosen{
      .config_file = options.config_file, .retry_for = timeout, .resolve_for = timeout};
  if (!key_file.empty()) chosen.key_file = key_file;
  return chosen;
}

Client Access::connect(const Options& options) const { return Client(client_options(options)); }

api::Administrator Access::connect_as_admin(const Options& options) const {
  const config::Config config = config::load_for_client(options.config_file);
  if (key_file.empty() && ::access(config.cluster_key.c_str(), R_OK) == 0) {
    return {config, seal::read_keyring(config.cluster_key), timeout};
  }
  const config::Path file = key_file.empty() ? config.client_key : config::Path(key_file);
  return {config, seal::read_principal_key(file), timeout};
}

}  // namespace tidelock::cli
