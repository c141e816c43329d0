#include <fmt/core.h>

#include "config/config.h"
#include "net/entropy.h"

namespace tidelock::config {

Config on_one_machine(const Path& folder, const net::Address& first, std::size_t proxies) {
  auto next_address = [&first, port = first.port()]() mutable { return first.with_port(port++); };
  Config config{.cluster_id = fmt::format("{:016x}", net::system_entropy()),
                .cluster_key = folder / "cluster.key",
                .client_key = folder / "client.key"};
  for (unsigned index = 0; index < config.protocol.group.replicas; ++index) {
    config.replicas.push_back({next_address(), folder / fmt::format("replica-{}", index)});
  }
  config.sequencers = {{next_address(), next_address()}, {next_address(), next_address()}};
  config.controllers = {{next_address(), {0, 1}}};
  while (config.proxies.size() < proxies)
    config.proxies.push_back({next_address(), next_address()});
  return config;
}

}  // namespace tidelock::config
