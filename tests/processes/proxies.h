// A running cluster whose proxies come and go.
#pragma once

#include <fstream>
#include <list>

#include "base/error.h"
#include "processes/fleet.h"
#include "server/setup.h"

namespace tidelock::server {

class Proxies : public Running {
 protected:
  // With three proxies, the chance that one of them gets none of these is one in 140,000.
  static constexpr std::size_t kClients = 32;

  void configure(std::size_t proxies) {
    config = LocalCluster::scratch_config(folder.path(), proxies);
    config.layout.segment_bytes = 256 << 10;
    config.layout.max_segments = 4096;
    config.frontend_threads = 1;
  }
  void start_with(std::size_t proxies) {
    configure(proxies);
    start();
  }

  [[nodiscard]] config::Path save(const config::Config& other, const char* name) const {
    const config::Path path = folder.path() / name;
    std::ofstream(path) << config::format(other, path);
    return path;
  }

  // Runs a proxy as its own machine would: from a file that no other server or client has.
  Process run_proxy(std::size_t index, const config::Config& its_own) {
    Launch launch = Invocation{proxy_member(index), save(its_own, "proxy.toml")}.launch();
    launch.program = servers_program;
    launch.log = cluster->log_file(proxy_member(index));
    return Process::spawn(launch, tethers.emplace_back());
  }

  // Adds it to `config`, and leaves `file` as it is.
  Process add_proxy() {
    const std::size_t index = config.proxies.size();
    const net::HostPort& host = config.sequencers[0].client_address;
    config.proxies.push_back({host.with_port(7600 + 2 * index), host.with_port(7601 + 2 * index)});
    return run_proxy(index, config);
  }

  [[nodiscard]] frontend::Stats stats_of(Member member) const {
    const auto answered = [&](const ClusterStatus& status) { return status.frontend(member); };
    const ClusterStatus status = Operator(config).await(answered, 60s);
    if (!answered(status))
      throw Error("{} is silent: {}", member.name(), cluster->last_words(member));
    return status.frontend(member)->stats;
  }

  [[nodiscard]] bool gets_calls(Member member) const {
    const std::uint64_t before = stats_of(member).calls;
    return eventually([&] { return stats_of(member).calls > before + 20; });
  }

  [[nodiscard]] bool sequencers_get_no_calls(const Fleet& fleet) const {
    const auto calls = [&] {
      return stats_of(sequencer_member(0)).calls + stats_of(sequencer_member(1)).calls;
    };
    return eventually([&] {
      const std::uint64_t before = calls();
      for (int i = 0; i < 5; ++i) fleet.await_more_calls();
      return calls() == before;
    });
  }

  [[nodiscard]] bool status_says(const std::string& words) const {
    return eventually([&] { return tidelock("status").output.find(words) != std::string::npos; });
  }

  std::list<Tether> tethers;
};

}  // namespace tidelock::server
