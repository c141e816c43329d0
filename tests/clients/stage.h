#pragma once

#include <cstdlib>

#include "admin/local/local_cluster.h"
#include "clients/gateways.h"
#include "support/admin_right.h"
#include "support/temp_folder.h"

namespace tidelock::clients {

// A real cluster, which the commands that we run find through their environment.
struct Stage {
  static constexpr std::uint8_t kProxies = 2;

  Stage() {
    ::setenv("TIDELOCK_CONFIG", cluster.config_file().c_str(), 1);
    ::setenv("TIDELOCK_PROGRAM", TIDELOCK_PROGRAM, 1);
    await_health();
    support::give_admin_right(cluster.config());
    gateways.emplace(folder.path());
  }

  server::ClusterStatus await_health() {
    return cluster.await(&server::ClusterStatus::healthy, 60s);
  }

  [[nodiscard]] config::Config small_config() const {
    config::Config config = server::LocalCluster::scratch_config(folder.path(), kProxies);
    config.layout.segment_bytes = 256 << 10;
    config.layout.max_segments = 4096;
    config.frontend_threads = 2;
    const auto spread = [](auto& servers) {
      for (std::size_t i = 0; i < servers.size(); ++i) {
        servers[i].zone = "zone-" + std::to_string(i % 3);
      }
    };
    spread(config.replicas);
    spread(config.sequencers);
    spread(config.proxies);
    return config;
  }

  support::TempFolder folder;
  server::LocalCluster cluster{
      folder.path() / "tidelock.toml", small_config(), {TIDELOCK_PROGRAM, true}};
  std::optional<Gateways> gateways;
};

}  // namespace tidelock::clients
