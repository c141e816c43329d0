#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "client/client.h"
#include "config/config.h"
#include "net/host_port.h"
#include "seal/keys.h"
#include "tidelock/client.h"

namespace tidelock::api {

// All that a running client asks of a filesystem or a name server. Background threads call these,
// and may outlive the client.
struct Sources {
  // Gives the key if its file has changed since the last call. Empty if there is no file to follow.
  // Throws Error for as long as the file is unusable.
  std::function<std::optional<seal::PrincipalKey>()> new_key;
  // Throws Error.
  std::function<std::vector<net::Address>(const net::HostPort&)> look_up =
      &net::HostPort::resolve_both_families;
  std::function<void(const std::string&)> warn;  // Needed if there is a `new_key`.
};

// What an Engine is made from.
struct Setup {
  config::Config config;
  client::Settings settings;
  seal::PrincipalKey key;
  Sources sources;
};

// What `options` and the environment say of the cluster, with the key file to use as `client_key`.
// Throws Error.
[[nodiscard]] config::Config read_config(const ClientOptions& options);

// Reads the configuration and the key. Throws Error.
[[nodiscard]] Setup read_setup(const ClientOptions& options);
[[nodiscard]] Setup read_setup(const ClientOptions& options, const config::Config& config);

// Parses some host:port, with commas between. Throws Error.
[[nodiscard]] std::vector<config::Sequencer> servers_at(const std::string& addresses);

void warn_on_standard_error(const std::string& warning);

// The proxies' names, and then the sequencers'.
[[nodiscard]] std::vector<net::HostPort> frontend_names(const config::Config& config);

}  // namespace tidelock::api
