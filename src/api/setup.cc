#include "api/setup.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <cstdlib>

#include "base/error.h"
#include "leases/admission/validation.h"
#include "seal/key_watch.h"

namespace tidelock::api {
namespace {

config::Config config_at(const std::string& addresses) {
  config::Config config;
  config.proxies = servers_at(addresses);
  return config;
}

config::Config find_cluster(const ClientOptions& options) {
  if (!options.config_file.empty() && !options.address.empty()) {
    throw Error("give a configuration file or an address, but not both");
  }
  if (!options.config_file.empty()) return config::load_for_client(options.config_file);
  if (!options.address.empty()) return config_at(options.address);
  const char* file = std::getenv("TIDELOCK_CONFIG");
  const char* address = std::getenv("TIDELOCK_ADDRESS");
  if (file == nullptr && address != nullptr) return config_at(address);
  if (file != nullptr && *file != '\0') return config::load_for_client(file);
  throw Error(
      "the name of the configuration file is empty; give one or an address, or set TIDELOCK_CONFIG "
      "or TIDELOCK_ADDRESS");
}

}  // namespace

// Not through stdio, whose lock would stop the program's other threads if the log is stalled.
void warn_on_standard_error(const std::string& warning) {
  const std::string line = fmt::format("tidelock: {}\n", warning);
  std::ignore = ::write(STDERR_FILENO, line.data(), line.size());
}

std::vector<config::Sequencer> servers_at(const std::string& addresses) {
  std::vector<config::Sequencer> servers;
  for (const auto address : absl::StrSplit(addresses, ',')) {
    const std::string text(absl::StripAsciiWhitespace(address));
    servers.push_back({.client_address = net::HostPort::parse(text)});
  }
  return servers;
}

config::Config read_config(const ClientOptions& options) {
  std::optional key = options.key_file;
  if (const char* variable = std::getenv("TIDELOCK_KEY"); variable != nullptr && !key)
    key = variable;
  if (key && key->empty()) throw Error("the name of the key file is empty");
  config::Config config = find_cluster(options);
  const char* zone = std::getenv("TIDELOCK_ZONE");
  config.client_zone = options.zone.empty() && zone != nullptr ? zone : options.zone;
  config.client_key = key.value_or(config.client_key);
  if (config.client_key.empty())
    throw Error("an address needs a key file; give one, or set TIDELOCK_KEY");
  return config;
}

Setup read_setup(const ClientOptions& options) { return read_setup(options, read_config(options)); }

Setup read_setup(const ClientOptions& options, const config::Config& config) {
  for (const Millis timeout : {options.retry_for, options.resolve_for}) {
    if (timeout >= 1ms && timeout <= leases::kWidestLimits.max_wait) continue;
    throw Error("a timeout is {} ms; it must be from 1 ms to a year", timeout.count());
  }
  // The process may change its directory.
  seal::PrincipalKeyWatch file(absolute(config.client_key));
  const auto new_key = [file, due = Instant{}]() mutable {
    due += seal::PrincipalKeyWatch::kInterval;
    const bool changed = file.poll(due);
    if (!file.problem().empty()) throw Error("{}", file.problem());
    return changed ? std::optional(file.key()) : std::nullopt;
  };
  return {.config = config,
          .settings = {.retry_for = options.retry_for, .resolve_for = options.resolve_for},
          .key = file.key(),
          .sources = {.new_key = new_key,
                      .warn = options.on_warning ? options.on_warning : warn_on_standard_error}};
}

std::vector<net::HostPort> frontend_names(const config::Config& config) {
  std::vector<net::HostPort> names;
  for (const auto* servers : {&config.proxies, &config.sequencers}) {
    for (const config::Sequencer& server : *servers) names.push_back(server.client_address);
  }
  return names;
}

}  // namespace tidelock::api
